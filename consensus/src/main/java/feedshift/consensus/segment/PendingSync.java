package feedshift.consensus.segment;

import java.io.UncheckedIOException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One sync of a log that runs while the log's thread goes on appending. Whichever thread comes
 * first does the work, and the other waits for it. So two syncs of one file never overlap, which
 * matters because the system reports a failed write to only one of them.
 */
public final class PendingSync {
  private final Segment.Sync sync;
  private final long lastIndex;
  private final LongSupplier clock;
  private boolean hasRun;
  private long nanos;
  private @Nullable UncheckedIOException failure;

  PendingSync(Segment.Sync sync, long lastIndex, LongSupplier clock) {
    this.sync = sync;
    this.lastIndex = lastIndex;
    this.clock = clock;
  }

  /** Returns once the sync has ended, with the nanoseconds that it took. Safe on any thread. */
  public synchronized long run() {
    if (!hasRun) {
      long start = clock.getAsLong();
      try {
        sync.run();
      } catch (UncheckedIOException e) {
        failure = e;
      }
      nanos = clock.getAsLong() - start;
      hasRun = true;
    }
    return nanos;
  }

  /** Waits for the end, and gives the last entry that is now durable. For the log's thread. */
  synchronized long finish() {
    var _ = run();
    if (failure != null) {
      throw sync.failed(failure);
    }
    return lastIndex;
  }
}
