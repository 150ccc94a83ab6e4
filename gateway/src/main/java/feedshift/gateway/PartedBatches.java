package feedshift.gateway;

import feedshift.core.FlowApi;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Slows a surge of live batches while the other data center is away, since that side must apply a
 * minute's events in ten seconds. A caller that sends as fast as it is answered then goes at the
 * pace of an import. Nothing is refused, small writes never wait, and neither do batches at up to
 * twice their earlier rate, which is what a failover brings. Use it on one loop.
 */
final class PartedBatches {
  private static final long LONGEST_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  /** For how long an allowance that was not used is kept. */
  private static final long BURST_NANOS = Duration.ofSeconds(2).toNanos();

  private static final double USUAL_OVER_NANOS = 60e9;
  private static final double FAILOVER_FACTOR = 2;

  private final BooleanSupplier isParted;
  private final double ownShare;

  /** The share of the stores' time that this gateway's batches took before the partition. */
  private double usualShare;

  private long lookedAt;
  private long nextAt;

  PartedBatches(BooleanSupplier isParted, int gateways, long now) {
    this.isParted = isParted;
    ownShare = FlowApi.PARTED_SHARE / gateways;
    lookedAt = now;
    nextAt = now - BURST_NANOS;
  }

  /** When a live write that is assumed to take the stores so long may go to the log. */
  long dueAt(long assumedNanos, long now) {
    if (assumedNanos <= FlowApi.SMALL_WRITE_NANOS) {
      return now;
    }
    long elapsed = now - lookedAt;
    lookedAt = now;
    if (!isParted.getAsBoolean()) {
      usualShare =
          usualShare * StrictMath.exp(-elapsed / USUAL_OVER_NANOS)
              + assumedNanos / USUAL_OVER_NANOS;
      return now;
    }
    long wait = Math.clamp(nextAt - now, -BURST_NANOS, LONGEST_DELAY_NANOS);
    nextAt = now + wait + (long) (assumedNanos / (ownShare + FAILOVER_FACTOR * usualShare));
    return now + Math.max(0, wait);
  }
}
