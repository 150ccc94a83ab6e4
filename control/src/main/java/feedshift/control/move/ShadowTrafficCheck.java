package feedshift.control.move;

import feedshift.control.fleet.StoreNodeTracker;
import feedshift.control.flow.BackgroundPace;
import feedshift.control.ledger.Shard;
import feedshift.control.ledger.Shard.Phase;
import feedshift.control.ledger.StoreLedger;
import feedshift.control.verify.Verifier;
import feedshift.core.api.ControlApi.GatewayReport;
import feedshift.core.api.ControlApi.ShadowTally;
import feedshift.core.api.ControlApi.Shadowing;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Proves a shard's row copies with shadow reads before it cuts over. A node gets an eighth of its
 * reads once it has no replay left, which has its code compiled. The share rises to all once enough
 * nodes are that far. They must then answer quickly, which counts beside their digests too.
 *
 * <p>Nothing here is recorded, so a new leader has the copies proven again.
 */
public final class ShadowTrafficCheck {
  /** Under a heavy load, each of three doublings of the share waits this long for the compiler. */
  private static final int STEP_PERIODS = (int) CutoverGuard.periodsIn(1000);

  private static final int RAMP_PERIODS = 3 * STEP_PERIODS;

  /** Even code that is not compiled keeps up with fewer, so the share doubles in each period. */
  private static final int HEAVY_CALLS_PER_SECOND = 1000;

  /** The gateways take this long to hear of the full share. */
  private static final int NOTICE_PERIODS = 2;

  private static final long WINDOW_PERIODS = CutoverGuard.periodsIn(1500);
  private static final long PASSING_PERIODS = RAMP_PERIODS + NOTICE_PERIODS - 1 + WINDOW_PERIODS;

  /** Under a heavy load, the compiler gets this much more of the full share. */
  private static final long COMPILING_PERIODS = CutoverGuard.periodsIn(1000);

  private static final long WARMING_PERIODS = CutoverGuard.periodsIn(7500);
  private static final long PERIODS_TO_RELENT = CutoverGuard.periodsIn(12_000);
  private static final long PERIODS_TO_GIVE_UP = CutoverGuard.periodsIn(30_000);

  /** Shards that were sent back had passed a trial, so their next one is longer. */
  private static final long PERIODS_PER_RETREAT = CutoverGuard.periodsIn(5000);

  private static final double MOST_SLOW_SHARE = 0.1;

  /** A call that takes longer has stalled, unless the list store's are nearly as slow. */
  private static final long STALLED_MICROS = 240_000;

  private record Period(long calls, long slow, long stalled) {}

  private static final class Node {
    final GatewayTallies tallies = new GatewayTallies(ShadowTally.BUCKETS);

    /** The latest periods since it last had a replay. */
    final ArrayDeque<Period> window = new ArrayDeque<>();

    /** Whether any of its row copies has background work. */
    boolean isWorking;

    boolean isReplaying;
    boolean isFit;
    boolean isBearable;
    long calmPeriods;
    long shadowedPeriods;

    boolean takesShadows() {
      return !isReplaying;
    }

    /** Whether it is too early to take slow shadow reads for its fault. */
    boolean isWarming() {
      return calmPeriods < 2 * WINDOW_PERIODS || shadowedPeriods < WARMING_PERIODS;
    }
  }

  private final StoreNodeTracker fleet;
  private final Map<Integer, Node> nodes = new HashMap<>();

  /** For each shard, for how long its share has been rising or full. */
  private final int[] loadedPeriods;

  /** The same in all, since it became ready. */
  private final int[] triedPeriods;

  /** For each shard, the most copies that have shared its load in this trial. */
  private final int[] mostCarriers;

  /** For how long fewer have had that load, or 0. */
  private final int[] narrowedPeriods;

  private Set<String> excused = Set.of();
  private boolean isIdle;
  private int stepsPerPeriod = 1;
  private boolean areOthersComing;

  public ShadowTrafficCheck(StoreNodeTracker fleet, int shards) {
    this.fleet = fleet;
    loadedPeriods = new int[shards];
    triedPeriods = new int[shards];
    mostCarriers = new int[shards];
    narrowedPeriods = new int[shards];
  }

