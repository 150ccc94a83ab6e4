package feedshift.harness.chaos;

import feedshift.harness.ClusterFile;
import feedshift.harness.LocalCluster;
import feedshift.harness.Processes;
import feedshift.harness.RunFailed;
import feedshift.harness.Threads;
import feedshift.harness.history.Reply;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import tools.jackson.databind.json.JsonMapper;

/** The cluster's nodes, and what a fault run does to them. */
final class Nodes {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final LocalCluster cluster;
  private final Recorder recorder;
  private final List<ClusterFile.Node> all;
  private final Processes processes;

  Nodes(LocalCluster cluster, Recorder recorder) {
    this.cluster = cluster;
    this.recorder = recorder;
    all = new CopyOnWriteArrayList<>(ClusterFile.read(cluster.clusterFile()).nodes());
    processes = new Processes(cluster);
  }

  List<ClusterFile.Node> all() {
    return all;
  }

  List<ClusterFile.Node> dead() {
    return all.stream().filter(node -> handles(List.of(node)).isEmpty()).toList();
  }

  Path dataDir(ClusterFile.Node node) {
    Path dir = cluster.dir().resolve(Objects.requireNonNull(node.dataDir())).normalize();
    if (!dir.startsWith(cluster.dir().normalize()) || dir.equals(cluster.dir().normalize())) {
      throw new RunFailed(dir + " is not inside the cluster's folder");
    }
    return dir;
  }

  void kill(List<ClusterFile.Node> nodes) {
    processes.kill(nodes);
  }

  void signal(String name, List<ClusterFile.Node> nodes) {
    processes.signal(name, nodes);
  }

  void start(List<ClusterFile.Node> nodes) {
    processes.start(nodes);
  }

  void addRowNode(String dc) {
    cluster.run("add", List.of("--dc", dc));
    all.add(ClusterFile.read(cluster.clusterFile()).nodes().getLast());
    processes.adopt(List.of(all.getLast()));
  }

  void restartInTurn(List<ClusterFile.Node> nodes) {
    try {
      cluster.run("nodes", "restart", nodes.stream().map(ClusterFile.Node::name).toList());
    } finally {
      processes.adopt(nodes);
    }
  }

  /** The command starts the data center's nodes itself. */
  void refill(String dc) {
    try {
      cluster.run("refill", "--dc=" + dc, List.of());
    } finally {
      processes.adopt(all);
    }
  }

  void startAll() {
    try {
      cluster.up(ChaosRun.UP_OPTIONS);
    } finally {
      processes.adopt(all);
    }
  }

  /** Returns when every node says that it is ready, or as soon as one is dead. */
  void awaitReady() {
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    for (List<String> unready = unready();
        !unready.isEmpty() && dead().isEmpty();
        unready = unready()) {
      if (System.nanoTime() - deadline > 0) {
        throw new RunFailed("not ready after " + PATIENCE.toSeconds() + " s: " + unready);
      }
      Threads.sleep(Duration.ofMillis(200));
    }
  }

  private List<String> unready() {
    List<String> names = new ArrayList<>(all.stream().map(ClusterFile.Node::name).toList());
    for (int dc = 0; dc < 2; dc++) {
      Reply reply = recorder.admin(dc, "/v1/admin/nodes", "");
      if (reply.status() == 200) {
        JsonMapper.shared()
            .readTree(reply.body())
            .path("nodes")
            .valueStream()
            .filter(node -> node.path("ready").asBoolean(false))
            .forEach(node -> names.remove(node.path("name").asString()));
      }
    }
    return names;
  }

  List<ProcessHandle> handles(List<ClusterFile.Node> nodes) {
    return processes.handles(nodes);
  }
}
