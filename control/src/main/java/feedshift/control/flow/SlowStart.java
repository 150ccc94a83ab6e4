package feedshift.control.flow;

/**
 * How much of a backlog may be under way whatever speed the stores seem to have. A weight is only a
 * guess, and a few posts can take seconds. So a backlog starts with one of the other side's cuts,
 * and earns more as the stores apply it.
 *
 * <p>A starved node takes long over any step, however small, and so seems slow. Only the time
 * beyond that of the smallest step counts here. Times are in milliseconds.
 */
final class SlowStart {
  private static final double MOST_GROWTH = 4;

  /** A store that stands still tells nothing, and must not keep the backlog from the others. */
  private static final long STILL_MILLIS = 4000;

  private final long mostWeight;
  private long weight;

  /** The least time that a step has taken since the start. */
  private long baseMillis;

  /** The step that is being timed: when it entered a cut, and all that was then unapplied. */
  private long timedAt;

  private long timedWeight;

  SlowStart(long mostWeight) {
    this.mostWeight = mostWeight;
    restart();
    weight = mostWeight;
  }

  void restart() {
    weight = 1;
    baseMillis = Integer.MAX_VALUE;
    timedWeight = 0;
  }

  long weight() {
    return weight;
  }

  boolean isOver() {
    return weight == mostWeight;
  }

  /** Takes all the weight that is unapplied, now that more has been admitted. */
  void admitted(long unappliedWeight, long now) {
    if (timedWeight == 0 || timedAt == now) {
      timedWeight = unappliedWeight;
      timedAt = now;
    }
  }

  /** Takes word that all that could be in a cut so long ago has been applied. */
  void heard(long lag, long limit, long now) {
    if (timedWeight == 0) {
      return;
    }
    long took = now - timedAt;
    if (took < lag) {
      weight = took > STILL_MILLIS ? mostWeight : weight;
      return;
    }
    baseMillis = Math.min(baseMillis, took);
    long extra = took - baseMillis;
    if (extra > Math.max(2 * limit, baseMillis)) {
      // The events have turned dear, or a node has begun to starve. A small step tells which.
      restart();
      return;
    }
    double growth = Math.min(MOST_GROWTH, (double) limit / Math.max(1, extra));
    weight = Math.clamp((long) (growth * timedWeight), weight, mostWeight);
    timedWeight = 0;
  }
}
