package feedshift.host.disk;

import feedshift.host.os.Linux;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the space of large deleted files piece by piece. A file system that discards freed blocks
 * holds up every sync on the disk meanwhile, for about 100 ms for each gigabyte, and the log's
 * acknowledgements with them. The name goes at once, so a crash leaves no shortened file.
 */
public final class Shrinker {
  static final long PIECE_BYTES = 4 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(Shrinker.class);

  /** Space that may soon be needed is freed at once: all beyond this part of what is free. */
  private static final int FREE_PART = 4;

  private final Executor thread;
  private final LongConsumer rest;
  private final AtomicLong owedBytes = new AtomicLong();

  /** {@code rest} takes nanoseconds. */
  public Shrinker(Executor thread, LongConsumer rest) {
    this.thread = thread;
    this.rest = rest;
  }

  /** The space that is about to be free. */
  long owedBytes() {
    return owedBytes.get();
  }

  boolean wants(Path file) {
    long bytes = file.toFile().length();
    return bytes > 2 * PIECE_BYTES
        && owedBytes() + bytes < file.toFile().getUsableSpace() / FREE_PART
        && Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS);
  }

  /** Leaves a file alone that has a second name or a reader, as in a backup. */
  boolean tryToDelete(Path file) {
    try {
      boolean isUnused = Files.getAttribute(file, "unix:nlink").equals(1) && Linux.isUnused(file);
      if (isUnused) {
        delete(file);
      }
      return isUnused;
    } catch (IOException _) {
      return false; // It may be read-only, or gone already.
    }
  }

  private void delete(Path file) throws IOException {
    long bytes = Files.size(file);
    FileChannel remains = FileChannel.open(file, StandardOpenOption.WRITE);
    try {
      Files.delete(file);
    } catch (IOException e) {
      remains.close();
      throw e;
    }
    owedBytes.addAndGet(bytes);
    thread.execute(() -> shrink(remains, bytes));
  }

  private void shrink(FileChannel remains, long bytes) {
    long left = bytes;
    try (remains) {
      for (; left > PIECE_BYTES; left -= PIECE_BYTES) {
        long began = System.nanoTime();
        remains.truncate(left - PIECE_BYTES);
        owedBytes.addAndGet(-PIECE_BYTES);
        rest.accept(System.nanoTime() - began);
      }
    } catch (IOException e) {
      LOG.debug("The rest of a deleted file is freed at once", e);
    } finally {
      owedBytes.addAndGet(-left);
    }
  }
}
