package feedshift.harness;

import java.io.IOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A local cluster's processes. It goes by their handles, so it never hits a reused process id. */
public final class Processes {
  private final LocalCluster cluster;
  private final Map<String, ProcessHandle> handles = new ConcurrentHashMap<>();

  private interface Signals {
    void sendThrough(Writer shell) throws IOException;
  }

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
    send(shell -> write(shell, name, nodes));
  }

  /** Stops the nodes for every other slice of this time, as a host that steals half would. */
  void halve(List<ClusterFile.Node> nodes, Duration slice, Duration time) {
    long end = System.nanoTime() + time.toNanos();
    send(shell -> {
      while (System.nanoTime() - end < 0) {
        for (String name : List.of("STOP", "CONT")) {
          write(shell, name, nodes);
          Threads.sleep(slice);
        }
      }
    });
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

  private void write(Writer shell, String signal, List<ClusterFile.Node> nodes) throws IOException {
    for (ProcessHandle handle : handles(nodes)) {
      shell.write("kill -" + signal + " " + handle.pid() + "\n");
    }
    shell.flush();
  }

  /** Java can only end a process, so a shell sends the other signals. */
  private static void send(Signals signals) {
    try {
      Process shell =
          new ProcessBuilder("sh").redirectError(ProcessBuilder.Redirect.DISCARD).start();
      try (Writer commands = shell.outputWriter(StandardCharsets.US_ASCII)) {
        signals.sendThrough(commands);
      }
      var _ = shell.onExit().join();
    } catch (IOException e) {
      throw new RunFailed("cannot send a signal", e);
    }
  }
}
