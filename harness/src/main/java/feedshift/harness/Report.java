package feedshift.harness;

import feedshift.harness.Measurements.Metric;
import feedshift.harness.Measurements.Spread;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Turns a run's histograms and counts into its figures. */
final class Report {
  private static final int WINDOW_S = 10;

  /** One data center's seconds from {@code from} to just before {@code to}. */
  record Window(int dc, int from, int to, double p99Ms) {}

  private final Measurements measurements;
  private final Reasons reasons;
  private final List<Phase> phases;
  private final long startMs;
  private final ObjectNode json = Json.MAPPER.createObjectNode();

  Report(
      Rig rig,
      Plan plan,
      RunState state,
      int loadMachines,
      long startMs,
      Script.@Nullable Outcome outcome) {
    this.startMs = startMs;
    measurements = rig.measurements();
    reasons = rig.reasons();
    phases = outcome == null ? List.of() : outcome.phases();
    if (outcome != null && phases.size() > 1) {
      addFigures(outcome);
      addGateways(rig.cluster(), 0);
      addGateways(rig.cluster(), 1);
    }
    json.put("wrong", rig.findings().wrong());
    for (Findings.Count count : Findings.Count.values()) {
      json.put(count.name().toLowerCase(Locale.ROOT), rig.findings().get(count));
    }
    json.put("failed_calls", rig.findings().failedCalls());
    json.put("machines", rig.cluster().machines());
    json.put("cores", rig.cluster().cores());
    json.put("load_machines", loadMachines);
    json.put("load_s", round(state.loadS()));
    json.put("history_events", 2 * plan.scale().historyEvents());
    json.put("fraction", plan.scale().fraction());
    json.put("round", state.rounds().size());
    json.putPOJO("wrong_by_rule", rig.findings().summary().wrong());
    json.putPOJO("plan", plan);
    if (outcome != null) {
      json.put("start_unix_ms", startMs).setAll(outcome.more());
    }
    phases.forEach(this::addPhase);
    json.at("/growth/points").forEach(this::addLatencies);
  }

  /** Adds one load machine's own figures, which tell a starved one from a slow cluster. */
  void addLoadMachine(Team.Member member, List<Measurements.Packed> histograms) {
    if (phases.size() > 1) {
      Measurements own = new Measurements();
      own.merge(histograms);
      int from = phases.get(1).from();
      int to = phases.getLast().to();
      long passed = own.spread(Metric.PASSED_STINT, Measurements.BOTH, from, to).count();
      long kept = own.spread(Metric.KEPT_STINT, Measurements.BOTH, from, to).count();
      json.withArrayProperty("per_load_machine")
          .addObject()
          .put("part", member.part())
          .putPOJO("dcs", member.dcs().stream().map(Share.DC_NAMES::get).toList())
          .put("passed_on", round((double) passed / Math.max(1, passed + kept)))
          .put("page_p99_ms", own.spread(Metric.PAGE, Measurements.BOTH, from, to).ms(99))
          .put("page_p99_worst_ms", worstWindow(own, from, to).p99Ms())
          .put(
              "schedule_lag_p99_ms",
              own.spread(Metric.SCHEDULE_LAG, Measurements.BOTH, from, to).ms(99));
    }
  }

  /** Notes why the run could not end. Its figures then cover only what went before. */
  void fail(String reason) {
    json.put("failed", reason);
  }

  /** Where the slowest pages' time went, in words. */
  Optional<String> worstWindow() {
    return json.optional("worst_window").map(window -> Reasons.sentence((ObjectNode) window));
  }

  int exitCode() {
    return json.has("failed") ? 2 : figure("wrong") == 0 ? 0 : 1;
  }

  static double round(double value) {
    return Math.round(value * 1000) / 1000.0;
  }

  double figure(String name) {
    return json.path(name).asDouble(Double.NaN);
  }

  String line() {
    return Json.MAPPER.writeValueAsString(json);
  }

  /** Writes result.json, and for a measured run seconds.csv and latency.svg. */
  void writeTo(Path folder) {
    try {
      Files.createDirectories(folder);
      Files.writeString(
          folder.resolve("result.json"),
          Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(json) + "\n");
      if (!phases.isEmpty()) {
        Timeline timeline = new Timeline(measurements, phases, startMs);
        Files.writeString(folder.resolve("seconds.csv"), timeline.csv());
        Files.writeString(folder.resolve("latency.svg"), timeline.svg());
      }
    } catch (IOException e) {
      throw new RunFailed("cannot write to " + folder, e);
    }
  }

