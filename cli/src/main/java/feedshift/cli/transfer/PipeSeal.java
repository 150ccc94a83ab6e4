package feedshift.cli.transfer;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Closes a pipe without dropping what is in it. A write fails while a pipe has no reader, and its
 * bytes last while it has a writer. So this holds a writing end, and looks at the pipe only while
 * nothing can be added.
 */
final class PipeSeal implements Closeable {
  private static final Path DESCRIPTORS = Path.of("/proc/self/fd");
  private static final int KIND_BITS = 0xf000;
  private static final int FIFO = 0x1000;

  /** A writer that waits for room needs some time to wake up and fail. */
  private static final Duration PAUSE = Duration.ofMillis(20);

  private static final int MOST_ROUNDS = 100;

  private final Path source;
  private final Object identity;
  private final FileOutputStream keeper;

  private PipeSeal(Path source, Path path) throws IOException {
    this.source = source;
    identity = identityOf(path);
    // Opening only for writing would wait for ever if the pipe has just lost its reader.
    try (var _ = FileChannel.open(path, READ, WRITE)) {
      keeper = new FileOutputStream(path.toFile(), true);
    }
  }

  /** Call before the reading end is closed. Null unless it is a pipe that this user may open. */
  static @Nullable PipeSeal hold(Path source) throws IOException {
    Path path = source.equals(InputFile.STANDARD_INPUT) ? DESCRIPTORS.resolve("0") : source;
    return Files.isReadable(path)
            && Files.isWritable(path)
            && ((int) Files.getAttribute(path, "unix:mode") & KIND_BITS) == FIFO
        ? new PipeSeal(source, path)
        : null;
  }

  /** Call once the reading end is closed. It gives every byte whose write has succeeded. */
  void takeRest(Consumer<byte[]> onBytes) throws IOException, InterruptedException {
    InputStream content = new FileInputStream(keeper.getFD());
    for (int round = 0; round < MOST_ROUNDS; round++) {
      Thread.sleep(PAUSE);
      byte[] rest = new byte[content.available()];
      if (rest.length == 0) {
        return;
      }
      try (InputStream reader = new FileInputStream(wayIn().toFile())) {
        reader.readNBytes(rest, 0, rest.length);
      }
      onBytes.accept(rest);
    }
    throw new IOException("the pipe's writer goes on, so its last lines are not saved");
  }

  @Override
  public void close() throws IOException {
    keeper.close();
  }

  /** A pipe with no name is opened through the descriptor of its writing end. */
  private Path wayIn() throws IOException {
    if (!source.equals(InputFile.STANDARD_INPUT)) {
      return source;
    }
    try (Stream<Path> open = Files.list(DESCRIPTORS)) {
      return open.filter(this::leadsToThePipe).findAny().orElseThrow();
    }
  }

  private boolean leadsToThePipe(Path descriptor) {
    try {
      return identity.equals(identityOf(descriptor));
    } catch (IOException _) {
      return false; // another thread has closed it
    }
  }

  private static Object identityOf(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }
}