  public void add(GatewayReport report) {
    for (ShadowTally tally : report.shadows()) {
      node(tally.node()).tallies.add(report, tally.counts());
    }
  }

  /**
   * Weighs a period.
   *
   * @param slowMicros a shadow call that takes longer is slow
   * @param isIdle whether there are too few reads to load a store
   */
  public void endPeriod(
      StoreLedger ledger,
      IntPredicate isBlocked,
      long slowMicros,
      boolean isIdle,
      double callsPerSecond) {
    this.isIdle = isIdle;
    for (Node node : nodes.values()) {
      node.isWorking = false;
      node.isReplaying = false;
    }
    areOthersComing = false;
    for (int number = 0; number < loadedPeriods.length; number++) {
      Shard shard = ledger.shard(number);
      // A node that has only just got its first copies must be weighed too.
      Arrays.stream(fleet.nodes(number, shard.holders() & Shard.ROWS)).forEach(this::node);
      areOthersComing |=
          (shard.phase() == Phase.BACKFILLING || (shard.awaitsDigests() && !shard.rowsAreRead()))
              && !shard.wish().paused()
              && !fleet.givesWay(number)
              && !isBlocked.test(number);
      long working = working(number, shard, isBlocked.test(number));
      for (int row : fleet.nodes(number, working)) {
        node(row).isWorking = true;
      }
      for (int row : fleet.nodes(number, working & ~fleet.built(number))) {
        node(row).isReplaying = true;
      }
    }
    nodes.values().forEach(node -> weigh(node, node.isWorking, slowMicros));
    stepsPerPeriod = callsPerSecond < HEAVY_CALLS_PER_SECOND ? STEP_PERIODS : 1;
    for (int number = 0; number < loadedPeriods.length; number++) {
      Shard shard = ledger.shard(number);
      long shadowed =
          shard.holders()
              & Shard.ROWS
              & fleet.built(number)
              & fleet.reachable(number)
              & shadowTakers(number);
      long calm = shadowed & ~busyCopies(number);
      boolean isLoaded =
          List.of(Phase.BACKFILLING, Phase.VERIFYING, Phase.READY).contains(shard.phase())
              && shard.wish().wantsRow()
              && !shard.wish().paused()
              && Long.bitCount(shadowed) >= Verifier.LEAST_ROW_COPIES;
      boolean mayRise = Long.bitCount(shadowed & fleet.live(number)) >= Verifier.LEAST_ROW_COPIES;
      boolean keepsUp = Long.bitCount(calm & fleet.live(number)) >= Verifier.LEAST_ROW_COPIES;
      loadedPeriods[number] = isLoaded ? next(loadedPeriods[number], mayRise) : 0;
      countCarriers(number, shard, shadowed);
      boolean isDue = shard.phase() == Phase.READY && shard.wish().wantsRow();
      // A trial that fails is not given up while another copy is on its way.
      boolean awaitsThird =
          isFailing(number) && (working(number, shard, false) & ~fleet.built(number)) != 0;
      boolean isTried =
          isLoaded && keepsUp && !areOthersComing && !awaitsThird && !isBlocked.test(number);
      triedPeriods[number] = isDue ? triedPeriods[number] + (isTried ? 1 : 0) : 0;
    }
  }

  /** When a third copy is left behind, the other two have yet to be tried with its load too. */
  private void countCarriers(int number, Shard shard, long shadowed) {
    long live = liveRows(number, shard);
    int carriers = Long.bitCount(shadowed & live & ~avoided(number, shard, live));
    mostCarriers[number] =
        loadedPeriods[number] == 0 ? carriers : Math.max(mostCarriers[number], carriers);
    narrowedPeriods[number] = carriers < mostCarriers[number] ? narrowedPeriods[number] + 1 : 0;
  }

  private long passingPeriods() {
    return PASSING_PERIODS + (stepsPerPeriod == 1 ? COMPILING_PERIODS : 0);
  }

