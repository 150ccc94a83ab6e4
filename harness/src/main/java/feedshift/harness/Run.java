package feedshift.harness;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** One load machine's whole run: the history, a round of live traffic, and the final check. */
final class Run {
  private static final Duration LEAD_IN = Duration.ofSeconds(2);
  private static final Duration FRESH = Duration.ofSeconds(3);
  private static final long OPEN_ROUND_S = Duration.ofHours(6).toSeconds();

  /** The state file allows for this much traffic beyond the moment when it is written. */
  private static final long CHECKPOINT_AHEAD_S = 10;

  private record Results(
      Team.Member member,
      Findings.Summary findings,
      List<Measurements.Packed> histograms,
      List<Reasons.Sums> reasons,
      List<Probes.Outcome> unjudged) {}

  /** How far the main stream and each side stream got. */
  private record Reaches(Traffic.Reach main, List<Traffic.Reach> sides) {}

  private final Rig rig;
  private final Team team;
  private final Plan plan;
  private final Path stateFile;
  private final Admin admin;
  private RunState state;
  private RowNodes rowNodes = RowNodes.ELSEWHERE;
  private @Nullable Path partitionsFile;
  private @Nullable FaultPlayer faults;
  private int watchers = -1;
  private @Nullable ObjectNode listened;
  private long startMs;
  private @Nullable Script script;
  private @Nullable Traffic traffic;
  private final Map<Team.Member, List<Measurements.Packed>> loadMachines = new LinkedHashMap<>();

  /** Only the leader's plan and state file count. */
  Run(Rig rig, Team team, Plan wish, Path stateFile) {
    this.rig = rig;
    this.team = team;
    this.stateFile = stateFile;
    admin = new Admin(rig);
    plan = team.decide(Plan.class, () -> wish);
    state = team.decide(RunState.class, () -> RunState.read(stateFile, rig.cluster(), plan));
  }

  /**
   * Refuses to go on unless the history is in, and exactly the rounds before this one were begun.
   */
  void expectRound(int round) {
    int begun = state.rounds().size();
    boolean retry = round == begun && !state.rounds().getLast().complete();
    if (!state.hasHistory()) {
      throw new RunFailed(
          stateFile
              + " knows of no history with this cluster, seed and scale; use --load-only first");
    }
    if (round != begun + 1 && !retry) {
      throw new RunFailed("the next round on this cluster is " + (begun + 1) + ", not " + round);
    }
  }

  void use(RowNodes nodes) {
    rowNodes = nodes;
  }

  void use(FaultPlayer player) {
    faults = player;
  }

  /** Adds so many watchers of counters, and a reader of the stream in each data center. */
  void listenWith(int watcherCount) {
    watchers = watcherCount;
  }

  void readPartitionsFrom(Path file) {
    partitionsFile = file;
  }

  /**
   * Only the leader's report covers all load machines. A run that fails once its traffic has begun
   * still reports what the leader measured.
   */
  Report execute() {
    List<Probes.Outcome> unjudged = new ArrayList<>();
    String failure = null;
    try {
      takeSteps();
      mergeResults(unjudged);
    } catch (RunFailed e) {
      if (script == null) {
        throw e;
      }
      failure = String.valueOf(e.getMessage());
    }
    Script.Outcome outcome = script == null ? null : script.outcome();
    if (outcome != null && traffic != null) {
      unjudged.addAll(traffic.unjudged());
      try {
        double catchUpS = partitions(outcome).judge(unjudged, rig);
        if (plan.partitions()) {
          outcome.more().put("catch_up_s", Report.round(catchUpS));
        }
      } catch (RunFailed e) {
        failure = String.valueOf(e.getMessage());
      }
    }
    if (outcome != null) {
      addFaultCosts(outcome);
      if (listened != null) {
        outcome.more().setAll(listened);
      }
    }
    Report report =
        new Report(
            rig,
            plan,
            state,
            team.leads() ? Math.max(1, loadMachines.size()) : team.size(),
            startMs,
            outcome);
    loadMachines.forEach(report::addLoadMachine);
    report.worstWindow().ifPresent(rig.progress()::say);
    if (failure != null) {
      rig.progress().say("The run failed: " + failure);
      report.fail(failure);
    }
    return report;
  }

  private List<FaultPlayer.Played> playedFaults() {
    return faults == null ? List.of() : faults.played();
  }

