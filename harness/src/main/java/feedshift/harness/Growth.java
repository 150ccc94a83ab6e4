package feedshift.harness;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The last phases of the growth shape. An import takes the row nodes' data to one multiple of their
 * memory after another, and pauses at each while the live traffic is measured. Then a row node
 * restarts.
 */
final class Growth {
  private static final List<Integer> MULTIPLES = List.of(1, 2, 4, 7, 10);
  private static final int LONGEST_PAUSE_S = 30;
  private static final Duration POLL = Duration.ofSeconds(1);

  /** Merges shrink the files for a while, so their size does not rise steadily. */
  private static final Duration STALL = Duration.ofMinutes(3);

  private static final Duration OUTAGE = Duration.ofSeconds(30);
  private static final long CAUGHT_UP_LAG_MS = 500;
  private static final long MOST_LAG_MS = 10_000;
  private static final Duration RESTART_PATIENCE = Duration.ofMinutes(10);
  private static final String STARTED = "feedshift_node_start_time_seconds";

  private final Rig rig;
  private final Plan plan;
  private final Script script;
  private final HeavySenders senders;
  private final RowNodes rowNodes;
  private final Admin admin;
  private final ObjectNode figures = Json.MAPPER.createObjectNode();
  private final ArrayNode points;
  private long mostLagMs;

  Growth(Rig rig, Plan plan, Script script, HeavySenders senders, RowNodes rowNodes) {
    this.rig = rig;
    this.plan = plan;
    this.script = script;
    this.senders = senders;
    this.rowNodes = rowNodes;
    admin = new Admin(rig);
    figures.put("row_memory_mb", plan.rowMemoryMb()).put("held_by_bench", rowNodes.areHeld());
    points = figures.putArray("points");
  }

  /** Each point names the phase that it ends, whose latencies the report adds to it. */
  ObjectNode figures() {
    return figures;
  }

  void play() {
    sampleLag();
    addPoint(Phase.AFTER);
    int[] multiples =
        IntStream.concat(
                MULTIPLES.stream().mapToInt(times -> times).filter(times -> times < plan.growTo()),
                IntStream.of(plan.growTo()))
            .toArray();
    for (int times : multiples) {
      if (timesMemory(admin.nodesIfAny()) < times) {
        script.phase(
            "grow_to_" + times + "x",
            "Importing until the row nodes hold " + times + " times their memory",
            () -> growTo(times));
        String name = "at_" + times + "x";
        script.phase(name, "Measuring at that size", this::pause);
        addPoint(name);
      }
    }
    script.phase("restart", "Restarting a row node", this::restart);
    script.phase("restarted", "Measuring after the restart", this::pause);
    addPoint("restarted");
  }

  /**
   * A cluster whose row nodes are dead or stuck may take events without limit, and never show the
   * size that would end the import. So the import runs only while all of them keep up.
   */
  private void growTo(int times) {
    double most = 0;
    long grewAt = System.nanoTime();
    long allUpAt = grewAt;
    while (true) {
      Map<String, JsonNode> nodes = admin.nodesIfAny();
      List<String> down = rowNodesDown(nodes);
      double now = timesMemory(nodes);
      if (down.isEmpty() && now >= times) {
        drain();
        return;
      }
      allUpAt = down.isEmpty() ? System.nanoTime() : allUpAt;
      grewAt = now > most ? System.nanoTime() : grewAt;
      most = Math.max(most, now);
      senders.demand(sampleLag() < MOST_LAG_MS && down.isEmpty());
      figures.put("reached_times_memory", Report.round(most));
      figures.put("imported_events", senders.savedEvents());
      if (isPast(allUpAt, OUTAGE) || isPast(grewAt, STALL)) {
        throw new RunFailed(
            "the data stopped growing at %.2f times the row nodes' memory%s"
                .formatted(most, down.isEmpty() ? "" : ", with " + down + " down"));
      }
      rowNodes.checkDiskSpace();
      script.watch(
          "%.2f times the memory, %,d events imported; ".formatted(now, senders.savedEvents()));
      Threads.sleep(POLL);
    }
  }