  private void addFigures(Script.Outcome outcome) {
    int from = phases.get(1).from();
    int to = phases.getLast().to();
    json.put("entries", outcome.entries());
    addTraffic(json, from, to);
    double ackBefore = ackP99(Phase.BASELINE);
    json.put("ack_p99_ms", ackP99(Phase.MOVE));
    json.put("ack_p99_baseline_ms", ackBefore);
    json.put("ack_p99_ratio", ratio(ackP99(Phase.MOVE), ackBefore));
    addAcksUntilWhole(ackBefore);
    json.put("move_s", secondsOrNull(outcome.moveS()));
    json.put("whole_s", secondsOrNull(outcome.wholeS()));
    json.put("rollback_s", secondsOrNull(outcome.rollbackS()));
    json.put("second_move_s", secondsOrNull(outcome.secondMoveS()));
    json.put(
        "cutover_delay_max_ms",
        phases.stream().skip(1).mapToDouble(this::cutoverDelay).max().orElse(0));
    measurements.keys(Metric.SHARD_PAGE).stream()
        .max(Comparator.comparingDouble(this::shardP99))
        .ifPresent(worst ->
            json.putObject("worst_shard")
                .put("dc", Share.DC_NAMES.get(worst.dc()))
                .put("shard", worst.index())
                .put("page_p99_ms", shardP99(worst)));
  }

  private void addAcksUntilWhole(double ackBefore) {
    int from = phase(Phase.MOVE).map(Phase::from).orElse(0);
    int to = phase(Phase.TRAILING).or(() -> phase(Phase.MOVE)).map(Phase::to).orElse(0);
    double whole = measurements.spread(Metric.ACK, Measurements.BOTH, from, to).ms(99);
    int window = Math.min(WINDOW_S, to - from);
    double worst = 0;
    for (int start = from; start + window <= to; start++) {
      Spread acks = measurements.spread(Metric.ACK, Measurements.BOTH, start, start + window);
      worst = Math.max(worst, acks.ms(99));
    }
    json.put("ack_p99_whole_ms", whole).put("ack_p99_whole_ratio", ratio(whole, ackBefore));
    json.put("ack_p99_worst_ms", worst).put("ack_p99_worst_ratio", ratio(worst, ackBefore));
  }

  private static double ratio(double value, double baseline) {
    return baseline == 0 ? 0 : round(value / baseline);
  }

  private void addGateways(ClusterFile cluster, int dc) {
    List<ClusterFile.Node> gateways =
        cluster.nodesIn(dc).stream().filter(node -> node.url() != null).toList();
    for (Metric metric : List.of(Metric.GATEWAY_READ, Metric.GATEWAY_WRITE)) {
      String kind = metric == Metric.GATEWAY_READ ? "read" : "write";
      double all = Math.max(1, measurements.spread(metric, dc, 0, gateways.size()).count());
      for (int number = 0; number < gateways.size(); number++) {
        Spread own = measurements.spread(metric, dc, number, number + 1);
        json.withObjectProperty("per_gateway")
            .withObjectProperty(gateways.get(number).name())
            .put(kind + "_share", round(own.count() / all))
            .put(kind + "_p99_ms", own.ms(99));
      }
    }
  }

  private static @Nullable Double secondsOrNull(double seconds) {
    return Double.isNaN(seconds) ? null : round(seconds);
  }

  private void addLatencies(JsonNode point) {
    JsonNode phase = json.path("phases").path(point.path("phase").asString());
    for (String figure :
        List.of("page_p99_worst_ms", "page_p99_ms", "events_per_s", "visible_max_ms")) {
      ((ObjectNode) point).set(figure, phase.path(figure));
    }
  }

  private void addPhase(Phase phase) {
    ObjectNode figures = json.withObjectProperty("phases").putObject(phase.name());
    figures.put("measured", !phase.name().equals(Phase.WARM_UP));
    figures.put("from_s", phase.from()).put("seconds", phase.to() - phase.from());
    addTraffic(figures, phase.from(), phase.to());
    figures.put("ack_p99_ms", ackP99(phase.name()));
    for (int dc = 0; dc < 2; dc++) {
      double p99 = measurements.spread(Metric.ACK, dc, phase.from(), phase.to()).ms(99);
      figures
          .withArrayProperty("slowest_writes")
          .add(reasons.describeWrites(new Window(dc, phase.from(), phase.to(), p99)));
    }
    figures.put(
        "failed_calls",
        during(phase, Metric.PAGE).failed()
            + during(phase, Metric.COUNTER_READ).failed()
            + during(phase, Metric.FAILED_WRITE).count());
    figures.put("cutover_delay_max_ms", cutoverDelay(phase));
    figures.set("roles", phase.usage());
  }

