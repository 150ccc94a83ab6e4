package feedshift.client.balance;

import java.time.Duration;

/**
 * Decides when a late read is sent to a second gateway as well. A machine that stalls for 30 ms is
 * well again before any client could pass it over, so only a second call helps the reads that it
 * holds. Thread-safe.
 */
public final class Hedges {
  /** A read is late once it has taken longer than this share of all reads. */
  public static double QUANTILE = 0.9;

  private static final double QUANTILE_STEP = 0.02;

  /** A read that ends sooner than this is not worth a second call. */
  private static final long LEAST_DELAY = Duration.ofMillis(8).toNanos();

  private static final long MOST_DELAY = Duration.ofSeconds(1).toNanos();
  private static final long FIRST_DELAY = Duration.ofMillis(30).toNanos();

  /** Hedges are rationed, or they would double an overload and keep it going. */
  private static final double HEDGES_PER_READ = 0.2;

  private static final double MOST_SAVED = 200;

  private double delay = FIRST_DELAY;
  private double saved;

  /** How long to wait for the first gateway alone. */
  public synchronized long delayNanos() {
    return (long) delay;
  }

  /** Takes one hedge from the ration, if there is one. */
  public synchronized boolean tryTake() {
    boolean isLeft = saved >= 1;
    saved -= isLeft ? 1 : 0;
    return isLeft;
  }

  /** Takes note of how long a read's first gateway took, whether or not a second was quicker. */
  public synchronized void timed(long nanos) {
    delay *= 1 + QUANTILE_STEP * (nanos > delay ? QUANTILE : QUANTILE - 1);
    delay = Math.max(LEAST_DELAY, Math.min(delay, MOST_DELAY));
    saved = Math.min(saved + HEDGES_PER_READ, MOST_SAVED);
  }
}
