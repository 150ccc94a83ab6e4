package feedshift.control;

import feedshift.control.cuts.CutPlanner;
import feedshift.control.cuts.VisibleTarget;
import feedshift.control.fleet.CutTimes;
import feedshift.control.fleet.Fleet;
import feedshift.control.fleet.Health;
import feedshift.control.fleet.Hurry;
import feedshift.control.fleet.NextStep;
import feedshift.control.flow.BackgroundPace;
import feedshift.control.flow.FlowControl;
import feedshift.control.ledger.Decision;
import feedshift.control.ledger.Ledger;
import feedshift.control.ledger.Probation;
import feedshift.control.ledger.Shard;
import feedshift.control.ledger.Shard.Phase;
import feedshift.control.move.Brake;
import feedshift.control.move.Commands;
import feedshift.control.move.Forecast;
import feedshift.control.move.Move;
import feedshift.control.move.RowStoreWatch;
import feedshift.control.move.StageLog;
import feedshift.control.move.TimeLeft;
import feedshift.control.move.Trial;
import feedshift.control.placement.Balancer;
import feedshift.control.placement.Relocation;
import feedshift.control.verify.FinalChecks;
import feedshift.control.verify.RecentMismatches;
import feedshift.control.verify.Verifier;
import feedshift.core.api.ControlApi;
import feedshift.core.api.ControlApi.AuditEntry;
import feedshift.core.api.ControlApi.Command;
import feedshift.core.api.ControlApi.Plan;
import feedshift.core.api.ControlApi.ShardPlan;
import feedshift.core.api.ControlApi.ShardStatus;
import feedshift.core.api.ControlApi.Status;
import feedshift.core.api.Cut;
import feedshift.core.api.PlanApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.core.config.Sharding;
import feedshift.runtime.Refused;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The decisions of one term of leadership. It touches no clock, network or disk. */
final class Controller {

  private final Layout layout;
  private final Dc dc;
  private final Ledger ledger;
  private final CutTimes times;
  private final Fleet fleet;
  private final CutPlanner planner;
  private final VisibleTarget target;
  private final Move move;
  private final Relocation relocation;
  private final Hurry hurry;
  private final RowStoreWatch watch = new RowStoreWatch();
  private final Trial trial;
  private final Forecast forecast;
  private final TimeLeft timeLeft = new TimeLeft();
  private final RecentMismatches mismatches = new RecentMismatches();
  private final StageLog stageLog;
  private final Brake brake;
  private final FlowControl flow;
  private final String[] waitsFor;
  private final boolean[] isBlocked;
  private ControlApi.Outcomes outcomes = ControlApi.Outcomes.NONE;
  private long lagMillis;
  private long lastCutAt;
  private boolean hasOutage;
  private @Nullable Plan plan;

  Controller(Layout layout, Dc dc, Ledger ledger, Verifier.Inspector inspector, long now) {
    this.layout = layout;
    this.dc = dc;
    this.ledger = ledger;
    lastCutAt = now;
    times = new CutTimes(ledger.newest().number(), now, layout.config().cutIntervalMs());
    fleet = new Fleet(layout, dc, times, now);
    flow = new FlowControl(layout, dc, now);
    planner = new CutPlanner(layout, dc, ledger.newest(), flow, now);
    target = new VisibleTarget(ledger, fleet, times, planner);
    stageLog = new StageLog(ledger.shards(), now);
    trial = new Trial(fleet, layout.shards());
    FinalChecks finalChecks = new FinalChecks(fleet);
    forecast = new Forecast(layout, dc, fleet, trial, finalChecks::has);
    brake = new Brake(ledger.probation());
    move = new Move(fleet, times, inspector, brake, trial, finalChecks);
    relocation = new Relocation(fleet);
    hurry = new Hurry(fleet);
    waitsFor = new String[layout.shards()];
    Arrays.fill(waitsFor, "");
    isBlocked = new boolean[layout.shards()];
  }

  CutPlanner planner() {
    return planner;
  }

  FlowControl flow() {
    return flow;
  }

  long lagMillis() {
    return lagMillis;
  }

  void heard(int node, ControlApi.StoreReport report, long now) {
    refresh(now);
    fleet.heard(node, report);
  }

  void heard(ControlApi.GatewayReport report) {
    flow.background().add(report);

    watch.add(report);
    trial.add(report);
    outcomes = outcomes.plus(report.outcomes());
  }

  void cutCommitted(long now) {
    lastCutAt = now;
    times.committed(ledger.newest().number(), now);
  }

  long cutToShow(long now) {
    refresh(now);
    return target.pick();
  }

  /** Throws the reason, if a command cannot be taken. */
  void vet(Command command) {
    vet(command.shards());
    if (command.action() == ControlApi.Action.ROLLBACK && !layout.hasListStore(dc)) {
      throw new Refused(Refused.Reason.FAILED, "this cluster has no list store to go back to");
    }
  }

