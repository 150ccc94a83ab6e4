package feedshift.core.flow;

import java.util.ArrayDeque;

/**
 * Bounds the work that one source has given the stores, and that they have not applied yet.
 *
 * <p>Work is counted in weight, which only has to be right in proportion. The stores' lag shows
 * when each piece was applied, and so how long a unit of weight takes them. That price turns a
 * limit in milliseconds into one in weight. See journal/flow-control.md.
 */
public final class Window {
  /** The lag is known no more exactly than this, so nothing counts as applied sooner. */
  private static final long RESOLUTION_MILLIS = 50;

  /** The price is an average over about this much of the stores' working time. */
  private static final double MEMORY_MILLIS = 300;

  /** Work that is in a cut from the given time on. */
  private record Saved(long inCutAt, long weight) {}

  private final long leastWeight;
  private final long transitMillis;
  private final ArrayDeque<Saved> unapplied = new ArrayDeque<>();
  private long debt;
  private long lag;
  private long appliedAt = Long.MIN_VALUE;
  private double recentWeight;
  private double recentMillis;

  /**
   * @param leastWeight what fits whatever the price
   * @param transitMillis how long saved work takes to enter a cut
   */
  public Window(long leastWeight, long transitMillis) {
    this.leastWeight = leastWeight;
    this.transitMillis = transitMillis;
  }

  /** Whether more may be sent. An empty window always takes one piece, so that none starves. */
  public boolean hasRoom(long limitMillis) {
    return isEmpty() || (lag <= limitMillis && debt < size(limitMillis));
  }

  public boolean isEmpty() {
    return debt == 0;
  }

  /** The weight that the stores apply within the limit, or the least if they trail further. */
  public long size(long limitMillis) {
    return Math.max(leastWeight, lag > limitMillis ? 0 : (long) (weightPerMilli() * limitMillis));
  }

  /** The inverse of the price, or 0 until some work has been applied. */
  public double weightPerMilli() {
    return recentMillis == 0 ? 0 : recentWeight / recentMillis;
  }

  /** Counts work that is on its way to the log. */
  public void sent(long weight) {
    debt += weight;
  }

  /** The log has answered. What it has not saved, such as a duplicate, costs the stores nothing. */
  public void settled(long sentWeight, long savedWeight, long now) {
    debt += savedWeight - sentWeight;
    if (savedWeight > 0) {
      unapplied.add(new Saved(now + transitMillis, savedWeight));
    }
  }

  /** Takes word that the stores have applied every cut that is older than the lag. */
  public void heard(long lagMillis, long now) {
    lag = lagMillis;
    long busySince = unapplied.isEmpty() ? now : Math.max(appliedAt, unapplied.getFirst().inCutAt);
    long applied = 0;
    while (!unapplied.isEmpty() && unapplied.getFirst().inCutAt <= now - lag) {
      applied += unapplied.remove().weight;
    }
    if (applied > 0) {
      long millis = Math.max(RESOLUTION_MILLIS, now - busySince);
      double kept = StrictMath.exp(-millis / MEMORY_MILLIS);
      recentWeight = kept * recentWeight + applied;
      recentMillis = kept * recentMillis + millis;
      debt -= applied;
      appliedAt = now;
    }
  }

  /** Call after a pause, since the next work may be of another kind. */
  public void forgetPrice() {
    recentWeight = 0;
    recentMillis = 0;
  }
}