  private Partitions partitions(Script.Outcome outcome) {
    Partitions partitions =
        partitionsFile == null
            ? new Partitions(List.of(), startMs)
            : Partitions.read(partitionsFile, startMs);
    playedFaults().stream()
        .filter(played -> played.fault().harm() == PlannedFault.Harm.PARTITION)
        .forEach(played -> partitions.add(played.began(), played.ended()));
    new FaultCosts(rig.measurements(), startMs).outages(seconds(outcome)).forEach(partitions::add);
    return partitions;
  }

  private static int seconds(Script.Outcome outcome) {
    return outcome.phases().stream().mapToInt(Phase::to).max().orElse(0);
  }

  private void addFaultCosts(Script.Outcome outcome) {
    FaultCosts costs = new FaultCosts(rig.measurements(), startMs);
    ArrayNode spells = costs.spells(seconds(outcome));
    outcome.more().set("spells", spells);
    spells.forEach(spell -> rig.progress().say(FaultCosts.describeSpell(spell)));
    if (faults != null) {
      ArrayNode played = costs.of(faults.played());
      outcome.more().set("faults", played);
      played.forEach(fault -> rig.progress().say(FaultCosts.describeFault(fault)));
    }
  }

  private void takeSteps() {
    if (plan.shape() == Shape.SOCIAL) {
      team.meetAnd(admin::enableViews);
    }
    if (!state.hasHistory()) {
      loadHistory();
    }
    if (!state.rounds().isEmpty() && !state.rounds().getLast().complete()) {
      rig.progress().say("Sending the whole of the interrupted round again");
      Round round = state.rounds().getLast();
      state = state.withoutLastRound();
      Workload before = state.workload();
      Workload whole = state.with(round).workload();
      List<Traffic.Reach> sides =
          sidesOf(whole)
              .mapToObj(side -> new Traffic.Reach(before.sideLength(side), whole.sideLength(side)))
              .toList();
      completeRound(round, new Reaches(new Traffic.Reach(before.length(), whole.length()), sides));
    }
    if (!plan.loadOnly()) {
      team.meetAnd(() ->
          new Mover(admin, rig.progress(), shards -> rig.progress().tick(() -> shards)).reset());
      Workload before = state.workload();
      Listeners listeners =
          watchers >= 0 && team.leads()
              ? new Listeners(rig, before, plan.sample(before).subjects(), watchers)
              : null;
      playRound();
      Threads.sleep(FRESH);
      listened = listeners == null ? null : listeners.finish(state.workload());
      checkAll();
    }
  }

  private void mergeResults(List<Probes.Outcome> unjudged) {
    Results mine =
        new Results(
            team.self(),
            rig.findings().summary(),
            rig.measurements().pack(),
            team.leads() ? List.of() : rig.reasons().all(),
            traffic == null ? List.of() : traffic.unjudged());
    List<Results> all = team.collect(Results.class, mine);
    all.forEach(one -> loadMachines.put(one.member(), one.histograms()));
    for (Results other : all.stream().skip(1).toList()) {
      rig.findings().merge(other.findings());
      rig.measurements().merge(other.histograms());
      other.reasons().forEach(rig.reasons()::add);
      unjudged.addAll(other.unjudged());
    }
  }

  private void loadHistory() {
    Workload workload = state.workload();
    team.meetAnd(this::refuseUnknownRounds);
    rig.progress()
        .say(
            "Loading the history: %,d events of %,d users"
                .formatted(workload.events(), workload.users()));
    long started = System.nanoTime();
    Loader.send(rig, workload, team.shares(), 0, workload.length());
    sidesOf(workload)
        .forEach(side ->
            Loader.sendSide(rig, workload, side, team.shares(), 0, workload.sideLength(side)));
    team.meetAnd(() -> admin.awaitVisible(workload.events()));
    save(state.withLoad((System.nanoTime() - started) / 1e9));
    rig.progress().say("  both data centers show it all, after %.1f s".formatted(state.loadS()));
  }