  private void vet(int[] shards) {
    for (int number : shards) {
      if (number < 0 || number >= waitsFor.length) {
        throw new Refused(Refused.Reason.FAILED, "there is no shard " + number);
      }
    }
  }

  /**
   * The next record, which must be committed before this is called again unless it is empty.
   *
   * @param visibleCut a cut that a majority holds as visible, or -1 if none is known yet
   */
  Decision decide(List<Command> waiting, long visibleCut, long now, long wallMillis) {
    List<Command> commands = ledger.audit().inOrder(waiting);
    refresh(now);
    mismatches.watch(ledger.shards(), now);
    lagMillis = fleet.servingLag(ledger);
    flow.noteSlowestLag(fleet.slowestLag(ledger));
    long version = ledger.version() + 1;
    Shard[] next = ledger.shards().toArray(Shard[]::new);
    Arrays.setAll(next, number -> stamp(next[number], seated(number, next[number]), version));
    List<AuditEntry> audit = new ArrayList<>();
    for (Command command : commands) {
      Shard[] before = next.clone();
      if (command.action() == ControlApi.Action.REBALANCE) {
        rebalance(next, version);
      }
      for (int number : command.shards()) {
        if (command.action() == ControlApi.Action.ROLLBACK
            && isBlocked[number]
            && Commands.concerns(command, next[number])) {
          move.chooseListCopy(number);
        }
        next[number] = stamp(next[number], Commands.apply(command, next[number]), version);
      }
      int[] changed =
          IntStream.range(0, next.length).filter(i -> !next[i].equals(before[i])).toArray();
      audit.add(AuditEntry.of(wallMillis, command, changed));
    }
    // A node that has not reported yet would pass every check for room.
    if (visibleCut >= 0 && fleet.hasHeardAll()) {
      Shard[] wished = next.clone();
      move.beginRound(ledger, wished, visibleCut, lagMillis);
      for (int number = 0; number < next.length; number++) {
        NextStep step = step(number, next[number]);
        next[number] = stamp(next[number], step.next(), version);
        waitsFor[number] = step.waitsFor();
        isBlocked[number] = step.isBlocked();
      }
      Shard[] braked =
          brake.apply(
              wished, next, number -> move.canRetreat(number, next[number]), trial.hasGivenUp());
      Arrays.setAll(next, number -> stamp(wished[number], braked[number], version));
      hurry.update(next, number -> isBlocked[number], flow.listMemory().isRunningOut()).stream()
          .forEach(number -> next[number] = next[number].changedIn(version));
    }
    List<Decision.Change> changes =
        IntStream.range(0, next.length)
            .filter(number -> next[number].version() == version)
            .mapToObj(number -> new Decision.Change(number, next[number]))
            .toList();
    Probation probation = brake.probation();
    return new Decision(
        version,
        advance(next, now),
        changes,
        audit,
        probation.equals(ledger.probation()) ? null : probation,
        commands.stream()
            .mapToInt(Command::limitPercent)
            .reduce(0, (earlier, later) -> later > 0 ? later : earlier));
  }

  private Shard seated(int number, Shard shard) {
    Shard seated = shard.with(fleet.seats(number, shard));
    return layout.hasListStore(dc) || shard.isOnRowStore() ? seated : seated.finishedFromTheStart();
  }

  private void refresh(long now) {
    fleet.setTime(now);
    flow.background().setLimit(ledger.limitPercent());
    fleet.follow(ledger);
  }

  private void rebalance(Shard[] shards, long version) {
    int feedShards = layout.sharding().feedShards();
    List<Shard> content = Arrays.asList(shards).subList(feedShards, shards.length);
    if (layout.sharding().isSplit()) {
      rebalance(content, List.of(), Sharding.Kind.CONTENT, version);
    }
    rebalance(Arrays.asList(shards).subList(0, feedShards), content, Sharding.Kind.FEEDS, version);
  }

  private void rebalance(List<Shard> shards, List<Shard> others, Sharding.Kind kind, long version) {
    List<List<Integer>> targets =
        Balancer.spread(
            shards.stream().map(shard -> shard.seats().target()).toList(),
            others.stream().map(shard -> shard.seats().target()).toList(),
            layout.storeNodes(dc, Role.ROW, kind),
            layout.copies(dc, Role.ROW, kind));
    for (int i = 0; i < shards.size(); i++) {
      Shard shard = shards.get(i);
      int number = kind == Sharding.Kind.CONTENT ? layout.sharding().feedShards() + i : i;
      shards.set(i, stamp(shard, relocation.aim(number, shard, targets.get(i)), version));
    }
  }