  /** Copies that have trailed for a moment begin their time at the full share again. */
  private int next(int loaded, boolean mayRise) {
    if (loaded < RAMP_PERIODS) {
      return mayRise ? Math.min(RAMP_PERIODS, loaded + stepsPerPeriod) : loaded;
    }
    return mayRise ? loaded + 1 : RAMP_PERIODS;
  }

  /** What a shard's trial, if it passes, will take after digests that have so long left. */
  double secondsLeft(int number, double digestSeconds) {
    double period = BackgroundPace.PERIOD.toMillis() / 1e3;
    int rising = Math.ceilDiv(Math.max(0, RAMP_PERIODS - loadedPeriods[number]), stepsPerPeriod);
    long full = passingPeriods() - Math.max(RAMP_PERIODS, loadedPeriods[number]);
    return (isIdle ? 1 : Math.max(1, rising + full - digestSeconds / period)) * period;
  }

  /** The row copies that have background work under way, or are about to digest. */
  private long working(int number, Shard shard, boolean isBlocked) {
    long rows = shard.holders() & Shard.ROWS & ~fleet.stuck(number);
    if (shard.isHeldByPause() || fleet.givesWay(number)) {
      return 0;
    }
    boolean willDigest =
        !isBlocked && (shard.phase() == Phase.BACKFILLING || shard.awaitsDigests());
    long done = willDigest ? fleet.digested(number, shard.check().cut()) : fleet.built(number);
    return rows & (~done | (shard.late() & fleet.digesting(number, shard.check().cut())));
  }

  private void weigh(Node node, boolean isBusy, long slowMicros) {
    int slowBucket = bucketAbove(slowMicros);
    int stalledBucket = bucketAbove(Math.max(slowMicros, STALLED_MICROS));
    int[] counts = node.tallies.endPeriod(excused::contains, slowBucket, stalledBucket);
    node.window.add(
        new Period(
            Arrays.stream(counts).sum(),
            Arrays.stream(counts).skip(slowBucket).sum(),
            Arrays.stream(counts).skip(stalledBucket).sum()));
    node.calmPeriods = isBusy ? 0 : node.calmPeriods + 1;
    node.shadowedPeriods = node.takesShadows() ? node.shadowedPeriods + 1 : 0;
    while (node.window.size() > Math.min(node.shadowedPeriods, WINDOW_PERIODS)) {
      node.window.remove();
    }
    long calls = node.window.stream().mapToLong(Period::calls).sum();
    long slow = node.window.stream().mapToLong(Period::slow).sum();
    long stalled = node.window.stream().mapToLong(Period::stalled).sum();
    boolean isSeen = node.window.size() == WINDOW_PERIODS;
    node.isFit = isSeen && slow <= MOST_SLOW_SHARE * calls;
    node.isBearable = isSeen && 2 * slow <= calls && stalled <= MOST_SLOW_SHARE * calls;
  }

  private static int bucketAbove(long micros) {
    return Math.min(ShadowTally.bucketOf(micros) + 1, ShadowTally.BUCKETS - 1);
  }

  /** Why a ready shard with these verified, live copies may not cut over yet, or empty. */
  String objection(int number, long copies, int retreats) {
    if (isIdle) {
      return "";
    }
    int needed = Math.min(Long.bitCount(copies), fleet.enough(number, Shard.ROWS));
    long stillBusy = copies & busyCopies(number);
    if (Long.bitCount(copies & ~stillBusy) < needed) {
      return "cutover waits for the replays and digests on " + fleet.names(number, stillBusy);
    }
    boolean hasJustNarrowed =
        narrowedPeriods[number] > 0
            && narrowedPeriods[number] < NOTICE_PERIODS - 1 + WINDOW_PERIODS;
    if (hasJustNarrowed
        || loadedPeriods[number] < passingPeriods() + retreats * PERIODS_PER_RETREAT) {
      return retreats == 0
          ? "trying the row copies with shadow reads"
          : "trying the row copies again with shadow reads, since shards were sent back";
    }
    // A page that needs both stores is slower than with either, and their digests would go on.
    if (areOthersComing) {
      return "cutover waits for the other shards to be verified";
    }
    // On machines that stall now and then, no trial would ever be clean.
    boolean relents = triedPeriods[number] >= PERIODS_TO_RELENT;
    long unfit =
        copies & ~(relents ? fleet.on(number, row -> node(row).isBearable) : fitCopies(number));
    long warming = unfit & ~stillBusy & fleet.on(number, row -> node(row).isWarming());
    if (warming != 0) {
      return "trying the row copies on " + fleet.names(number, warming) + " with shadow reads";
    }
    return Long.bitCount(copies & ~unfit) >= needed
        ? ""
        : "cutover is held, because shadow reads are much slower than the %s store on "
                .formatted(fleet.sourceName())
            + fleet.names(number, unfit)
            + blame();
  }