  private void addTraffic(ObjectNode to, int from, int end) {
    Function<Metric, Spread> all =
        metric -> measurements.spread(metric, Measurements.BOTH, from, end);
    Spread pages = all.apply(Metric.PAGE);
    Spread counters = all.apply(Metric.COUNTER_READ);
    Spread lag = all.apply(Metric.SCHEDULE_LAG);
    Spread away = all.apply(Metric.VISIBLE_AWAY);
    double seconds = end - from;
    to.put("events_per_s", round(all.apply(Metric.EVENT).count() / seconds));
    to.put("pages_per_s", round((pages.count() - pages.failed()) / seconds));
    to.put("counter_reads_per_s", round((counters.count() - counters.failed()) / seconds));
    Window worst = worstWindow(measurements, from, end);
    to.put("page_p99_worst_ms", worst.p99Ms()).set("worst_window", reasons.describe(worst));
    to.put("page_p50_ms", pages.ms(50))
        .put("page_p99_ms", pages.ms(99))
        .put("page_p999_ms", pages.ms(99.9));
    Spread longPages = all.apply(Metric.LONG_PAGE);
    if (longPages.count() > 0) {
      to.put("page_of_200_p99_ms", longPages.ms(99));
    }
    Spread gathered = all.apply(Metric.GATHERED_PAGE);
    long served = pages.count() - pages.failed();
    to.put("hot_page_share", served == 0 ? 0 : round(1 - (double) gathered.count() / served));
    to.put("gathered_page_p50_ms", gathered.ms(50)).put("gathered_page_p99_ms", gathered.ms(99));
    Spread refreshes = all.apply(Metric.REFRESH);
    to.put("refresh_p50_ms", refreshes.ms(50)).put("refresh_p99_ms", refreshes.ms(99));
    to.put("counter_p99_ms", counters.ms(99));
    to.put("ack_p50_ms", all.apply(Metric.ACK).ms(50));
    to.put("visible_max_ms", Math.max(away.ms(100), all.apply(Metric.VISIBLE_AT_HOME).ms(100)));
    to.put("visible_away_p99_ms", away.ms(99));
    to.put("schedule_lag_p99_ms", lag.ms(99)).put("schedule_lag_max_ms", lag.ms(100));
  }

  static Window worstWindow(Measurements measurements, int from, int to) {
    Window east = worstWindow(measurements, 0, from, to);
    Window west = worstWindow(measurements, 1, from, to);
    return west.p99Ms() > east.p99Ms() ? west : east;
  }

  /** Slides a window of 10 s, or of the whole stretch if that is shorter, over a data center. */
  static Window worstWindow(Measurements measurements, int dc, int from, int to) {
    int window = Math.min(WINDOW_S, to - from);
    Window worst = new Window(dc, from, from + window, 0);
    for (int start = from; start + window <= to; start++) {
      double p99 = measurements.spread(Metric.PAGE, dc, start, start + window).ms(99);
      if (p99 > worst.p99Ms()) {
        worst = new Window(dc, start, start + window, p99);
      }
    }
    return worst;
  }

  private double cutoverDelay(Phase phase) {
    return round(
        Math.max(
            0, during(phase, Metric.AROUND_CUTOVER).ms(100) - during(phase, Metric.PAGE).ms(50)));
  }

  private double shardP99(Measurements.Key key) {
    return measurements.spread(key.metric(), key.dc(), key.index(), key.index() + 1).ms(99);
  }

  private double ackP99(String name) {
    return phase(name).map(phase -> during(phase, Metric.ACK).ms(99)).orElse(0.0);
  }

  private Spread during(Phase phase, Metric metric) {
    return measurements.spread(metric, Measurements.BOTH, phase.from(), phase.to());
  }

  private Optional<Phase> phase(String name) {
    return phases.stream().filter(phase -> phase.name().equals(name)).findFirst();
  }
}