  /** Lets the import's last requests through, so that the pause measures only the size. */
  private void drain() {
    senders.demand(false);
    long began = System.nanoTime();
    while (!(senders.isIdle() && sampleLag() < CAUGHT_UP_LAG_MS) && !isPast(began, OUTAGE)) {
      script.watch("");
      Threads.sleep(POLL.dividedBy(4));
    }
  }

  private List<String> rowNodesDown(Map<String, JsonNode> nodes) {
    return rig.cluster().withRole("row").stream()
        .map(ClusterFile.Node::name)
        .filter(name -> !nodes.containsKey(name) || !Usage.isUp(nodes.get(name)))
        .toList();
  }

  private void pause() {
    for (int i = 0; i < Math.min(plan.afterS(), LONGEST_PAUSE_S); i++) {
      sampleLag();
      script.watch("");
      Threads.sleep(POLL);
    }
  }

  private void restart() {
    List<ClusterFile.Node> rows = rig.cluster().withRole("row");
    ClusterFile.Node node = rows.get(Math.floorMod(plan.seed(), rows.size()));
    Double startedBefore = admin.metrics(node).get(STARTED);
    long began = System.nanoTime();
    script.expectToStop(node.name());
    rowNodes.restart(node, admin);
    for (Map<String, Double> metrics = Map.of();
        metrics.getOrDefault("feedshift_node_ready", 0.0) != 1
            || Objects.equals(metrics.get(STARTED), startedBefore);
        metrics = admin.metrics(node)) {
      if (isPast(began, RESTART_PATIENCE)) {
        throw new RunFailed(node.name() + " is not ready again, ten minutes after it was stopped");
      }
      sampleLag();
      script.watch("waiting for " + node.name() + "; ");
      Threads.sleep(POLL.dividedBy(4));
    }
    figures.put("restarted_node", node.name());
    figures.put("restart_s", Report.round((System.nanoTime() - began) / 1e9));
  }

  private long sampleLag() {
    long lagMs =
        admin.statusesIfAny().stream()
            .mapToLong(status -> status.path("lag_ms").asLong(0))
            .max()
            .orElse(0);
    mostLagMs = Math.max(mostLagMs, lagMs);
    return lagMs;
  }

  private void addPoint(String phase) {
    Map<String, JsonNode> nodes = admin.nodesIfAny();
    double times = Report.round(timesMemory(nodes));
    figures.put("reached_times_memory", times).put("imported_events", senders.savedEvents());
    ObjectNode point = points.addObject().put("phase", phase).put("times_memory", times);
    point.put("imported_events", senders.savedEvents()).put("lag_max_ms", mostLagMs);
    mostLagMs = 0;
    for (ClusterFile.Node node : rig.cluster().nodes()) {
      JsonNode state = nodes.get(node.name());
      boolean stores = node.roles().contains("log") || node.roles().contains("row");
      if (stores && state != null && Usage.isUp(state)) {
        Map<String, Double> metrics = admin.metrics(node);
        point
            .withObjectProperty("nodes")
            .putObject(node.name())
            .put("disk_mb", mb(state.path("disk_bytes").asDouble(0)))
            .put("heap_mb", mb(metrics.get("feedshift_node_heap_live_bytes")))
            .put("anonymous_mb", mb(rowNodes.anonymousBytes(node, metrics)))
            .put("resident_mb", mb(state.path("resident_bytes").asDouble(0)));
      }
    }
    rig.progress().say("  " + point);
  }

  /** The mean over the row nodes that are up. */
  private double timesMemory(Map<String, JsonNode> nodes) {
    return rig.cluster().withRole("row").stream()
            .map(node -> nodes.get(node.name()))
            .filter(node -> node != null && Usage.isUp(node))
            .mapToDouble(node -> node.path("disk_bytes").asDouble(0))
            .average()
            .orElse(0)
        / ((long) plan.rowMemoryMb() << 20);
  }

  private static @Nullable Long mb(@Nullable Double bytes) {
    return bytes == null ? null : Math.round(bytes / 1e6);
  }

  private static boolean isPast(long since, Duration time) {
    return System.nanoTime() - since > time.toNanos();
  }
}
