package feedshift.cli;

import feedshift.cli.MigrationStatus.Shard;
import feedshift.core.Dc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The move as an operator sees it: some shards, in one data center or both. */
final class Migration {
  private static final String PATH = "/v1/admin/migration";
  private static final Duration POLL = Duration.ofMillis(250);

  private final Map<Dc, Gateways> gateways = new EnumMap<>(Dc.class);
  private final BitSet shards;
  private final boolean json;
  private final List<Failure> failures = new ArrayList<>();

  private interface Step {
    void run(Dc dc, Gateways gateways) throws InterruptedException;
  }

  Migration(Target target, List<Dc> dcs, BitSet shards, boolean json) {
    ClientFile client = target.client();
    String token = target.credentials().adminToken();
    this.shards = shards;
    this.json = json;
    for (Dc dc : dcs) {
      gateways.put(
          dc,
          new Gateways(client.gateways(dc), token, Duration.ofSeconds(6), Duration.ofSeconds(10)));
    }
  }

  /** Records a wish in each data center. */
  void ask(String action, Map<String, Object> options) throws InterruptedException {
    Map<String, Object> request = new TreeMap<>(options);
    request.put("shards", shards.stream().toArray());
    send(action, request);
  }

  /** The same, for a wish that names no shards. */
  void send(String action, Map<String, Object> request) throws InterruptedException {
    byte[] body = JsonMapper.shared().writeValueAsBytes(request);
    inEachDc((dc, dcGateways) ->
        dcGateways.post(
            PATH + "/" + action,
            "application/json",
            body,
            answer -> {
              if (answer.status() != 202) {
                throw answer.refusal();
              }
              JsonNode audit = answer.json().path("audit");
              JsonNode last = audit.path(audit.size() - 1);
              if (last.path("action").asString("").equals(action)
                  && last.path("shards").isEmpty()) {
                System.err.println(dc + ": " + action + " changed no shard");
              }
              return answer;
            }));
  }

  Map<Dc, MigrationStatus> status() throws InterruptedException {
    Map<Dc, MigrationStatus> statuses = new EnumMap<>(Dc.class);
    inEachDc((dc, dcGateways) ->
        statuses.put(
            dc,
            dcGateways.get(
                PATH,
                answer -> {
                  if (answer.status() != 200) {
                    throw answer.refusal();
                  }
                  return MigrationStatus.of(dc, answer.json(), shards);
                })));
    return statuses;
  }

  /** Shows progress until every shard has arrived, failed or been stopped. */
  Map<Dc, MigrationStatus> await(Predicate<Shard> arrived) throws InterruptedException {
    try (ProgressLine progress = new ProgressLine()) {
      while (true) {
        Thread.sleep(POLL);
        Map<Dc, MigrationStatus> statuses = status();
        if (statuses.values().stream()
            .flatMap(status -> status.shards().stream())
            .allMatch(shard -> arrived.test(shard) || shard.isIn("failed") || shard.isStopped())) {
          return statuses;
        }
        progress.show(
            statuses.entrySet().stream()
                .map(dc -> dc.getKey() + ": " + dc.getValue().summary() + dc.getValue().holdUp())
                .collect(Collectors.joining("; ")));
      }
    }
  }

  void print(Map<Dc, MigrationStatus> statuses) {
    if (json) {
      ObjectNode all = JsonMapper.shared().createObjectNode();
      statuses.forEach((dc, status) -> all.set(dc.toString(), status.json()));
      System.out.println(all);
    } else {
      statuses.forEach((dc, status) -> System.out.print(status.table(dc)));
    }
  }

  boolean hasReachableDc() {
    return !gateways.isEmpty();
  }

  /** Fails if any data center dropped out along the way. */
  void throwIfIncomplete() {
    if (!failures.isEmpty()) {
      throw new Failure(
          failures.getFirst().exitCode(),
          failures.stream().map(Failure::getMessage).collect(Collectors.joining("; ")));
    }
  }

  /** One data center's trouble must not keep a command, least of all a rollback, from the other. */
  private void inEachDc(Step step) throws InterruptedException {
    for (Dc dc : List.copyOf(gateways.keySet())) {
      try {
        step.run(dc, Objects.requireNonNull(gateways.get(dc)));
      } catch (Failure e) {
        failures.add(new Failure(e.exitCode(), dc + ": " + e.getMessage()));
        gateways.remove(dc);
      }
    }
  }
}
