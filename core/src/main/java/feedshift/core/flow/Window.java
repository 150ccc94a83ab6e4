package feedshift.core.flow;

import feedshift.core.api.FlowApi;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Bounds the work that one source has given the stores, and that they have not applied yet.
 *
 * <p>Work is counted in weight, which only has to be right in proportion. The stores' lag shows
 * when each piece was applied, and so how long a unit of weight takes them. That price turns a
 * limit in milliseconds into one in weight.
 *
 * <p>Weights of different kinds of event are only roughly in proportion. So each kind may fill only
 * as much of the window as it has lately been seen to use. See journal/flow-control.md.
 */
public final class Window {
  /** The lag is known no more exactly than this, so nothing counts as applied sooner. */
  private static final long RESOLUTION_MILLIS = 50;

  /** The price is an average over about this much of the stores' working time. */
  private static final double MEMORY_MILLIS = 300;

  /** With rarer cuts, it must still span several of them. */
  private static final int MEMORY_SLACKS = 8;

  /** Stores whose lag takes this part of the limit have no time to spare. */
  private static final double BUSY = 0.75;

  private static final int KINDS = 12;

  /** Work that is in a cut from the given time on. */
  private record Saved(long inCutAt, int kind, long weight) {}

  private final long leastWeight;
  private final long transitMillis;
  private final double memoryMillis;
  private final ArrayDeque<Saved> unapplied = new ArrayDeque<>();
  private final long[] debts = new long[KINDS];
  private long lag;
  private long appliedAt = Long.MIN_VALUE;
  private final double[] recentWeights = new double[KINDS];
  private double recentMillis;
  private double recentLag;

  /**
   * @param leastWeight what fits whatever the price
   * @param transitMillis how long saved work takes to enter a cut
   */
  public Window(long leastWeight, long transitMillis, long slackMillis) {
    memoryMillis = MEMORY_MILLIS + MEMORY_SLACKS * slackMillis;
    this.leastWeight = leastWeight;
    this.transitMillis = transitMillis;
  }

  /** Pieces of work are of one kind if their events' mean weights are within a doubling. */
  public static int kindOf(long weight, long events) {
    long likes = weight / Math.max(1, events) / FlowApi.Load.LIGHT.assumedNanos;
    return Math.min(Long.SIZE - Long.numberOfLeadingZeros(likes), KINDS - 1);
  }

  /** Whether more may be sent. An empty window always takes one piece, so that none starves. */
  public boolean hasRoom(long limitMillis) {
    for (int kind = 0; kind < KINDS; kind++) {
      if (debts[kind] > 0 && (lag > limitMillis || debts[kind] >= size(kind, limitMillis))) {
        return false;
      }
    }
    return true;
  }

  public boolean isEmpty() {
    return Arrays.stream(debts).sum() == 0;
  }

  /** The weight that the stores apply within the limit, or the least if they trail further. */
  public long size(int kind, long limitMillis) {
    double measured = recentWeights[kind] / Math.max(1, recentMillis) * limitMillis;
    return Math.max(leastWeight, lag > limitMillis ? 0 : (long) measured);
  }

  /** The weight of one piece, if the window is to hold so many. */
  public long piece(int kind, long limitMillis, int pieces) {
    return Math.max(leastWeight, size(kind, limitMillis) / pieces);
  }

  /** The weight applied in a millisecond, or infinity unless this source keeps the stores busy. */
  public double fullSpeed(long limitMillis) {
    return recentLag > BUSY * limitMillis
        ? Arrays.stream(recentWeights).sum() / recentMillis
        : Double.POSITIVE_INFINITY;
  }

  /** Counts work that is on its way to the log. */
  public void sent(int kind, long weight) {
    debts[kind] += weight;
  }

  /** The log has answered. What it has not saved, such as a duplicate, costs the stores nothing. */
  public void settled(int kind, long sentWeight, long savedWeight, long now) {
    debts[kind] += savedWeight - sentWeight;
    if (savedWeight > 0) {
      unapplied.add(new Saved(now + transitMillis, kind, savedWeight));
    }
  }

  /** Takes word that the stores have applied all that could be in a cut so long ago. */
  public void heard(long lagMillis, long now) {
    lag = lagMillis;
    if (!isNextApplied(now)) {
      return;
    }
    long busySince = Math.max(appliedAt, unapplied.getFirst().inCutAt);
    long millis = Math.max(RESOLUTION_MILLIS, now - busySince);
    double kept = StrictMath.exp(-millis / memoryMillis);
    Arrays.setAll(recentWeights, kind -> kept * recentWeights[kind]);
    recentMillis = kept * recentMillis + millis;
    recentLag = kept * recentLag + (1 - kept) * lag;
    appliedAt = now;
    while (isNextApplied(now)) {
      Saved applied = unapplied.remove();
      recentWeights[applied.kind] += (double) applied.weight;
      debts[applied.kind] -= applied.weight;
    }
  }

  /** Call after a pause, since the next work may be another import. */
  public void forgetPrice() {
    Arrays.fill(recentWeights, 0);
    recentMillis = 0;
    recentLag = 0;
  }

  private boolean isNextApplied(long now) {
    return !unapplied.isEmpty() && unapplied.getFirst().inCutAt <= now - lag;
  }
}
