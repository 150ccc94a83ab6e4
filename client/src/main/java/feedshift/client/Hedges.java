package feedshift.client;

import java.time.Duration;

/**
 * Decides when a late read is sent to a second gateway as well. Otherwise the reads that a frozen
 * gateway holds would wait out their whole timeout. Thread-safe.
 */
final class Hedges {
  /** A read is late once it has taken longer than this share of all reads. */
  private static final double QUANTILE = 0.99;

  private static final double QUANTILE_STEP = 0.1;

  /** A read that ends sooner than this is not worth a second call. */
  private static final long LEAST_DELAY = Duration.ofMillis(30).toNanos();

  private static final long MOST_DELAY = Duration.ofSeconds(1).toNanos();
  private static final long FIRST_DELAY = Duration.ofMillis(100).toNanos();

  /** Hedges are rationed, or they would double an overload and keep it going. */
  static final int READS_PER_HEDGE = 20;

  private static final int MOST_SAVED_READS = 50 * READS_PER_HEDGE;

  private double delay = FIRST_DELAY;
  private int savedReads;

  /** How long to wait for the first gateway alone. */
  synchronized long delayNanos() {
    return (long) delay;
  }

  /** Takes one hedge from the ration, if there is one. */
  synchronized boolean tryTake() {
    boolean isLeft = savedReads >= READS_PER_HEDGE;
    savedReads -= isLeft ? READS_PER_HEDGE : 0;
    return isLeft;
  }

  /** Takes note of how long a gateway took over a read, whether or not another was quicker. */
  synchronized void timed(long nanos) {
    delay *= 1 + QUANTILE_STEP * (nanos > delay ? QUANTILE : QUANTILE - 1);
    delay = Math.max(LEAST_DELAY, Math.min(delay, MOST_DELAY));
    savedReads = Math.min(savedReads + 1, MOST_SAVED_READS);
  }
}
