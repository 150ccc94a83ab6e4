package feedshift.harness;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** The admin API of both data centers. */
final class Admin {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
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
    return getBoth("/v1/admin/migration");
  }

  /** The shards of both data centers. */
  List<JsonNode> shards() {
    return statuses().stream().flatMap(status -> status.path("shards").valueStream()).toList();
  }

  /** The nodes of both data centers, by name. */
  Map<String, JsonNode> nodes() {
    Map<String, JsonNode> nodes = new TreeMap<>();
    for (JsonNode side : getBoth("/v1/admin/nodes")) {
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

  /** Posts to {@code /v1/admin/nodes/NAME/VERB} for each node whose roles match. */
  void onNodes(String verb, Predicate<List<String>> roles) {
    List<Runnable> calls = new ArrayList<>();
    for (int dc : List.of(0, 1)) {
      for (ClusterFile.Node node : rig.cluster().nodesIn(dc)) {
        if (roles.test(node.roles())) {
          calls.add(() -> post(dc, "/v1/admin/nodes/" + node.name() + "/" + verb, "{}"));
        }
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

  private List<JsonNode> getBoth(String path) {
    Request request = Request.get(path, rig.cluster().adminToken(), TIMEOUT);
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
    return answer;
  }
}
