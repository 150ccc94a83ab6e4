package feedshift.host.disk;

import feedshift.host.os.Linux;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Frees the space of large deleted files piece by piece. A file system that discards freed blocks
 * holds up every sync on the disk meanwhile, for about 100 ms for each gigabyte, and the log's
 * acknowledgements with them. The name goes at once, so a crash leaves no shortened file.
 */
public final class Shrinker {
  static final long PIECE_BYTES = 4 << 20;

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
    int remains = Linux.openForWriting(file);
    if (remains < 0) {
      throw new IOException(file + " cannot be opened");
    }
    try {
      Files.delete(file);
    } catch (IOException e) {
      Linux.close(remains);
      throw e;
    }
    owedBytes.addAndGet(bytes);
    thread.execute(() -> shrink(remains, bytes));
  }

  /** Whatever is left is freed when the file's last user closes it. */
  private void shrink(int remains, long bytes) {
    long left = bytes;
    try {
      // A backup may have opened or linked the file just before its name went.
      for (; left > PIECE_BYTES && Linux.isLastReference(remains); left -= PIECE_BYTES) {
        long began = System.nanoTime();
        if (!Linux.tryToTruncate(remains, left - PIECE_BYTES)) {
          break;
        }
        owedBytes.addAndGet(-PIECE_BYTES);
        rest.accept(System.nanoTime() - began);
      }
    } finally {
      Linux.close(remains);
      owedBytes.addAndGet(-left);
    }
  }
}
