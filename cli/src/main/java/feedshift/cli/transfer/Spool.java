package feedshift.cli.transfer;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import feedshift.cli.console.Failure;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import org.jspecify.annotations.Nullable;

/** A temporary file that is made at the first write, and read only after the last. */
final class Spool implements Closeable {
  private record Open(FileChannel file, DataOutputStream out) {}

  private @Nullable Open open;

  static Failure unwritable(IOException cause) {
    return Failure.failed(
        "cannot write a temporary file in %s (%s); make room and run the import again"
            .formatted(System.getProperty("java.io.tmpdir"), cause.getMessage()));
  }

  DataOutputStream out() throws IOException {
    if (open == null) {
      FileChannel file =
          FileChannel.open(
              Files.createTempFile("feedshift-import", null), READ, WRITE, DELETE_ON_CLOSE);
      open =
          new Open(
              file, new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file))));
    }
    return open.out;
  }

  DataInputStream fromStart() throws IOException {
    if (open == null) {
      return new DataInputStream(InputStream.nullInputStream());
    }
    open.out.flush();
    return new DataInputStream(
        new BufferedInputStream(Channels.newInputStream(open.file.position(0))));
  }

  @Override
  public void close() throws IOException {
    if (open != null) {
      open.file.close();
    }
  }
}
