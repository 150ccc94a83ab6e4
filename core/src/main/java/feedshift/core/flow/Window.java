package feedshift.core.flow;

import feedshift.core.api.FlowApi;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Bounds the work that one source has given the stores, and that they have not applied yet.
 *
 * <p>Work is counted in weight, which only has to be right in proportion. The stores' lag shows
 * when each piece was applied, and so how fast they are. That speed turns a limit in milliseconds
 * into one in weight.
 *
 * <p>Weights of different kinds of event are only roughly in proportion. So a kind that has had
 * little part in that speed may fill only a part of the window. See journal/flow-control.md.
 */
public final class Window {
  /** The lag is known no more exactly than this, so nothing counts as applied sooner. */
  private static final long RESOLUTION_MILLIS = 50;

  /** The speed is measured over about this much of the stores' working time. */
  private static final double MEMORY_MILLIS = 300;

  /** With rarer cuts, that must still span several of them. */
  private static final int MEMORY_SLACKS = 8;

  /** The mix of kinds, and a speed that nothing has disproved, are kept so many times longer. */
  private static final double LONG_MEMORIES = 4;

  /** Stores whose lag takes this part of the limit have no time to spare. */
  private static final double BUSY = 0.75;

  private static final int KINDS = 12;
  private static final double PART_OF_A_NEW_KIND = 0.1;

  /** A kind with this part of the recent work may fill the whole window. */
  private static final double PROVEN_PART = 0.25;

  /** Work that is in a cut from the given time on. */
  private record Saved(long inCutAt, int kind, long weight) {}

  private final long leastWeight;
  private final long transitMillis;
  private final double memoryMillis;
  private final ArrayDeque<Saved> unapplied = new ArrayDeque<>();
  private final long[] debts = new long[KINDS];
  private final double[] mix = new double[KINDS];
  private long debt;
  private double mixWeight;
  private long limit;
  private long lag;
  private long appliedAt = Long.MIN_VALUE;
  private double recentWeight;
  private double recentMillis;
  private double recentLag;
  private double speed;

  /**
   * @param leastWeight what fits whatever the speed
   * @param transitMillis how long saved work takes to enter a cut
   */
  public Window(long leastWeight, long transitMillis, long slackMillis) {
    this.leastWeight = leastWeight;
    this.transitMillis = transitMillis;
    memoryMillis = MEMORY_MILLIS + MEMORY_SLACKS * slackMillis;
  }

  /** Pieces of work are of one kind if their events' mean weights are within a doubling. */
  public static int kindOf(long weight, long events) {
    long likes = weight / Math.max(1, events) / FlowApi.Load.LIGHT.assumedNanos;
    return Math.min(Long.SIZE - Long.numberOfLeadingZeros(likes), KINDS - 1);
  }

  /** Whether more may be sent. An empty window always takes one piece, so that none starves. */
  public boolean hasRoom(int kind) {
    return debt == 0 || (lag <= limit && debt < weightOf(1) && debts[kind] < size(kind));
  }

  public boolean isEmpty() {
    return debt == 0;
  }

  /** The weight that the stores apply within the limit, or the least if they trail further. */
  public long size(int kind) {
    double part = mix[kind] / Math.max(1, mixWeight) / PROVEN_PART;
    return weightOf(Math.clamp(part, PART_OF_A_NEW_KIND, 1));
  }

  /** The weight of one piece, if the window is to hold so many. */
  public long piece(int kind, int pieces) {
    return Math.max(leastWeight, size(kind) / pieces);
  }

  /** The weight applied in a millisecond, or infinity unless this source keeps the stores busy. */
  public double fullSpeed() {
    return recentLag > BUSY * limit ? speed : Double.POSITIVE_INFINITY;
  }

  /** Counts work that is on its way to the log. */
  public void sent(int kind, long weight) {
    debts[kind] += weight;
    debt += weight;
  }

  /** The log has answered. What it has not saved, such as a duplicate, costs the stores nothing. */
  public void settled(int kind, long sentWeight, long savedWeight, long now) {
    sent(kind, savedWeight - sentWeight);
    if (savedWeight > 0) {
      unapplied.add(new Saved(now + transitMillis, kind, savedWeight));
    }
  }

  /** Takes the limit, and word that all that could be in a cut so long ago has been applied. */
  public void heard(long lagMillis, long limitMillis, long now) {
    lag = lagMillis;
    limit = limitMillis;
    if (!isNextApplied(now)) {
      return;
    }
    long busySince = Math.max(appliedAt, unapplied.getFirst().inCutAt);
    long millis = Math.max(RESOLUTION_MILLIS, now - busySince);
    double kept = StrictMath.exp(-millis / memoryMillis);
    double keptLong = StrictMath.exp(-millis / memoryMillis / LONG_MEMORIES);
    Arrays.setAll(mix, kind -> keptLong * mix[kind]);
    recentWeight *= kept;
    recentMillis = kept * recentMillis + millis;
    recentLag = kept * recentLag + (1 - kept) * lag;
    appliedAt = now;
    while (isNextApplied(now)) {
      Saved applied = unapplied.remove();
      mix[applied.kind] += (double) applied.weight;
      recentWeight += (double) applied.weight;
      sent(applied.kind, -applied.weight);
    }
    mixWeight = Arrays.stream(mix).sum();
    // Stores that are given little show only that they are at least so fast.
    speed = Math.max(recentWeight / recentMillis, lag > BUSY * limit ? 0 : keptLong * speed);
  }

  /** Call after a pause, since the next work may be another import. */
  public void forgetSpeed() {
    recentWeight = 0;
    recentMillis = 0;
    recentLag = 0;
    speed = 0;
  }

  private long weightOf(double part) {
    return Math.max(leastWeight, lag > limit ? 0 : (long) (part * speed * limit));
  }

  private boolean isNextApplied(long now) {
    return !unapplied.isEmpty() && unapplied.getFirst().inCutAt <= now - lag;
  }
}
