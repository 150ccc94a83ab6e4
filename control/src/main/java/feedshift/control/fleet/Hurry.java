package feedshift.control.fleet;

import feedshift.control.ledger.Shard;
import feedshift.control.ledger.Shard.Phase;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Lets the shards that users wait for move first: those that have lost their list copies, and the
 * largest of a list node that is about to refuse writes. Other backfills on their row nodes give
 * way, by the same pause that an operator can ask for. So a node goes on fetching for all of its
 * shards, and builds only the hurried ones. See journal/lost-list-machine.md.
 *
 * <p>Nothing here is recorded, so a new leader chooses again.
 */
public final class Hurry {
  private static final double NEARLY_FULL = 0.85;

  /** A node that has given up this part of its data has time for the rest of the move. */
  private static final double PART_TO_FREE = 0.25;

  private record ListCopy(int shard, long bytes, long nodeRoom) {}

  private final StoreNodeTracker fleet;

  /** The shards that were chosen to make room, until they have moved. */
  private final BitSet largest = new BitSet();

  private boolean hasChosen;

  public Hurry(StoreNodeTracker fleet) {
    this.fleet = fleet;
  }

  /**
   * Tells the fleet which shards {@linkplain Fleet#givesWay give way}, and returns those whose plan
   * must be sent again.
   */
  public BitSet update(Shard[] shards, IntPredicate isBlocked, boolean isListRunningOut) {
    BitSet moving = where(shards, number -> isMoving(shards[number]) && !isBlocked.test(number));
    BitSet unstopped = where(shards, n -> moving.get(n) && shards[n].wish().wantsRow());
    largest.and(unstopped);
    if (isListRunningOut && largest.isEmpty()) {
      servingByNode(shards).values().forEach(copies -> chooseLargest(copies, unstopped));
    }
    BitSet lost = where(shards, number -> moving.get(number) && fleet.hasLostListCopies(number));
    BitSet hurried = lost.isEmpty() ? largest : lost;
    BitSet busyNodes = new BitSet();
    hurried.stream()
        .flatMap(number -> IntStream.of(fleet.nodes(number, shards[number].holders() & Shard.ROWS)))
        .forEach(busyNodes::set);

    BitSet changed = new BitSet();
    for (int number = 0; number < shards.length; number++) {
      boolean isBackfilling = shards[number].phase() == Phase.BACKFILLING;
      boolean givesWay =
          isBackfilling && !hurried.get(number) && fleet.on(number, busyNodes::get) != 0;
      // An earlier leader may have had any backfill give way.
      changed.set(number, hasChosen ? givesWay != fleet.givesWay(number) : isBackfilling);
      fleet.setGivesWay(number, givesWay);
    }
    hasChosen = true;
    return changed;
  }

  private void chooseLargest(List<ListCopy> copies, BitSet candidates) {
    long bytes = copies.stream().mapToLong(ListCopy::bytes).sum();
    if (bytes < NEARLY_FULL * copies.getFirst().nodeRoom()) {
      return;
    }
    copies.sort(Comparator.comparingLong(ListCopy::bytes).reversed());
    long freed = 0;
    for (ListCopy copy : copies) {
      if (candidates.get(copy.shard()) && freed < PART_TO_FREE * bytes) {
        largest.set(copy.shard());
        freed += copy.bytes();
      }
    }
  }

  private Map<Integer, List<ListCopy>> servingByNode(Shard[] shards) {
    Map<Integer, List<ListCopy>> nodes = new TreeMap<>();
    for (int number : where(shards, n -> !shards[n].isOnRowStore()).stream().toArray()) {
      for (int copy : Shard.each(fleet.all(number) & Shard.LIST).toArray()) {
        nodes
            .computeIfAbsent(fleet.node(number, copy), _ -> new ArrayList<>())
            .add(new ListCopy(number, fleet.bytes(number, copy), fleet.listRoom(number, copy)));
      }
    }
    return nodes;
  }

  private static boolean isMoving(Shard shard) {
    return (shard.phase() == Phase.BACKFILLING
            || shard.phase() == Phase.VERIFYING
            || shard.phase() == Phase.READY)
        && shard.wish().mayTakeOver()
        && !shard.wish().paused();
  }

  private static BitSet where(Shard[] shards, IntPredicate test) {
    BitSet found = new BitSet();
    IntStream.range(0, shards.length).filter(test).forEach(found::set);
    return found;
  }
}
