package feedshift.control.move;

import feedshift.control.fleet.StoreNodeTracker;
import feedshift.control.ledger.Shard;
import feedshift.control.ledger.Shard.Phase;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the row copies that are built before a cutover. On separate machines that is all of them,
 * so that the slowest can be left behind. Copies on one machine would only slow each other down, so
 * a large move builds just enough of them there, on the nodes that are least starved. The rest get
 * a sibling's files after the cutover, or are replayed after all if the first ones are held up. See
 * journal/third-copy.md.
 */
final class BuildOrder {
  /** A node's copies are large from this size on, or from half of its heap if that is less. */
  private static final long LARGE_BYTES = 1L << 30;

  /** On one machine, replays that are this far apart have more than the machine to blame. */
  private static final double WIDEST_GAP = 0.2;

  /** A replay's progress comes in leaps, so a gap counts only once it has lasted. */
  private static final long GAP_MILLIS = 3000;

  /** A node is clearly more starved than another if so many more percent of its ticks are late. */
  private static final int STARVED_GAP = 25;

  private final StoreNodeTracker fleet;
  private final Map<Integer, Long> apartSince = new HashMap<>();
  private final Map<Integer, DoubleSummaryStatistics> progressByNode = new HashMap<>();

  BuildOrder(StoreNodeTracker fleet) {
    this.fleet = fleet;
  }

  void beginRound(Shard[] shards) {
    progressByNode.clear();
    for (int number = 0; number < shards.length; number++) {
      Shard shard = shards[number];
      if (shard.phase() != Phase.BACKFILLING) {
        apartSince.remove(number);
      } else if (shard.unbuilt() != 0) {
        for (int copy : Shard.each(shard.held() & Shard.ROWS & fleet.all(number)).toArray()) {
          progressByNode
              .computeIfAbsent(fleet.node(number, copy), _ -> new DoubleSummaryStatistics())
              .combine(fleet.progress(number, 1L << copy));
        }
      }
    }
  }

  /** The row copies that a shard begins with. */
  long first(int number, Shard shard) {
    long rows = fleet.all(number) & Shard.ROWS;
    if (!shard.wish().wantsRow()
        || !shard.seats().isSettled()
        || !fleet.canLeaveCopiesBehind()
        || fleet.isSecondMove()
        || !fleet.areOnOneMachine(number, rows)
        || (rows & ~fleet.reporting(number)) != 0
        || !isLarge(number, Long.numberOfTrailingZeros(rows))) {
      return rows;
    }
    List<Integer> soundestFirst =
        Shard.each(rows)
            .boxed()
            .sorted(Comparator.comparingInt(copy -> fleet.latePercent(number, copy)))
            .toList();
    int enough = fleet.enough(number, Shard.ROWS);
    long chosen = soundestFirst.stream().limit(enough).mapToLong(copy -> 1L << copy).sum();
    if (soundestFirst.size() != 3) {
      return chosen;
    }
    int[] late = soundestFirst.stream().mapToInt(copy -> fleet.latePercent(number, copy)).toArray();
    boolean areTwoStarved = late[1] - late[0] >= STARVED_GAP && late[2] - late[1] < STARVED_GAP;
    // Two starved nodes take every other shard. They go by their seats, since their lateness
    // varies.
    long starved = rows & ~(1L << soundestFirst.getFirst());
    return areTwoStarved
        ? rows & ~(number % 2 == 0 ? Long.highestOneBit(starved) : Long.lowestOneBit(starved))
        : chosen;
  }

  private boolean isLarge(int number, int copy) {
    return fleet.listBytesBeside(number, copy)
        >= Math.min(LARGE_BYTES, fleet.heapBytes(number, copy) / 2);
  }

  /** The row copies that were to follow the cutover, and should be built now instead. */
  long due(int number, Shard shard) {
    boolean isOnItsWay =
        shard.phase() == Phase.BACKFILLING
            || shard.phase() == Phase.VERIFYING
            || shard.phase() == Phase.READY;
    if (!isOnItsWay || shard.unbuilt() == 0) {
      return 0;
    }
    long building = shard.held() & Shard.ROWS;
    // A rebalance fills the seats of a held shard by itself, but only once two copies are verified.
    boolean isHeldUp =
        (!shard.wish().wantsRow() && shard.seats().isSettled() && !shard.isGrowing())
            || (building & fleet.stuck(number)) != 0
            || (shard.phase() == Phase.BACKFILLING && areFarApart(number, building));
    return isHeldUp ? shard.unbuilt() & fleet.freed(number, shard.version()) : 0;
  }

  private boolean areFarApart(int number, long copies) {
    DoubleSummaryStatistics nodes = new DoubleSummaryStatistics();
    for (int node : fleet.nodes(number, copies)) {
      nodes.accept(progressByNode.getOrDefault(node, new DoubleSummaryStatistics()).getAverage());
    }
    if (nodes.getMax() - nodes.getMin() <= WIDEST_GAP) {
      apartSince.remove(number);
      return false;
    }
    return fleet.now() - apartSince.computeIfAbsent(number, _ -> fleet.now()) >= GAP_MILLIS;
  }
}