  /**
   * Names the gateways that have nothing to lose by a cutover. Any other's shadow reads count, even
   * if it alone fails, since its pages would fail too.
   */
  public void excuse(Set<String> gateways) {
    excused = Set.copyOf(gateways);
  }

  /** The end of a sentence that names the gateways which make row copies look slow, or empty. */
  String blame() {
    String names =
        nodes.values().stream()
            .filter(node -> !node.isFit)
            .flatMap(node -> node.tallies.worst().stream())
            .filter(gateway -> !excused.contains(gateway))
            .distinct()
            .sorted()
            .collect(Collectors.joining(", "));
    return names.isEmpty()
        ? ""
        : "; only the shadow reads of %s are slow, so mend its links to the row nodes, or stop it"
            .formatted(names);
  }

  /** Whether a shard has not passed its trial even by the milder rule. */
  boolean isFailing(int number) {
    return triedPeriods[number] > PERIODS_TO_RELENT + WINDOW_PERIODS;
  }

  /** Whether some shard has failed its trial for so long that the operator must decide. */
  public boolean hasGivenUp() {
    return Arrays.stream(triedPeriods).anyMatch(periods -> periods >= PERIODS_TO_GIVE_UP);
  }

  /**
   * What gateways are to do about a shard's row copies, or null. While a cutover is on probation,
   * the copies that it went without stay on trial.
   */
  public @Nullable Shadowing shadowing(int number, Shard shard, boolean isOnProbation) {
    long live = liveRows(number, shard) & fleet.all(number);
    if (live == 0 || (shard.isOnRowStore() ? !isOnProbation : shard.wish().paused())) {
      return null;
    }
    long avoided = avoided(number, shard, live);
    long shadowed =
        (shard.isOnRowStore() ? avoided | (live & shard.barred()) : live) & shadowTakers(number);
    int eighths =
        shard.isOnRowStore()
            ? 8
            : 1 << (Math.min(loadedPeriods[number], RAMP_PERIODS) / STEP_PERIODS);
    return (shadowed | avoided) == 0
        ? null
        : new Shadowing(fleet.nodes(number, shadowed), eighths, fleet.nodes(number, avoided));
  }

  /**
   * The copies to keep away from, as far as enough others remain. The shadows follow suit, so the
   * others are tried with the load that they will have.
   */
  private long avoided(int number, Shard shard, long live) {
    int enough = fleet.enough(number, Shard.ROWS);
    long usable =
        live
            & (shard.phase() == Phase.READY || shard.isOnRowStore()
                ? shard.check().verified()
                : Shard.ROWS);
    long calm = usable & ~busyCopies(number);
    return LongStream.of(calm & fitCopies(number), calm, usable)
        .filter(copies -> Long.bitCount(copies) >= enough)
        .map(copies -> live & ~copies)
        .findFirst()
        .orElse(0);
  }

  private long liveRows(int number, Shard shard) {
    return shard.holders() & Shard.ROWS & fleet.live(number);
  }

  private long busyCopies(int number) {
    return fleet.on(number, row -> node(row).isWorking);
  }

  private long shadowTakers(int number) {
    return fleet.on(number, row -> node(row).takesShadows());
  }

  private long fitCopies(int number) {
    return fleet.on(number, row -> node(row).isFit);
  }

  private Node node(int row) {
    return nodes.computeIfAbsent(row, _ -> new Node());
  }
}
