package feedshift.control.move;

import static feedshift.control.fleet.StoreNodeTracker.FETCHED;

import feedshift.control.fleet.StoreNodeTracker;
import feedshift.control.ledger.Shard;
import feedshift.control.ledger.Shard.Phase;
import feedshift.core.api.ControlApi.Plan;
import feedshift.core.api.ControlApi.ShardPlan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets two slow row machines divide the shards that they have in common. A cutover needs only one
 * of their copies beside the quick machine's, so each <em>defers</em> a part of its builds, by the
 * same pause that an operator can ask for. A deferred copy keeps what was fetched for it, and goes
 * on from there if it is needed after all. See journal/split-builds.md.
 *
 * <p>Nothing here is recorded, so a new leader has all copies go on, and chooses again.
 */
public final class SplitBuilds {
  private static final Logger LOG = LoggerFactory.getLogger(SplitBuilds.class);

  /** Third copies come much later after a split, and sound machines differ by a few seconds too. */
  private static final long LEAST_LAG_MILLIS = 6000;

  /** They differ by more in a longer backfill, so the lag must also be this share of its time. */
  private static final double LEAST_LAG_SHARE = 1.0 / 8;

  /** From this progress on, a build shows how fast its node is. */
  private static final double UNDER_WAY = 0.55;

  private static final double NEARLY_BUILT = 0.85;
  private static final double MARK_STEP = 0.005;

  /** A node that is slower still would take too little off the other, and is left behind. */
  private static final double WIDEST_SPEED_RATIO = 4;

  /** The least time that two nodes get for their parts, before they take each other's on again. */
  private static final long LEAST_PATIENCE_MILLIS = 30_000;

  /** A verified shard may wait so much longer for others, before its third copy goes on. */
  private static final long READY_PATIENCE_MILLIS = 60_000;

  /** A progress that others had reached at some time. */
  private record Mark(double progress, long at) {}

  private final StoreNodeTracker fleet;
  private final BuildOrder order;
  private final ShadowTrafficCheck trial;

  /** For each three nodes that build the same shards, what the second of them has yet to reach. */
  private final Map<Set<Integer>, ArrayDeque<Mark>> marks = new HashMap<>();

  private final Map<Integer, Long> beganAt = new HashMap<>();

  /** For the shards that have been split, when that lapses. A backfill is split only once. */
  private final Map<Integer, Long> lapsesAt = new HashMap<>();

  private boolean hasChosen;

  SplitBuilds(StoreNodeTracker fleet, ShadowTrafficCheck trial) {
    this.fleet = fleet;
    this.trial = trial;
    order = new BuildOrder(fleet);
  }

  /** The plan that all nodes share, with a pause for each copy that one of them is to defer. */
  public static Plan planFor(int node, Plan shared, StoreNodeTracker fleet) {
    List<ShardPlan> shards =
        IntStream.range(0, shared.shards().size())
            .mapToObj(n -> fleet.isDeferredOn(n, node) ? shared.of(n).withPause() : shared.of(n))
            .toList();
    return new Plan(shared.version(), shards, shared.otherVerifyCut(), shared.views());
  }

  /**
   * Tells the fleet which copies are {@linkplain StoreNodeTracker#deferred deferred}. Returns the
   * shards of a record, with a new plan for each whose copies are to stop or to go on.
   */
  Shard[] apply(Shard[] shards) {
    Shard[] next = shards.clone();
    if (!fleet.canDeferCopies()) {
      return next;
    }
    boolean areAnyComing =
        IntStream.range(0, shards.length)
            .anyMatch(
                number -> fleet.deferred(number) != 0 && isOpenToSplit(number, shards[number]));
    Map<Integer, Double> progress = new HashMap<>();
    Map<Set<Integer>, List<Integer>> alike = new LinkedHashMap<>();
    for (int number = 0; number < shards.length; number++) {
      Shard shard = shards[number];
      next[number] = review(number, shard, areAnyComing);
      if (shard.phase() == Phase.BACKFILLING && isOpenToSplit(number, shard)) {
        beganAt.putIfAbsent(number, fleet.now());
        if (!lapsesAt.containsKey(number)) {
          alike.computeIfAbsent(rowNodes(number), _ -> new ArrayList<>()).add(number);
        }
      }
      if (beganAt.containsKey(number)) {
        for (int copy : Shard.each(rows(number) & ~fleet.deferred(number)).toArray()) {
          progress.merge(fleet.node(number, copy), progressOf(number, copy), Math::min);
        }
      }
    }
    hasChosen = true;
    marks.keySet().retainAll(alike.keySet());
    alike.forEach((nodes, numbers) -> {
      List<Integer> quickestFirst =
          nodes.stream()
              .sorted(
                  Comparator.<Integer>comparingDouble(node -> -progress.getOrDefault(node, 0.0))
                      .thenComparing(node -> node))
              .toList();
      if (isDue(quickestFirst, progress, took(numbers.getFirst()))
          && isLarge(numbers.getFirst())
          && numbers.stream().allMatch(this::areAllAtWork)) {
        split(numbers, quickestFirst.subList(1, 3), progress).stream()
            .forEach(number -> next[number] = next[number].withNewPlan());
      }
    });
    return next;
  }

