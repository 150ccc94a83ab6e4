package feedshift.gateway.status;

import feedshift.core.api.ControlApi.Status;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Notes the times at which a store's copy may have turned out wrong, so that nothing which came
 * from it is kept. One thread gives it the statuses, and any may ask.
 */
public final class MismatchWatch {
  /**
   * Control shows a mismatch for at least so long, so a shorter gap between statuses hides none.
   */
  private static final long LEAST_SHOWN_NANOS = Duration.ofSeconds(3).toNanos();

  private volatile boolean isOpen;
  private final AtomicLong doubts = new AtomicLong();

  void take(Status status, long nanosSinceLast) {
    isOpen = status.shards().stream().anyMatch(shard -> !shard.mismatch().isEmpty());
    if (isOpen || nanosSinceLast > LEAST_SHOWN_NANOS) {
      doubts.incrementAndGet();
    }
  }

  /** Whether the last status showed a mismatch. */
  public boolean isOpen() {
    return isOpen;
  }

  /** A count that rises whenever a mismatch is shown, or may have been missed. */
  public long doubts() {
    return doubts.get();
  }
}
