package feedshift.store;

import feedshift.core.api.ControlApi.Starvation;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Tells from its late timers that a node is kept from running. That shows even while it has no
 * work, so control knows it before it chooses the nodes that build a move's first copies.
 */
final class LateTicks {
  private static final long LATE_NANOS = 3_000_000;

  /** The share is that of about so many ticks. */
  private static final double MEMORY = 100;

  private static final double STARVED_SHARE = 0.15;

  private final long periodNanos;
  private boolean isTicking;
  private long dueAt;
  private double share;

  LateTicks(Duration period) {
    periodNanos = period.toNanos();
  }

  /** Notes a tick. The next is due one period after its end. */
  void ticked(long beganNanos, long endedNanos) {
    boolean isLate = isTicking && beganNanos - dueAt > LATE_NANOS;
    share += ((isLate ? 1 : 0) - share) / MEMORY;
    isTicking = true;
    dueAt = endedNanos + periodNanos;
  }

  @Nullable Starvation starvation() {
    return share < STARVED_SHARE ? null : new Starvation((int) (100 * share));
  }
}
