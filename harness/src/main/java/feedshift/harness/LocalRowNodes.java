package feedshift.harness;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A local cluster's row nodes, each restarted inside a memory cgroup until this is closed. */
final class LocalRowNodes implements RowNodes {
  private static final long LEAST_FREE_BYTES = 4L << 30;
  private static final Duration STOP_PATIENCE = Duration.ofMinutes(1);

  private final Rig rig;
  private final String launcher;
  private final Path clusterFile;
  private final Map<String, MemoryGroup> groups = new HashMap<>();

  LocalRowNodes(Rig rig, String launcher, Path clusterFile) {
    this.rig = rig;
    this.launcher = launcher;
    this.clusterFile = clusterFile.toAbsolutePath();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Restarts every row node under the limit, so that it sizes itself as on a small machine. */
  void hold(int memoryMb, int heapMb) {
    rig.progress()
        .say("Restarting the row nodes with %d MiB, %d of it heap".formatted(memoryMb, heapMb));
    List<ClusterFile.Node> rows = rig.cluster().withRole("row");
    rows.forEach(node -> addGroup(node, memoryMb));
    setHeaps(heapMb);
    Admin admin = new Admin(rig);
    Threads.runAll(rows.stream().<Runnable>map(node -> () -> restart(node, admin)).toList());
  }

  @Override
  public boolean areHeld() {
    return true;
  }

  @Override
  public void restart(ClusterFile.Node node, Admin admin) {
    Path status = statusOf(node);
    if (!memoryLines(status).isEmpty()) {
      admin.onNode("stop", node);
    }
    long deadline = System.nanoTime() + STOP_PATIENCE.toNanos();
    while (!memoryLines(status).isEmpty()) {
      if (System.nanoTime() - deadline > 0) {
        throw new RunFailed(node.name() + " did not stop");
      }
      Threads.sleep(Duration.ofMillis(50));
    }
    List<String> start =
        List.of(launcher, "local", "start", node.name(), "--config", clusterFile.toString());
    try {
      Process process =
          new ProcessBuilder(groupOf(node).enclose(start)).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new RunFailed(node.name() + " did not start again: " + output.strip());
      }
    } catch (IOException e) {
      throw new RunFailed("cannot run " + launcher, e);
    }
  }

  @Override
  public void checkDiskSpace() {
    if (clusterFile.toFile().getUsableSpace() < LEAST_FREE_BYTES) {
      throw new RunFailed("the disk is nearly full; lower --row-memory-mb or --grow-to");
    }
  }

  /** The Z collector keeps the heap in shared memory, which counts here too. */
  @Override
  public @Nullable Double anonymousBytes(ClusterFile.Node node, Map<String, Double> metrics) {
    return memoryLines(statusOf(node)).stream()
        .map(line -> 1024 * Double.parseDouble(line.replaceAll("\\D", "")))
        .reduce(Double::sum)
        .orElse(null);
  }

  @Override
  public synchronized void close() {
    groups.forEach((node, group) -> {
      try (group) {
        if (group.sawKill()) {
          rig.progress().say("The kernel killed " + node + " at its memory limit");
        }
      } catch (IOException e) {
        rig.progress().say("Could not remove the cgroup of " + node + ": " + e);
      }
    });
    groups.clear();
  }

  private synchronized void addGroup(ClusterFile.Node node, int memoryMb) {
    String name = "feedshift-" + ProcessHandle.current().pid() + "-" + node.name();
    try {
      groups.put(node.name(), new MemoryGroup(name, (long) memoryMb << 20));
    } catch (IOException e) {
      throw new RunFailed(
          "the growth shape needs the right to make a memory cgroup; or limit the row nodes"
              + " yourself, and give --config",
          e);
    }
  }

  private synchronized MemoryGroup groupOf(ClusterFile.Node node) {
    return Objects.requireNonNull(groups.get(node.name()));
  }

  private void setHeaps(int heapMb) {
    JsonNode cluster = Json.MAPPER.readTree(clusterFile);
    for (JsonNode node : cluster.path("nodes")) {
      if (node.path("roles").valueStream().anyMatch(role -> role.asString().equals("row"))) {
        // The node then sizes its cache by its cgroup.
        ((ObjectNode) node).put("heap_mb", heapMb).remove("cache_mb");
      }
    }
    try {
      // A temporary file is readable by its owner alone, which the tokens need.
      Path draft = Files.createTempFile(clusterFile.getParent(), "cluster", ".new");
      Files.writeString(draft, cluster.toPrettyString());
      Files.move(draft, clusterFile, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new RunFailed("cannot write " + clusterFile, e);
    }
  }

  private Path statusOf(ClusterFile.Node node) {
    long pid =
        ClusterFile.read(clusterFile).nodes().stream()
            .filter(other -> other.name().equals(node.name()))
            .findFirst()
            .orElseThrow()
            .pid();
    return Path.of("/proc", Long.toString(pid), "status");
  }

  /** None for a process that has ended, even if it is still a zombie. */
  private static List<String> memoryLines(Path status) {
    try {
      return Files.readAllLines(status).stream()
          .filter(line -> Stream.of("RssAnon:", "RssShmem:").anyMatch(line::startsWith))
          .toList();
    } catch (IOException e) {
      return List.of();
    }
  }
}
