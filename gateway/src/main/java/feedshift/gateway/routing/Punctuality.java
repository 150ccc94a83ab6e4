package feedshift.gateway.routing;

/**
 * Whether one replica keeps calls waiting, now and over the last second. A starved machine answers
 * quickly between its stalls, so the mean of its last few answers forgives it too soon.
 */
final class Punctuality {
  private static final double WINDOW_NANOS = 1e9;

  /** One answer after a long quiet says little about that time. */
  private static final long LONGEST_WEIGHT_NANOS = 50_000_000;

  private static final double STARVED_FROM = 0.1;
  private static final double WELL_BELOW = 0.03;

  private int open;
  private long quietSince;
  private long answeredAt;
  private double lateShare;
  private boolean isStarved;

  Punctuality(long now) {
    answeredAt = now;
  }

  void asked(long now) {
    if (open++ == 0) {
      quietSince = now;
    }
  }

  /** A call has been answered or refused. */
  void ended(long now) {
    open--;
    quietSince = now;
  }

  /** Each answer stands for the time since the last, so a stall weighs by its length. */
  void answered(long now, boolean isLate) {
    double weight = Math.min(now - answeredAt, LONGEST_WEIGHT_NANOS) / WINDOW_NANOS;
    answeredAt = now;
    lateShare += weight * ((isLate ? 1 : 0) - lateShare);
    isStarved = lateShare > (isStarved ? WELL_BELOW : STARVED_FROM);
  }

  /** Whether it has had calls for so long, and has ended none. */
  boolean isStalled(long now, long lateNanos) {
    return open > 0 && now - quietSince > lateNanos;
  }

  boolean isStarved() {
    return isStarved;
  }

  double lateShare() {
    return lateShare;
  }
}