  /**
   * A rebalance takes the rounds that the move leaves, since each judges by the recorded copies.
   */
  private NextStep step(int number, Shard shard) {
    NextStep step = move.step(number, shard);
    if (!step.next().equals(shard)) {
      return step;
    }
    NextStep relocated = relocation.step(number, shard);
    return new NextStep(
        relocated.next(),
        relocated.waitsFor().isEmpty() ? step.waitsFor() : relocated.waitsFor(),
        step.isBlocked() || relocated.isBlocked());
  }

  private static Shard stamp(Shard before, Shard after, long version) {
    return after.equals(before) ? before : after.changedIn(version);
  }

  private List<Long> advance(Shard[] shards, long now) {
    Cut newest = ledger.newest();
    long[] positions = planner.next(now, lagMillis);
    boolean needed =
        newest.number() == 0
            || (!Arrays.equals(positions, newest.positions()) && now - lastCutAt >= flow.cutGap())
            || Arrays.stream(shards)
                .anyMatch(
                    shard -> Math.max(shard.epochCut(), shard.check().cut()) > newest.number());
    if (needed || Arrays.equals(positions, newest.positions())) {
      flow.leftNothingOut();
    }
    return IntStream.range(0, needed ? positions.length : 0)
        .mapToObj(stream -> positions[stream] - newest.positions()[stream])
        .toList();
  }

  void endThrottlePeriod(long now) {
    refresh(now);
    BackgroundPace.Work work = work();
    flow.endPeriod(work);
    flow.listMemory().update(fleet.listNodes(ledger), fleet.hasHeardAll());
    // An outage lasts until the copies that have come back have caught up, too.
    hasOutage =
        fleet.hasHeardAll()
            && lacksRowCopies(n -> hasOutage ? fleet.live(n) : fleet.reachable(n) & fleet.built(n));
    RowStoreWatch.Verdict verdict = watch.endPeriod();
    brake.endPeriod(
        ledger.shards(), verdict, new Brake.Doubts(hasOutage, lacksRowCopies(fleet::reporting)));
    trial.endPeriod(
        ledger,
        number -> isBlocked[number],
        watch.farAboveListMicros(),
        verdict == RowStoreWatch.Verdict.IDLE,
        watch.callsPerSecond());
    stageLog.endPeriod(ledger.shards(), number -> waitsFor[number], now);
    boolean isKnown =
        fleet.hasHeardAll() && IntStream.range(0, isBlocked.length).noneMatch(n -> isBlocked[n]);
    int limit = limitInForce(work);
    timeLeft.endPeriod(
        isKnown ? forecast.left(ledger.shards(), ledger, limit) : PlanApi.Stages.NONE, limit);
  }

  /** The operator's limit gives way to unthrottled work, and to a list store that is filling up. */
  private int limitInForce(BackgroundPace.Work work) {
    boolean isLifted = work == BackgroundPace.Work.FLAT_OUT || flow.background().leastPace() > 0;
    return isLifted ? 100 : ledger.limitPercent();
  }

  PlanApi.Plan forecast(PlanApi.Query query, long now) {
    refresh(now);
    vet(query.shards());
    if (!fleet.hasHeardAll()) {
      throw new Refused(Refused.Reason.NOT_READY, "the store nodes have yet to report");
    }
    return forecast.plan(ledger, query.shards(), flow.listMemory(), limitInForce(work()));
  }

  /** Whether some shard that the row store serves has no readable copy among those given. */
  private boolean lacksRowCopies(IntToLongFunction copies) {
    return IntStream.range(0, waitsFor.length)
        .filter(number -> ledger.shard(number).isOnRowStore())
        .anyMatch(number ->
            (ledger.shard(number).readable() & Shard.ROWS & copies.applyAsLong(number)) == 0);
  }

  private BackgroundPace.Work work() {
    BackgroundPace.Work work = BackgroundPace.Work.NONE;
    for (int number = 0; number < waitsFor.length; number++) {
      work = Collections.max(List.of(work, work(number)));
    }
    return work;
  }

  private BackgroundPace.Work work(int number) {
    Shard shard = ledger.shard(number);
    long working = shard.holders() & fleet.reporting(number);
    long replaying = working & ~fleet.built(number);
    long serving = working & Shard.storeOf(shard.epoch());
    if (serving != 0 && (serving & ~replaying) == 0) {
      return BackgroundPace.Work.FLAT_OUT; // its reads fail until the replay ends
    }
    boolean busy = replaying != 0 || shard.check().wanted() || shard.phase() == Phase.BACKFILLING;
    if (!busy || shard.isHeldByPause()) {
      return BackgroundPace.Work.NONE;
    }
    // Then this work is what ends an outage.
    boolean isUnserved =
        shard.isOnRowStore()
            ? (shard.readable() & Shard.ROWS & fleet.reachable(number) & fleet.built(number)) == 0
            : shard.wish().mayTakeOver() && fleet.hasLostListCopies(number);
    return shard.wish().throttled() && !(isUnserved && !isBlocked[number])
        ? BackgroundPace.Work.THROTTLED
        : BackgroundPace.Work.FLAT_OUT;
  }

