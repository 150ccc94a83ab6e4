package feedshift.harness.chaos;

import feedshift.harness.ClusterFile;
import feedshift.harness.LocalCluster;
import feedshift.harness.RunFailed;
import feedshift.harness.Threads;
import feedshift.harness.history.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import tools.jackson.databind.json.JsonMapper;

/** The cluster's processes. It signals through handles, so it never hits a reused process id. */
final class Nodes {
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final LocalCluster cluster;
  private final Recorder recorder;
  private final List<ClusterFile.Node> all;
  private final Map<String, ProcessHandle> processes = new ConcurrentHashMap<>();

  Nodes(LocalCluster cluster, Recorder recorder) {
    this.cluster = cluster;
    this.recorder = recorder;
    all = new CopyOnWriteArrayList<>(ClusterFile.read(cluster.clusterFile()).nodes());
    adopt(all);
    // A frozen node would not hear the request to stop.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> kill(all)));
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
    List<ProcessHandle> handles = handles(nodes);
    handles.forEach(ProcessHandle::destroyForcibly);
    handles.forEach(handle -> handle.onExit().join());
  }

  void signal(String name, List<ClusterFile.Node> nodes) {
    for (ProcessHandle handle : handles(nodes)) {
      try {
        var _ =
            new ProcessBuilder("sh", "-c", "kill -" + name + " " + handle.pid())
                .start()
                .onExit()
                .join();
      } catch (IOException e) {
        throw new RunFailed("cannot send SIG" + name, e);
      }
    }
  }

  /** Starts them side by side, since one may not be ready without the others. */
  void start(List<ClusterFile.Node> nodes) {
    try {
      Threads.runAll(
          nodes.stream()
              .<Runnable>map(node -> () -> cluster.run("start", List.of(node.name())))
              .toList());
    } finally {
      adopt(nodes);
    }
  }

  void addRowNode(String dc) {
    cluster.run("add", List.of("--dc", dc));
    all.add(ClusterFile.read(cluster.clusterFile()).nodes().getLast());
    adopt(List.of(all.getLast()));
  }

  void restartInTurn(List<ClusterFile.Node> nodes) {
    try {
      cluster.run("nodes", "restart", nodes.stream().map(ClusterFile.Node::name).toList());
    } finally {
      adopt(nodes);
    }
  }

  /** The command starts the data center's nodes itself. */
  void refill(String dc) {
    try {
      cluster.run("refill", "--dc=" + dc, List.of());
    } finally {
      adopt(all);
    }
  }

  void startAll() {
    try {
      cluster.up(ChaosRun.UP_OPTIONS);
    } finally {
      adopt(all);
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
    return nodes.stream()
        .map(node -> processes.get(node.name()))
        .filter(handle -> handle != null && handle.isAlive())
        .toList();
  }

  private void adopt(List<ClusterFile.Node> started) {
    for (ClusterFile.Node node : ClusterFile.read(cluster.clusterFile()).nodes()) {
      if (node.pid() > 0 && started.stream().anyMatch(other -> other.name().equals(node.name()))) {
        ProcessHandle.of(node.pid()).ifPresent(handle -> processes.put(node.name(), handle));
      }
    }
  }
}
