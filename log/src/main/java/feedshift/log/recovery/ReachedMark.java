package feedshift.log.recovery;

import feedshift.runtime.Disk;
import feedshift.runtime.Loop;
import java.io.UncheckedIOException;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last entry that a partition's derived stores held when its node started. A refill does not
 * open those stores, and must still notice if the log's files are gone.
 */
public final class ReachedMark {
  private static final Logger LOG = LoggerFactory.getLogger(ReachedMark.class);
  private static final String PREFIX = "reached-";
  private static final Duration RETRY = Duration.ofSeconds(1);

  private ReachedMark() {}

  /** The index, or 0. */
  static long in(Disk folder) {
    return folder.list().stream()
        .filter(name -> name.matches(PREFIX + "\\d{1,18}"))
        .mapToLong(name -> Long.parseLong(name.substring(PREFIX.length())))
        .max()
        .orElse(0);
  }

  /** A node must start on a full disk too, so a failed write is repeated until it works. */
  public static void put(Disk folder, long index, Loop loop) {
    try {
      write(folder, index);
    } catch (UncheckedIOException e) {
      LOG.warn("The mark {}{} is not saved for now: {}", PREFIX, index, e.getMessage());
      loop.execute(() -> retry(folder, index, loop));
    }
  }

  private static void retry(Disk folder, long index, Loop loop) {
    try {
      write(folder, index);
      folder.sync();
    } catch (UncheckedIOException _) {
      loop.schedule(RETRY, () -> retry(folder, index, loop));
    }
  }

  private static void write(Disk folder, long index) {
    long earlier = in(folder);
    if (index != earlier) {
      folder.open(PREFIX + index).close();
      folder.delete(PREFIX + earlier);
      folder.sync();
    }
  }
}
