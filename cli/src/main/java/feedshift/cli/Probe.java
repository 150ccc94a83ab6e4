package feedshift.cli;

import feedshift.core.ClusterConfig;
import feedshift.core.ClusterConfig.Node;
import feedshift.core.Layout;
import feedshift.core.NodeApi;
import feedshift.host.ToolClient;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Asks nodes whether they are ready, all at once, so that a frozen one delays no other. */
final class Probe implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  enum Health {
    READY,
    WAITING,
    SILENT;

    static Health of(Refused refusal) {
      return refusal.reason() == Refused.Reason.NOT_READY ? WAITING : SILENT;
    }
  }

  private final ClusterConfig config;
  private final ToolClient client;

  Probe(ClusterConfig config) {
    this.config = config;
    client = new ToolClient(new Layout(config));
  }

  /** By node name. */
  Map<String, Health> check(List<Node> nodes) {
    Map<String, Health> health = new ConcurrentSkipListMap<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      nodes.stream()
          .map(node ->
              CompletableFuture.runAsync(() -> health.put(node.name(), check(node)), threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
    return health;
  }

  private Health check(Node node) {
    try {
      boolean ready =
          client.call(config.nodes().indexOf(node), NodeApi.INFO, Method.NONE, TIMEOUT).ready();
      String url = node.url();
      return ready && (url == null || Gateways.isReady(url)) ? Health.READY : Health.WAITING;
    } catch (Refused e) {
      return Health.of(e);
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
