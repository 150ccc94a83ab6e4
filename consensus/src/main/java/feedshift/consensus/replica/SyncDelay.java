package feedshift.consensus.replica;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * How much one replica's syncs would hold up the writes if it led. That is the length of the sync
 * which a write meets, averaged over all moments of about the last five seconds. So a disk counts
 * as slow if all its syncs are, and also if most are quick and some stall. The replicas of a group
 * sync the same entries, so their figures can be compared. See journal/a-stalling-log-disk.md.
 */
public final class SyncDelay {
  /** A longer sync counts as this long, so that a single stall never moves the lead. */
  private static final double LONGEST_SYNC_MILLIS = 250;

  private static final double MEMORY_MILLIS = Duration.ofSeconds(5).toMillis();

  /** Stalls come in spells, so the worse a disk has been, the longer it is distrusted. */
  private static final double PEAK_MEMORY_MILLIS = Duration.ofMinutes(1).toMillis();

  private final LongSupplier clockMillis;
  private long syncedAt;
  private double delay;
  private double peak;

  SyncDelay(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
    syncedAt = clockMillis.getAsLong();
  }

  void synced(long nanos) {
    double length = Math.min(nanos / 1e6, LONGEST_SYNC_MILLIS);
    delay = faded(delay, MEMORY_MILLIS) + length * length / MEMORY_MILLIS;
    peak = Math.max(delay, faded(peak, PEAK_MEMORY_MILLIS));
    syncedAt = clockMillis.getAsLong();
  }

  public int millis() {
    return (int) faded(delay, MEMORY_MILLIS);
  }

  /** The highest that it has lately been. It is at least 1, since older releases report 0. */
  public int peakMillis() {
    return Math.max(1, (int) faded(peak, PEAK_MEMORY_MILLIS));
  }

  private double faded(double value, double memoryMillis) {
    return value * StrictMath.exp(Math.min(0, syncedAt - clockMillis.getAsLong()) / memoryMillis);
  }
}
