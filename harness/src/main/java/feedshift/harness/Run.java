package feedshift.harness;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One load machine's whole run: the history, a round of live traffic, and the final check. */
final class Run {
  private static final Duration LEAD_IN = Duration.ofSeconds(2);
  private static final Duration FRESH = Duration.ofSeconds(3);
  private static final long OPEN_ROUND_S = Duration.ofHours(6).toSeconds();

  /** The state file allows for this much traffic beyond the moment when it is written. */
  private static final long CHECKPOINT_AHEAD_S = 10;

  private record Results(Findings.Summary findings, List<Measurements.Packed> histograms) {}

  private final Rig rig;
  private final Team team;
  private final Plan plan;
  private final Path stateFile;
  private final Admin admin;
  private RunState state;
  private Script.@Nullable Outcome outcome;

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

  /** Only the leader's report covers all load machines. */
  Report execute() {
    if (!state.hasHistory()) {
      loadHistory();
    }
    if (!state.rounds().isEmpty() && !state.rounds().getLast().complete()) {
      rig.progress().say("Sending the whole of the interrupted round again");
      Round round = state.rounds().getLast();
      state = state.withoutLastRound();
      long first = state.workload().length();
      completeRound(round, first, new Traffic.Reach(first, first + round.events()));
    }
    if (!plan.loadOnly()) {
      team.meetAnd(() ->
          new Mover(admin, rig.progress(), shards -> rig.progress().tick(() -> shards)).reset());
      playRound();
      checkAll();
    }
    Results mine =
        new Results(rig.findings().summary(), team.leads() ? List.of() : rig.measurements().pack());
    for (Results other : team.collect(Results.class, mine).stream().skip(1).toList()) {
      rig.findings().merge(other.findings());
      rig.measurements().merge(other.histograms());
    }
    return new Report(rig, plan, state, team.size(), outcome);
  }

  private void loadHistory() {
    Workload workload = state.workload();
    team.meetAnd(this::refuseUnknownRounds);
    rig.progress()
        .say(
            "Loading the history: %,d events of %,d users"
                .formatted(2 * workload.length(), plan.scale().users()));
    long started = System.nanoTime();
    Loader.send(rig, workload, team.shares(), 0, workload.length());
    team.meetAnd(() -> admin.awaitVisible(2 * workload.length()));
    save(state.withLoad((System.nanoTime() - started) / 1e9));
    rig.progress().say("  both data centers show it all, after %.1f s".formatted(state.loadS()));
  }

  /** Live events carry the time of day, so a forgotten round could not be modelled or repeated. */
  private void refuseUnknownRounds() {
    Workload workload = state.workload();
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
    Round open =
        team.decide(
            Round.class,
            () ->
                new Round(System.currentTimeMillis() + LEAD_IN.toMillis(), rate, 0, false)
                    .holding((long) (rate * OPEN_ROUND_S), false));
    long origin = System.nanoTime() + LEAD_IN.toNanos();
    long first = state.workload().length();
    checkpoint(open, 0);
    Traffic.Reach mine;
    try (var timer = Executors.newSingleThreadScheduledExecutor();
        Traffic traffic =
            new Traffic(rig, state.with(open).workload(), plan, team.shares(), first, origin)) {
      var _ =
          timer.scheduleAtFixedRate(
              () -> checkpoint(open, Measurements.second(traffic.now())), 1, 1, TimeUnit.SECONDS);
      team.meetAnd(() -> outcome = new Script(rig, plan, traffic).play());
      mine = traffic.stop();
    }
    List<Traffic.Reach> all = team.collect(Traffic.Reach.class, mine);
    completeRound(
        open,
        first,
        team.decide(
            Traffic.Reach.class, () -> all.stream().reduce(Traffic.Reach::with).orElseThrow()));
  }

  /** Records how far the round may get, so that a later run can complete it if this one dies. */
  private void checkpoint(Round open, long second) {
    if (team.leads()) {
      state
          .with(
              open.holding((long) ((second + CHECKPOINT_AHEAD_S) * open.eventsPerSecond()), false))
          .write(stateFile);
    }
  }

  /** Senders stop raggedly, so this sends what is left of the last cycle that any had begun. */
  private void completeRound(Round open, long first, Traffic.Reach reach) {
    RunState complete = state.with(open.holding(reach.high() - first, true));
    Workload workload = complete.workload();
    Loader.send(rig, workload, team.shares(), reach.low(), workload.length());
    team.meetAnd(() -> admin.awaitVisible(2 * workload.length()));
    save(complete);
  }

  private void checkAll() {
    Threads.sleep(FRESH);
    Workload workload = state.workload();
    Sample sample = plan.sample(workload);
    rig.progress()
        .say(
            "Checking %,d feeds and %,d sets of counters against the model, in both data centers"
                .formatted(sample.feeds().size(), sample.subjects().size()));
    FinalCheck.run(rig, workload, sample, team.shares());
  }

  private void save(RunState newState) {
    state = newState;
    if (team.leads()) {
      state.write(stateFile);
    }
  }
}