  Plan plan() {
    fleet.follow(ledger);
    if (plan == null || plan.version() != ledger.planVersion()) {
      plan =
          new Plan(
              ledger.planVersion(),
              IntStream.range(0, waitsFor.length).mapToObj(this::shardPlan).toList());
      flow.background().notice(work());
    }
    return plan;
  }

  private ShardPlan shardPlan(int number) {
    Shard shard = ledger.shard(number);
    // A pause must not stop the repair of a copy that serves.
    boolean paused = (shard.wish().paused() && !shard.isOnRowStore()) || shard.pausesNewcomers();
    return new ShardPlan(
        fleet.nodes(number, shard.holders()),
        fleet.nodes(number, shard.barred()),
        shard.rowsAreRead(),
        paused || fleet.givesWay(number),
        shard.check().wanted() ? shard.check().cut() : 0,
        shard.check().wanted() ? 0 : shard.check().cut(),
        fleet.nodes(number, shard.late()),
        fleet.nodes(number, move.verifier().borrowers(number, shard)),
        move.verifier().isWitnessed(number, shard));
  }

  Status status(Cut visible, long now, long wallMillis) {
    refresh(now);
    return new Status(
        ledger.version(),
        visible,
        ledger.newest().number(),
        lagMillis,
        IntStream.range(0, waitsFor.length)
            .mapToObj(number -> shardStatus(number, visible))
            .toList(),
        flow.background().pace(),
        flow.background().heldBy(),
        flow.background().pageP99Micros(),
        flow.background().ackP99Micros(),
        flow.writeGate(),
        outcomes,
        ledger.audit().latest(),
        wallMillis,
        listUsage(),
        ledger.limitPercent(),
        timeLeft.seconds(),
        flow.isEitherSideBehind() ? 1 : 0,
        0,
        0);
  }

  private ControlApi.ListUsage listUsage() {
    return new ControlApi.ListUsage(
        flow.listMemory().fullness(),
        flow.listMemory().keptFullness(),
        IntStream.range(0, waitsFor.length)
            .filter(n -> ledger.shard(n).isOnRowStore() && (fleet.lackingRoom(n) & Shard.LIST) != 0)
            .toArray());
  }

  Health health(Cut visible, long now) {
    refresh(now);
    return Health.of(ledger, fleet, times.lag(visible.number(), now));
  }

  private ShardStatus shardStatus(int number, Cut visible) {
    Shard shard = ledger.shard(number);
    String mismatch = mismatches.of(number, shard);
    String detail = waitsFor[number].isEmpty() ? mismatch : waitsFor[number];
    if (fleet.givesWay(number) && !isBlocked[number]) {
      detail = "its build waits for the shards that the list store has lost or lacks room for";
    }
    if (detail.isEmpty() && target.isPassedOver(number)) {
      detail = "no serving copy keeps up, so its reads wait or fail";
    }
    if (detail.isEmpty()
        && shard.phase() == Phase.MOVED
        && shard.wish().goal() == Shard.Goal.FINISHED
        && shard.wish().paused()) {
      detail = "finish waits for resume";
    }
    detail =
        Stream.concat(fleet.shortages(number), Stream.of(detail))
            .filter(text -> !text.isEmpty())
            .collect(Collectors.joining("; "));
    return new ShardStatus(
        shard.stateAt(visible.number()),
        shard.wish().shownGoal(),
        visible.epochs()[number],
        shard.wish().paused(),
        progress(number, shard),
        fleet.nodes(number, shard.holders()),
        fleet.nodes(number, shard.readable() & fleet.live(number)),
        fleet.nodes(number, fleet.all(number) & Shard.ROWS),
        relocation.isUnderWay(number, shard),
        shard.check().entries(),
        mismatch,
        detail,
        isBlocked[number],
        shard.check().wanted(),
        shard.check().passedCut(),
        trial.shadowing(number, shard, brake.probation().isOn()));
  }

  private double progress(int number, Shard shard) {
    return switch (shard.phase()) {
      case IDLE, CLEARING, CHECKING -> 0;
      case BACKFILLING -> fleet.progress(number, Shard.ROWS & fleet.reachable(number)).getAverage();
      case ROLLING_BACK -> fleet.progress(number, Shard.LIST & fleet.all(number)).getAverage();
      default -> {
        long newcomers = shard.holders() & Shard.ROWS & ~fleet.all(number);
        yield newcomers == 0 ? 1 : fleet.progress(number, newcomers).getAverage();
      }
    };
  }
}
