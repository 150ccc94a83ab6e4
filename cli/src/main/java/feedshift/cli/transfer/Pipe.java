package feedshift.cli.transfer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a pipe. A thread of its own reads them, so that a wait for more can time out, and so
 * that another thread can end the input.
 */
final class Pipe extends InputStream {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final int CHUNKS_AHEAD = 16;

  /** A writer that got the same signal has this long to write what it still holds. */
  private static final Duration GRACE = Duration.ofMillis(500);

  /** This bounds the memory for what arrives in that time. */
  private static final int CHUNKS_IN_GRACE = 1024;

  private static final ByteBuffer END = ByteBuffer.allocate(0);

  private final BlockingQueue<ByteBuffer> chunks = new LinkedBlockingQueue<>();
  private final Semaphore room = new Semaphore(CHUNKS_AHEAD);
  private final Path path;
  private final Thread pump;
  private volatile @Nullable FileChannel channel;
  private volatile @Nullable IOException failure;
  private volatile boolean isSealing;
  private ByteBuffer chunk = ByteBuffer.allocate(0);
  private boolean hasEnded;

  Pipe(Path path) {
    this.path = path;
    pump = Thread.ofPlatform().daemon().name("pipe").start(this::pump);
  }

  /** Whether a read would return at once. It waits for that until a time of System.nanoTime. */
  boolean isReadyBy(long deadlineNanos) throws InterruptedIOException {
    return isReadyWithin(deadlineNanos - System.nanoTime());
  }

  /**
   * Ends the input. A later write fails, which tells the writer that it was not taken. Thread-safe.
   *
   * @param drains whether to take what the writer has written so far
   */
  synchronized void end(boolean drains) {
    try {
      if (drains) {
        room.release(CHUNKS_IN_GRACE);
        if (!pump.join(GRACE) && channel != null) {
          closeAndTakeRest();
        }
      }
      close();
      pump.join(GRACE);
    } catch (IOException e) {
      failure = e;
    } catch (InterruptedException _) {
      failure = new InterruptedIOException();
      Thread.currentThread().interrupt();
    }
    // The thread may still wait for a named pipe's first writer.
    chunks.add(END);
  }

  private void closeAndTakeRest() throws IOException, InterruptedException {
    try (PipeSeal seal = PipeSeal.hold(path)) {
      if (seal != null) {
        isSealing = true;
        close();
        pump.join();
        seal.takeRest(rest -> chunks.add(ByteBuffer.wrap(rest)));
      }
    }
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] to, int offset, int length) throws IOException {
    isReadyWithin(Long.MAX_VALUE);
    if (hasEnded) {
      IOException failed = failure;
      if (failed != null) {
        throw failed;
      }
      return -1;
    }
    int count = Math.min(length, chunk.remaining());
    chunk.get(to, offset, count);
    return count;
  }

  @Override
  public void close() throws IOException {
    FileChannel open = channel;
    if (open != null) {
      open.close();
    }
    room.release();
  }

  private boolean isReadyWithin(long nanos) throws InterruptedIOException {
    if (chunk.hasRemaining() || hasEnded) {
      return true;
    }
    try {
      ByteBuffer next = chunks.poll(nanos, NANOSECONDS);
      if (next != null) {
        room.release();
        chunk = next;
        hasEnded = !next.hasRemaining();
      }
      return next != null;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }

  private void pump() {
    try (FileInputStream in =
        path.equals(InputFile.STANDARD_INPUT)
            ? new FileInputStream(FileDescriptor.in)
            : new FileInputStream(path.toFile())) {
      FileChannel open = in.getChannel();
      channel = open;
      ByteBuffer buffer = ByteBuffer.allocate(CHUNK_BYTES);
      for (room.acquireUninterruptibly();
          open.read(buffer.clear()) > 0;
          room.acquireUninterruptibly()) {
        chunks.add(ByteBuffer.wrap(Arrays.copyOf(buffer.array(), buffer.position())));
      }
    } catch (ClosedChannelException _) {
      // The input was ended. A read that had got some bytes by then has returned them.
    } catch (IOException e) {
      failure = e;
    } finally {
      if (!isSealing) {
        chunks.add(END);
      }
    }
  }
}