  /** Live events carry the time of day, so a forgotten round could not be modelled or repeated. */
  private void refuseUnknownRounds() {
    Workload workload = new Workload(state.seed(), state.scale(), List.of());
    String path = new Subject(Subject.Of.POSTS, (int) workload.inHistory(Kind.POST)).path(workload);
    Answer answer =
        rig.newClient(0)
            .insist(Request.get(path, rig.cluster().appToken(), Duration.ofSeconds(10)));
    if (answer.isOk() || answer.status() == 410) {
      throw new RunFailed(
          "this cluster holds live events of this seed that "
              + stateFile
              + " does not know; use another --seed");
    }
  }

  private void playRound() {
    double rate = plan.rates().eventsPerSecond();
    Workload before = state.workload();
    List<Long> mostSideEvents =
        before.sideStreams().stream().map(side -> side.pace().mostEventsIn(OPEN_ROUND_S)).toList();
    Round open =
        team.decide(
            Round.class,
            () ->
                new Round(System.currentTimeMillis() + LEAD_IN.toMillis(), rate, 0, false)
                    .holding((long) (rate * OPEN_ROUND_S), mostSideEvents, false));
    long origin = System.nanoTime() + LEAD_IN.toNanos();
    startMs = open.startMs();
    Workload workload = state.with(open).workload();
    Traffic.Reach mine;
    List<Traffic.Reach> sides;
    try (HeavySenders heavy = new HeavySenders(rig, before, workload, origin);
        var timer = Executors.newSingleThreadScheduledExecutor()) {
      checkpoint(open, 0, heavy);
      try (Traffic live = new Traffic(rig, workload, plan, team, before.length(), origin)) {
        traffic = live;
        var _ =
            timer.scheduleAtFixedRate(
                () -> checkpoint(open, Measurements.second(live.now()), heavy),
                1,
                1,
                TimeUnit.SECONDS);
        team.meetAnd(() -> {
          if (faults != null) {
            faults.floodWith(workload);
          }
          script = new Script(rig, plan, live, heavy, rowNodes, faults);
          script.play();
        });
        sides = heavy.stop();
        mine = live.stop();
      }
    }
    List<Traffic.Reach> all = team.collect(Traffic.Reach.class, mine);
    completeRound(
        open,
        team.decide(
            Reaches.class,
            () -> new Reaches(all.stream().reduce(Traffic.Reach::with).orElseThrow(), sides)));
  }

  /** Records how far the round may get, so that a later run can complete it if this one dies. */
  private void checkpoint(Round open, long second, HeavySenders heavy) {
    if (team.leads()) {
      long ahead = CHECKPOINT_AHEAD_S + (plan.shape() == Shape.APP ? Swell.MOST_AHEAD_S : 0);
      List<Long> sideEvents = heavy.wanted();
      state
          .with(open.holding((long) ((second + ahead) * open.eventsPerSecond()), sideEvents, false))
          .write(stateFile);
      heavy.allow(sideEvents);
    }
  }

  /** Senders stop raggedly, so this sends what is left of all that any of them had begun. */
  private void completeRound(Round open, Reaches reach) {
    Workload before = state.workload();
    List<Long> sideEvents =
        sidesOf(before)
            .mapToObj(side -> reach.sides().get(side).high() - before.sideLength(side))
            .toList();
    RunState complete =
        state.with(open.holding(reach.main().high() - before.length(), sideEvents, true));
    Workload workload = complete.workload();
    Loader.send(rig, workload, team.shares(), reach.main().low(), workload.length());
    sidesOf(workload)
        .forEach(side ->
            Loader.sendSide(
                rig,
                workload,
                side,
                team.shares(),
                reach.sides().get(side).low(),
                workload.sideLength(side)));
    team.meetAnd(() -> admin.awaitVisible(workload.events()));
    save(complete);
  }

  private static IntStream sidesOf(Workload workload) {
    return IntStream.range(0, workload.sideStreams().size());
  }

  private void checkAll() {
    Workload workload = state.workload();
    Sample sample = plan.sample(workload);
    rig.progress()
        .say(
            "Checking %,d feeds and %,d sets of counters against the model, in both data centers"
                .formatted(sample.feeds().size(), sample.subjects().size()));
    if (System.getenv("LABSKIP") == null) FinalCheck.run(rig, workload, sample, team.shares());
    if (plan.shape() == Shape.SOCIAL && team.leads()) {
      ViewCheck.run(rig, workload, sample);
    }
  }

  private void save(RunState newState) {
    state = newState;
    if (team.leads()) {
      state.write(stateFile);
    }
  }
}