  /** The shard, with its deferred copy released if that is needed, or is no longer in the way. */
  private Shard review(int number, Shard shard, boolean areAnyComing) {
    long deferred = fleet.deferred(number);
    boolean isOpen = isOpenToSplit(number, shard);
    // A shard may cut over a moment before the others, whose nodes its third copy would keep busy.
    boolean isEarly = deferred != 0 && shard.phase() == Phase.MOVED && areAnyComing;
    if (deferred != 0 && (isOpen || isEarly) && !isHeldUp(number, shard, deferred)) {
      return shard;
    }
    if (!isOpen) {
      beganAt.remove(number);
      lapsesAt.remove(number);
    }
    if (deferred == 0) {
      // An earlier leader may have deferred any copy that is not built.
      return !hasChosen && isOpen && shard.unverified() != 0 ? shard.withNewPlan() : shard;
    }
    fleet.defer(number, 0);
    // On a node that answers reads, a sibling's files cost far less than a build. Only a copy that
    // is opened anew asks for them.
    boolean isEmpty = fleet.progress(number, deferred).getMax() < UNDER_WAY;
    return shard.phase() == Phase.MOVED && isEmpty
        ? shard.heldBy(shard.holders() & ~deferred)
        : shard.withNewPlan();
  }

  /** Whether three separate machines take a shard straight to its cutover, with nothing amiss. */
  private boolean isOpenToSplit(int number, Shard shard) {
    return List.of(Phase.BACKFILLING, Phase.VERIFYING, Phase.READY).contains(shard.phase())
        && shard.wish().wantsRow()
        && !shard.wish().paused()
        && shard.seats().isSettled()
        && shard.disputed() == 0
        && shard.unbuilt() == 0
        && Long.bitCount(rows(number)) == 3
        && !fleet.isSecondMove()
        && !fleet.givesWay(number)
        && !fleet.areOnOneMachine(number, rows(number));
  }

  private boolean isHeldUp(int number, Shard shard, long deferred) {
    long chosen = rows(number) & ~deferred;
    long overdue = fleet.now() - lapsesAt.getOrDefault(number, 0L);
    if (shard.phase() != Phase.READY) {
      return overdue >= 0 || (chosen & fleet.stuck(number)) != 0;
    }
    return overdue >= READY_PATIENCE_MILLIS
        || (chosen & (fleet.stuck(number) | ~fleet.built(number))) != 0
        || trial.isFailing(number);
  }

  /** Whether the second of three nodes trails both the first and the cluster's usual node. */
  private boolean isDue(List<Integer> quickestFirst, Map<Integer, Double> progress, long took) {
    double[] own =
        quickestFirst.stream().mapToDouble(node -> progress.getOrDefault(node, 0.0)).toArray();
    double[] others =
        progress.entrySet().stream()
            .filter(node -> !quickestFirst.subList(1, 3).contains(node.getKey()))
            .mapToDouble(Map.Entry::getValue)
            .sorted()
            .toArray();
    double ahead = Math.min(own[0], others[others.length / 2]);
    ArrayDeque<Mark> unreached =
        marks.computeIfAbsent(Set.copyOf(quickestFirst), _ -> new ArrayDeque<>());
    if (unreached.isEmpty() || ahead >= unreached.getLast().progress + MARK_STEP) {
      unreached.add(new Mark(ahead, fleet.now()));
    }
    unreached.removeIf(mark -> mark.progress <= own[1]);
    long lag = unreached.isEmpty() ? 0 : fleet.now() - unreached.getFirst().at;
    return lag >= Math.max(LEAST_LAG_MILLIS, LEAST_LAG_SHARE * took)
        && own[1] < NEARLY_BUILT
        && own[2] >= UNDER_WAY
        && speed(own[1]) <= WIDEST_SPEED_RATIO * speed(own[2]);
  }

  /** How soon a node ends a build, beside others that began with it: done over left to do. */
  private static double speed(double progress) {
    return (progress - FETCHED) / (1 - progress);
  }

  /** A silent node's last progress says nothing of what it could take on. */
  private boolean areAllAtWork(int number) {
    return (rows(number) & (fleet.stuck(number) | ~fleet.reporting(number))) == 0;
  }

  /**
   * Gives each shard to the node that would end it sooner, and returns those that it has split. The
   * nodes build the largest first too, so each of their waves is divided.
   */
  private BitSet split(List<Integer> numbers, List<Integer> pair, Map<Integer, Double> progress) {
    double[] speeds =
        pair.stream().mapToDouble(node -> speed(progress.getOrDefault(node, UNDER_WAY))).toArray();
    long[] bytes = new long[2];
    BitSet split = new BitSet();
    for (int number :
        numbers.stream().sorted(Comparator.comparingLong(it -> -fleet.listBytes(it))).toList()) {
      long size = Math.max(1, fleet.listBytes(number));
      int builder = (bytes[0] + size) / speeds[0] <= (bytes[1] + size) / speeds[1] ? 0 : 1;
      bytes[builder] += size;
      fleet.defer(number, rows(number) & fleet.on(number, pair.get(1 - builder)::equals));
      lapsesAt.put(number, fleet.now() + Math.max(LEAST_PATIENCE_MILLIS, took(number)));
      split.set(number);
    }
    int first = numbers.getFirst();
    LOG.info(
        "{} are slow, so they divide the builds of shards {} between them",
        fleet.names(first, rows(first) & fleet.on(first, pair::contains)),
        split);
    return split;
  }

  /** For how many milliseconds the shard has been in its backfill. */
  private long took(int number) {
    return fleet.now() - beganAt.getOrDefault(number, fleet.now());
  }

  private boolean isLarge(int number) {
    return order.isLarge(number, Long.numberOfTrailingZeros(rows(number)));
  }

  private double progressOf(int number, int copy) {
    return fleet.progress(number, 1L << copy).getAverage();
  }

  private Set<Integer> rowNodes(int number) {
    return Arrays.stream(fleet.nodes(number, rows(number))).boxed().collect(Collectors.toSet());
  }

  private long rows(int number) {
    return Shard.ROWS & fleet.all(number);
  }
}
