package feedshift.harness;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A local cluster's processes. It goes by their handles, so it never hits a reused process id. */
public final class Processes {
  private final LocalCluster cluster;
  private final Map<String, ProcessHandle> handles = new ConcurrentHashMap<>();

  public Processes(LocalCluster cluster) {
    this.cluster = cluster;
    adopt(ClusterFile.read(cluster.clusterFile()).nodes());
    // A frozen node would not hear the request to stop.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> destroy(List.copyOf(handles.values()))));
  }

  public void kill(List<ClusterFile.Node> nodes) {
    destroy(handles(nodes));
  }

  /** Sends a signal, such as STOP or CONT. */
  public void signal(String name, List<ClusterFile.Node> nodes) {
    try (Signals signals = new Signals()) {
      handles(nodes).forEach(process -> signals.send(name, process));
    }
  }

  /** Stops the nodes for every other slice of this time, as a host that steals half would. */
  void halve(List<ClusterFile.Node> nodes, Duration slice, Duration time) {
    long end = System.nanoTime() + time.toNanos();
    try (Signals signals = new Signals()) {
      while (System.nanoTime() - end < 0) {
        for (String name : List.of("STOP", "CONT")) {
          handles(nodes).forEach(process -> signals.send(name, process));
          Threads.sleep(slice);
        }
      }
    }
  }

  /** Starts them side by side, since one may not be ready without the others. */
  public void start(List<ClusterFile.Node> nodes) {
    try {
      Threads.runAll(
          nodes.stream()
              .<Runnable>map(node -> () -> cluster.run("start", List.of(node.name())))
              .toList());
    } finally {
      adopt(nodes);
    }
  }

  /** Starts each node as a machine's service manager would, and waits for none. */
  void boot(List<ClusterFile.Node> nodes) {
    nodes.forEach(node -> handles.put(node.name(), cluster.boot(node)));
  }

  /** The processes of those nodes that are running. */
  public List<ProcessHandle> handles(List<ClusterFile.Node> nodes) {
    return nodes.stream()
        .map(node -> handles.get(node.name()))
        .filter(handle -> handle != null && handle.isAlive())
        .toList();
  }

  /** Takes note of the processes that a command has just started for these nodes. */
  public void adopt(List<ClusterFile.Node> started) {
    for (ClusterFile.Node node : ClusterFile.read(cluster.clusterFile()).nodes()) {
      if (node.pid() > 0 && started.stream().anyMatch(other -> other.name().equals(node.name()))) {
        ProcessHandle.of(node.pid()).ifPresent(handle -> handles.put(node.name(), handle));
      }
    }
  }

  private static void destroy(List<ProcessHandle> processes) {
    processes.forEach(ProcessHandle::destroyForcibly);
    processes.forEach(handle -> handle.onExit().join());
  }
}
