package feedshift.harness;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** The admin API of both data centers. */
final class Admin {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** A lost gateway must not hold up a poll for long. */
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);

  private static final int TRIES = 2;
  private static final Duration STALL = Duration.ofMinutes(2);
  private static final long CAUGHT_UP_LAG_MS = 1000;

  private final Rig rig;
  private final List<Client> clients;

  Admin(Rig rig) {
    this.rig = rig;
    clients = List.of(rig.newClient(0), rig.newClient(1));
  }

  /** Each data center's view of the migration. */
  List<JsonNode> statuses() {
    return getBoth("/v1/admin/migration", POLL_TIMEOUT);
  }

  /** The same, without a data center that gives no answer now. */
  List<JsonNode> statusesIfAny() {
    return tryBoth("/v1/admin/migration");
  }

  /** The shards of both data centers. */
  List<JsonNode> shards() {
    return statuses().stream().flatMap(status -> status.path("shards").valueStream()).toList();
  }

  /** The nodes of both data centers, by name. */
  Map<String, JsonNode> nodes() {
    return byName(getBoth("/v1/admin/nodes", TIMEOUT));
  }

  /** The same, without a data center that gives no answer now. */
  Map<String, JsonNode> nodesIfAny() {
    return byName(tryBoth("/v1/admin/nodes"));
  }

  /** A node's metrics, each summed over its labels, or none if it cannot be reached. */
  Map<String, Double> metrics(ClusterFile.Node node) {
    Map<String, Double> metrics = new HashMap<>();
    tryGet(Share.DC_NAMES.indexOf(node.dc()), "/v1/admin/nodes/" + node.name() + "/metrics")
        .stream()
        .flatMap(answer -> new String(answer.body(), StandardCharsets.UTF_8).lines())
        .map(line -> line.replaceFirst("\\{.*}", "").split(" ", -1))
        .filter(
            words -> words.length == 2 && words[0].matches("\\w+") && words[1].matches("-?\\d.*"))
        .forEach(words -> metrics.merge(words[0], Double.valueOf(words[1]), Double::sum));
    return metrics;
  }

  private static Map<String, JsonNode> byName(List<JsonNode> sides) {
    Map<String, JsonNode> nodes = new TreeMap<>();
    for (JsonNode side : sides) {
      side.path("nodes").forEach(node -> nodes.put(node.path("name").asString(), node));
    }
    return nodes;
  }

  void migration(String verb, String body) {
    Threads.runAll(
        IntStream.range(0, 2)
            .<Runnable>mapToObj(dc -> () -> post(dc, "/v1/admin/migration/" + verb, body))
            .toList());
  }

  /** Enables both optional views in both data centers, and waits until they serve. */
  void enableViews() {
    for (String view : List.of("likes", "graph")) {
      IntStream.range(0, 2).forEach(dc -> post(dc, "/v1/admin/views/" + view + "/enable", "{}"));
    }
    for (long movedAt = System.nanoTime(); ; Threads.sleep(Duration.ofMillis(200))) {
      List<JsonNode> waiting =
          getBoth("/v1/admin/views", POLL_TIMEOUT).stream()
              .flatMap(side -> side.path("views").valueStream())
              .filter(view -> !view.path("state").asString().equals("serving"))
              .toList();
      if (waiting.isEmpty()) {
        return;
      } else if (waiting.stream().noneMatch(view -> view.path("blocked").asBoolean())) {
        movedAt = System.nanoTime();
      } else if (System.nanoTime() - movedAt > STALL.toNanos()) {
        throw new RunFailed("the views cannot be built: " + waiting);
      }
      rig.progress().tick(() -> "building the views");
    }
  }

  /** Posts to {@code /v1/admin/nodes/NAME/VERB}. */
  void onNode(String verb, ClusterFile.Node node) {
    post(Share.DC_NAMES.indexOf(node.dc()), "/v1/admin/nodes/" + node.name() + "/" + verb, "{}");
  }

  /** The same for each node whose roles match, unless it is down. */
  void onNodes(String verb, Predicate<List<String>> roles) {
    Map<String, JsonNode> states = nodesIfAny();
    List<Runnable> calls = new ArrayList<>();
    for (ClusterFile.Node node : rig.cluster().nodes()) {
      JsonNode state = states.get(node.name());
      if (roles.test(node.roles()) && (state == null || Usage.isUp(state))) {
        calls.add(() -> onNode(verb, node));
      }
    }
    Threads.runAll(calls);
  }

  /** Waits until both data centers show at least so many events, and have stopped taking more. */
  void awaitVisible(long events) {
    List<Long> before = List.of();
    long movedAt = System.nanoTime();
    while (true) {
      List<JsonNode> statuses = statuses();
      List<Long> visible =
          statuses.stream().map(status -> status.path("visible_events").asLong(0)).toList();
      if (!visible.equals(before)) {
        before = visible;
        movedAt = System.nanoTime();
      } else if (Collections.min(visible) >= events
          && statuses.stream()
              .allMatch(status -> status.path("lag_ms").asLong(0) < CAUGHT_UP_LAG_MS)) {
        return;
      } else if (System.nanoTime() - movedAt > STALL.toNanos()) {
        throw new RunFailed(
            "the data centers show "
                + visible
                + " of "
                + events
                + " saved events, and have stopped catching up");
      }
      rig.progress()
          .tick(() ->
              "east shows %,d events and west %,d, of %,d"
                  .formatted(visible.get(0), visible.get(1), events));
      Threads.sleep(Duration.ofMillis(500));
    }
  }

  private List<JsonNode> tryBoth(String path) {
    return IntStream.range(0, 2)
        .boxed()
        .flatMap(dc -> tryGet(dc, path).stream())
        .map(Answer::json)
        .toList();
  }

  private Optional<Answer> tryGet(int dc, String path) {
    Request request = Request.get(path, rig.cluster().adminToken(), POLL_TIMEOUT);
    for (int i = 0; i < TRIES; i++) {
      Answer answer = clients.get(dc).call(request);
      if (answer.isOk()) {
        return Optional.of(answeredBy(dc, answer));
      }
    }
    return Optional.empty();
  }

  private List<JsonNode> getBoth(String path, Duration timeout) {
    Request request = Request.get(path, rig.cluster().adminToken(), timeout);
    return List.of(call(0, request).json(), call(1, request).json());
  }

  private void post(int dc, String path, String body) {
    byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
    call(dc, new Request(path, rig.cluster().adminToken(), "application/json", bytes, TIMEOUT));
  }

  private Answer call(int dc, Request request) {
    Answer answer = clients.get(dc).insist(request);
    if (!answer.isOk()) {
      throw new RunFailed(Share.DC_NAMES.get(dc) + " refused " + request + "; " + answer);
    }
    return answeredBy(dc, answer);
  }

  private static Answer answeredBy(int dc, Answer answer) {
    String meant = Share.DC_NAMES.get(dc);
    String reached = answer.headers().get("Feedshift-Dc", meant);
    if (!reached.equals(meant)) {
      throw new RunFailed("the " + reached + " answered a call for the " + meant);
    }
    return answer;
  }
}
