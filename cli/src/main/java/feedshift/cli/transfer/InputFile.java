package feedshift.cli.transfer;

import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The bytes of one file or pipe that is being imported. */
final class InputFile implements Closeable {
  static final Path STANDARD_INPUT = Path.of("-");

  private final Path path;
  private final InputStream source;
  private final Spool copy = new Spool();
  private InputStream content;
  private boolean isCopied;

  InputFile(Path path) throws IOException {
    this.path = path;
    source = isPipe(path) ? new Pipe(path) : new FileInputStream(path.toFile());
    content = new BufferedInputStream(source);
  }

  /** Whether it can be read only once. */
  static boolean isPipe(Path path) {
    return path.equals(STANDARD_INPUT) || !Files.isRegularFile(path);
  }

  /** Reads gzip data through once, before {@link #content} is used. A pipe is copied for that. */
  @Nullable GzipDamage findDamage() throws IOException {
    if (!EventReader.isGzip(content)) {
      return null;
    }
    if (!(source instanceof Pipe)) {
      try (InputStream again = new FileInputStream(path.toFile())) {
        return GzipDamage.in(again);
      }
    }
    isCopied = true;
    content.transferTo(copy.out());
    GzipDamage damage = GzipDamage.in(copy.fromStart());
    content = copy.fromStart();
    return damage;
  }

  InputStream content() {
    return content;
  }

  /** Whether its content comes straight from a pipe, so that nothing else may hold those bytes. */
  boolean isLive() {
    return source instanceof Pipe && !isCopied;
  }

  /** Whether more content or its end has come. It waits until a time of System.nanoTime. */
  boolean isReadyBy(long deadlineNanos) throws IOException {
    return !(source instanceof Pipe pipe) || pipe.isReadyBy(deadlineNanos);
  }

  /** See {@link Pipe#end}. A regular file goes on. */
  void end(boolean drains) {
    if (source instanceof Pipe pipe) {
      pipe.end(drains);
    }
  }

  /** How far a regular file has been read. */
  long position() throws IOException {
    return source instanceof FileInputStream file ? file.getChannel().position() : 0;
  }

  @Override
  public void close() throws IOException {
    try (copy) {
      source.close();
    }
  }
}
