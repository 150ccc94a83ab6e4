package feedshift.gateway.throttle;

import feedshift.core.api.FlowApi.BulkPace;

/**
 * Makes an import leave time to spare once it has put readers at risk. Its window measures only how
 * fast events are applied, and so takes the time that flushes, merges and collections need later.
 * Those then hold the nodes up for seconds. So each time that the lag overshoots the window, the
 * import's rate is halved, and it rises again slowly. Times are in milliseconds.
 */
final class BackOff {
  /** A lag of so many windows is no longer the window's own swing. */
  private static final double OVERSHOOT = 1.4;

  private static final double DOUBLES_IN = 30_000;

  /** The lag may have another cause, so an import keeps this part of its best speed. */
  private static final double LEAST_PART = 0.25;

  private final double leastRate;
  private double rate = Double.POSITIVE_INFINITY;
  private double bestSpeed;
  private long ratedAt;
  private boolean isOvershooting;

  BackOff(double leastRate) {
    this.leastRate = leastRate;
  }

  /**
   * The weight allowed in a millisecond, which may be infinite.
   *
   * @param fullSpeed infinite unless these writes keep the stores busy, so others are never slowed
   */
  double rate(BulkPace pace, double fullSpeed, long now) {
    if (!pace.hasReaders()) {
      end();
    } else if (pace.lagMillis() >= OVERSHOOT * pace.windowMillis() && !isOvershooting) {
      isOvershooting = true;
      bestSpeed = Double.isInfinite(fullSpeed) ? bestSpeed : Math.max(bestSpeed, fullSpeed);
      rate = Math.max(Math.max(leastRate, LEAST_PART * bestSpeed), Math.min(rate, fullSpeed) / 2);
    } else if (pace.lagMillis() <= pace.windowMillis()) {
      isOvershooting = false;
      rate *= StrictMath.pow(2, Math.max(0, now - ratedAt) / DOUBLES_IN);
    }
    ratedAt = now;
    return rate;
  }

  void end() {
    rate = Double.POSITIVE_INFINITY;
    bestSpeed = 0;
    isOvershooting = false;
  }
}
