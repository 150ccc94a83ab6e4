package feedshift.control.fleet;

/**
 * Tells whether one copy's lag comes from a standstill, which holding writes back would not end.
 * Such a lag is excused while the copy stands still, and then for as long as it gains half a second
 * each second. Times are in milliseconds.
 */
final class Standstill {
  /** A busy copy ends a step sooner, and a write that waits is refused later. */
  private static final long STILL = 4000;

  /** A copy may gain nothing for this long while it gets going again. */
  private static final long GRACE = 2000;

  private long appliedAt;
  private long caughtUpBy = Long.MIN_VALUE;

  Standstill(long now) {
    appliedAt = now;
  }

  /** Takes a report, and whether the copy has applied a cut since the one before. */
  void heard(boolean hasApplied, long lag, boolean isLive, long now) {
    if (hasApplied || isLive) {
      appliedAt = now;
    }
    if (now - appliedAt > STILL) {
      caughtUpBy = now + 2 * lag + GRACE;
    } else if (isLive || now + 2 * lag > caughtUpBy) {
      caughtUpBy = Long.MIN_VALUE;
    }
  }

  boolean excusesLag() {
    return caughtUpBy != Long.MIN_VALUE;
  }
}
