package feedshift.harness.chaos;

import feedshift.harness.RunFailed;
import feedshift.harness.Threads;
import feedshift.harness.history.Call;
import feedshift.harness.history.Reply;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Keeps shards moving, pausing, rolling back and finishing, whatever state they are in. */
final class Operator {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final int EPOCHS_PER_REFILL = 10_000;

  /** What may come next. Each is a few commands in a row, with short waits between them. */
  private static final List<List<String>> PLANS =
      List.of(
          List.of("start"),
          List.of("rollback"),
          List.of("start", "rollback"),
          List.of("start", "pause", "resume"),
          List.of("prepare", "verify", "cutover"),
          List.of("start", "finish"),
          List.of("finish", "rollback"),
          List.of("rollback", "start"));

  private final Recorder recorder;
  private final SplittableRandom random;
  private final Consumer<String> log;
  private final Set<String> failures = new TreeSet<>();
  private int commands;

  /** The shards of a second move go together, and each change of store adds two to their epoch. */
  private volatile boolean isSecondMove;

  Operator(Recorder recorder, SplittableRandom random, Consumer<String> log) {
    this.recorder = recorder;
    this.random = random;
    this.log = log;
  }

  void run(BooleanSupplier going) {
    while (going.getAsBoolean()) {
      Threads.sleep(Duration.ofMillis(random.nextInt(300, 3000)));
      List<Integer> dcs = random.nextBoolean() ? List.of(0, 1) : List.of(random.nextInt(2));
      SplittableRandom picks = random.split();
      List<Integer> some =
          shards(dcs.getFirst()).stream()
              .map(shard -> shard.path("shard").asInt())
              .filter(_ -> picks.nextBoolean())
              .toList();
      List<Integer> chosen = random.nextBoolean() && !isSecondMove ? some : List.of();
      carryOut(PLANS.get(random.nextInt(PLANS.size())), dcs, chosen);
    }
  }

  private synchronized void carryOut(List<String> plan, List<Integer> dcs, List<Integer> shards) {
    for (String verb : plan) {
      dcs.forEach(dc -> command(dc, verb, shards));
      Threads.sleep(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 100 : 2000)));
    }
  }

  /**
   * Begins a move afresh between two plans, and returns as soon as a shard reaches a state, or has
   * passed it unseen.
   */
  synchronized void moveUntil(int dc, String state) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!command(dc, "rollback", List.of())
        || !isAnyIn(dc, Set.of("idle"))
        || isAnyIn(dc, Set.of("rolling_back"))) {
      waitOrFail(deadline, "a rollback did not complete");
    }
    while (!command(dc, "start", List.of())) {
      waitOrFail(deadline, "start is refused");
    }
    while (!isAnyIn(dc, Set.copyOf(List.of(state, "moved")))) {
      waitOrFail(deadline, "no shard became " + state);
    }
  }

  /** Keeps other plans waiting until some shard has moved, and starts any that they have stopped. */
  synchronized void awaitCutover(int dc) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!isAnyIn(dc, Set.of("moved", "finished"))) {
      Stream.of("resume", "start", "cutover").forEach(verb -> command(dc, verb, List.of()));
      waitOrFail(deadline, "no shard moved beside a frozen row node");
      Threads.sleep(Duration.ofSeconds(1));
    }
  }

  private boolean isAnyIn(int dc, Set<String> states) {
    return shards(dc).stream().anyMatch(shard -> states.contains(shard.path("state").asString()));
  }

  /** Gives a command for all shards until all are in one of the given states. */
  void bringAll(String verb, Set<String> states) {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    for (int dc = 0; dc < 2; dc++) {
      while (!command(dc, "resume", List.of())
          || !command(dc, verb, List.of())
          // A plan that was cut short may have left a hold, which a start does not lift.
          || (verb.equals("start") && !command(dc, "cutover", List.of()))) {
        waitOrFail(deadline, verb + " is refused");
      }
    }
    for (int dc = 0; dc < 2; dc++) {
      for (List<JsonNode> shards = shards(dc);
          shards.isEmpty()
              || !shards.stream()
                  .allMatch(shard -> states.contains(shard.path("state").asString()));
          shards = shards(dc)) {
        waitOrFail(
            deadline, verb + " did not complete in " + Call.DATA_CENTERS.get(dc) + ": " + shards);
      }
    }
  }

  int commands() {
    return commands;
  }

  /** The shards that were ever seen in the state {@code failed}. */
  Set<String> failures() {
    return failures;
  }

  /** How often each shard changed its store, added up over both data centers, since any refill. */
  long switches() {
    return Stream.of(0, 1)
        .flatMap(dc -> shards(dc).stream())
        .mapToLong(
            shard -> shard.path("epoch").asLong() % EPOCHS_PER_REFILL / (isSecondMove ? 2 : 1) - 1)
        .sum();
  }

  private static void waitOrFail(long deadline, String failure) {
    if (System.nanoTime() - deadline > 0) {
      throw new RunFailed(failure);
    }
    Threads.sleep(Duration.ofMillis(250));
  }

  /** No shards means all. {@code prepare} is a start that stops before the cutover. */
  private boolean command(int dc, String verb, List<Integer> shards) {
    ObjectNode body = JsonMapper.shared().createObjectNode();
    if (!shards.isEmpty()) {
      body.putPOJO("shards", shards);
    }
    boolean prepare = verb.equals("prepare");
    if (prepare) {
      body.put("cutover", false);
    }
    int status =
        recorder
            .admin(dc, Call.STATUS_PATH + "/" + (prepare ? "start" : verb), body.toString())
            .status();
    log.accept(Call.DATA_CENTERS.get(dc) + " " + verb + " " + body + ": " + status);
    commands += status == 202 ? 1 : 0;
    return status == 202;
  }

  /** Empty if the data center does not answer. */
  private List<JsonNode> shards(int dc) {
    Reply reply = recorder.admin(dc, Call.STATUS_PATH, "");
    JsonNode status = JsonMapper.shared().readTree(reply.status() == 200 ? reply.body() : "{}");
    if (status.has("reshard")) {
      isSecondMove = true;
    }
    List<JsonNode> shards = status.path("shards").valueStream().toList();
    for (JsonNode shard : shards) {
      if (shard.path("state").asString().equals("failed")) {
        failures.add(
            Call.DATA_CENTERS.get(dc)
                + " shard "
                + shard.path("shard")
                + " failed: "
                + shard.path("detail"));
      }
    }
    return shards;
  }
}
