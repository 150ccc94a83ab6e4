package feedshift.cli.transfer;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bytes of one file or pipe that is being imported. */
final class InputFile implements Closeable {
  private final Path path;
  private final FileInputStream file;
  private final Spool copy = new Spool();
  private InputStream content;

  InputFile(Path path) throws IOException {
    this.path = path;
    file =
        path.equals(EventBatches.STANDARD_INPUT)
            ? new FileInputStream(FileDescriptor.in)
            : new FileInputStream(path.toFile());
    content = new BufferedInputStream(file);
  }

  /** Reads gzip data through once, before {@link #content} is used. A pipe is copied for that. */
  @Nullable GzipDamage findDamage() throws IOException {
    if (!EventReader.isGzip(content)) {
      return null;
    }
    if (EventBatches.canBeReadTwice(List.of(path))) {
      try (InputStream again = new FileInputStream(path.toFile())) {
        return GzipDamage.in(again);
      }
    }
    content.transferTo(copy.out());
    GzipDamage damage = GzipDamage.in(copy.fromStart());
    content = copy.fromStart();
    return damage;
  }

  InputStream content() {
    return content;
  }

  /** How far a regular file has been read. */
  long position() throws IOException {
    return file.getChannel().position();
  }

  @Override
  public void close() throws IOException {
    try (copy) {
      file.close();
    }
  }
}
