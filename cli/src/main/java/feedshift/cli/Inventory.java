package feedshift.cli;

import feedshift.core.ClusterConfig;
import feedshift.core.ClusterConfig.Node;
import feedshift.core.ClusterFile;
import feedshift.core.Dc;
import feedshift.core.Layout;
import feedshift.core.NodeApi;
import feedshift.core.Role;
import feedshift.host.ToolClient;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** What a cluster's nodes are doing, as they and control tell it. */
final class Inventory implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /**
   * One node.
   *
   * @param pid its process, or 0 if it is silent or still starting
   * @param stale it follows another version of the cluster file
   * @param copies the shards that it should hold, or -1 if its data center gave no status
   * @param live those of them that keep up
   * @param serving those of them that only it can serve
   * @param trouble why it gave no answer, or empty
   */
  record Entry(
      Node node,
      Probe.Health health,
      long pid,
      boolean stale,
      int copies,
      int live,
      int serving,
      String release,
      String trouble) {
    /** A store node that holds nothing may be stopped for good. */
    boolean isNeeded() {
      return copies != 0 || !List.of(Role.LIST, Role.ROW).containsAll(node.roles());
    }

    boolean isSound() {
      return health == Probe.Health.READY && live == copies;
    }
  }

  private final ClusterConfig config;
  private final List<String> tokens;
  private final long digest;
  private final ToolClient client;

  Inventory(Target target) {
    config = target.read();
    // On a node's machine there are no tokens. The nodes can still be asked, but not their copies.
    boolean hasTokens =
        !config.adminToken().isEmpty() || Files.exists(Credentials.file(target.file()));
    tokens = hasTokens ? target.credentials().adminTokens() : List.of();
    digest = ClusterFile.digest(config);
    client = new ToolClient(new Layout(config));
  }

  /** In the file's order. The nodes are asked all at once. */
  List<Entry> take(Dc dc) throws InterruptedException {
    JsonNode shards = shards(dc);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      return config.nodes().stream()
          .filter(node -> node.dc() == dc)
          .map(node -> CompletableFuture.supplyAsync(() -> ask(node, shards), threads))
          .toList()
          .stream()
          .map(CompletableFuture::join)
          .toList();
    }
  }

  /** One node, without its copies. */
  Entry ask(Node node) {
    return ask(node, null);
  }

  void stop(Node node) {
    try {
      client.call(config.nodes().indexOf(node), NodeApi.STOP, Method.NONE, TIMEOUT);
    } catch (Refused e) {
      throw Failure.failed(node.name() + " did not take the order to stop: " + e.getMessage());
    }
  }

  private Entry ask(Node node, @Nullable JsonNode shards) {
    int number = config.nodes().indexOf(node);
    int copies = count(shards, "holders", node, _ -> true);
    int live = count(shards, "live", node, _ -> true);
    int serving =
        node.roles().contains(Role.LIST)
            ? count(
                shards,
                "holders",
                node,
                shard ->
                    shard.path("serving").asString().equals("list") && !hasStandIn(shard, node))
            : 0;
    try {
      NodeApi.Info info = client.call(number, NodeApi.INFO, Method.NONE, TIMEOUT);
      boolean stale =
          client.call(number, NodeApi.FILE_VERSION, Method.NONE, TIMEOUT).digest() != digest;
      return new Entry(
          node,
          info.ready() ? Probe.Health.READY : Probe.Health.WAITING,
          info.pid(),
          stale,
          copies,
          live,
          serving,
          info.release(),
          "");
    } catch (Refused e) {
      return new Entry(
          node,
          Probe.Health.of(e),
          0,
          false,
          copies,
          live,
          serving,
          "?",
          String.valueOf(e.getMessage()));
    }
  }

  /** Whether another list node has a live copy, as it can have of a content shard. */
  private boolean hasStandIn(JsonNode shard, Node node) {
    List<String> live = shard.path("live").valueStream().map(JsonNode::asString).toList();
    return config.nodes().stream()
        .anyMatch(other ->
            !other.equals(node)
                && other.roles().contains(Role.LIST)
                && live.contains(other.name()));
  }

  private static int count(
      @Nullable JsonNode shards, String field, Node node, Predicate<JsonNode> test) {
    return shards == null
        ? -1
        : (int)
            shards
                .valueStream()
                .filter(test)
                .filter(shard ->
                    shard
                        .path(field)
                        .valueStream()
                        .anyMatch(name -> name.asString().equals(node.name())))
                .count();
  }

  /** The previous token is tried too, for gateways that have yet to get a rotation. */
  private @Nullable JsonNode shards(Dc dc) throws InterruptedException {
    for (String token : tokens) {
      JsonNode shards = shards(dc, token);
      if (shards != null) {
        return shards;
      }
    }
    return null;
  }

  private @Nullable JsonNode shards(Dc dc, String token) throws InterruptedException {
    try {
      JsonNode status =
          new Gateways(Gateways.urls(config, dc), token, TIMEOUT, Duration.ZERO)
              .get("/v1/admin/migration", Gateways.Answer::json);
      return status.path("age_ms").asLong(Long.MAX_VALUE) < TIMEOUT.toMillis()
          ? status.get("shards")
          : null;
    } catch (Failure e) {
      return null;
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
