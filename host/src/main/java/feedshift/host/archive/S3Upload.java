package feedshift.host.archive;

import feedshift.runtime.archive.ObjectStore.Source;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * One upload, which may take any time on a narrow link, and is given up only if it stands still.
 */
final class S3Upload {
  private final Source source;
  private final long size;
  private volatile long furthest;
  private volatile long advancedAt;

  S3Upload(Source source, long size) {
    this.source = source;
    this.size = size;
  }

  /**
   * A socket has no timeout for writing, but interrupting a virtual thread closes the one that it
   * waits on.
   */
  PutObjectResponse send(S3Client client, PutObjectRequest.Builder request, Duration patience)
      throws IOException {
    // A bucket with Object Lock takes no upload without a checksum.
    request.contentMD5(Md5Utils.md5AsBase64(new Content()));
    furthest = 0;
    advancedAt = System.nanoTime();
    FutureTask<PutObjectResponse> call =
        new FutureTask<>(() ->
            client.putObject(
                request.build(),
                RequestBody.fromContentProvider(Content::new, size, "application/octet-stream")));
    Thread.startVirtualThread(call);
    try {
      while (true) {
        long since = advancedAt;
        try {
          return call.get(since + patience.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException e) {
          if (since == advancedAt) {
            throw new SocketTimeoutException(
                "the upload has stood still for " + patience.toSeconds() + " s");
          }
        }
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException ofTheCall) {
        throw ofTheCall;
      }
      throw new IOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(e);
    } finally {
      call.cancel(true);
    }
  }

  private final class Content extends InputStream {
    private long position;

    @Override
    public int read() {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }

    @Override
    public int read(byte[] into, int offset, int length) {
      if (position == size) {
        return -1;
      }
      int count = (int) Math.min(length, size - position);
      source.read(position, into, offset, count);
      position += count;
      if (position > furthest) {
        furthest = position;
        advancedAt = System.nanoTime();
      }
      return count;
    }
  }
}
