package feedshift.peers.node;

import feedshift.harness.MemoryGroup;
import feedshift.harness.Threads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A release's own {@code feedshift node}, and the processor time that it takes. */
final class NodeProcess implements AutoCloseable {
  private static final String COMPILER = "compiler";
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(20);

  /** Seconds of processor time for each kind of thread. */
  record Cpu(Map<String, Double> byThread) {
    Cpu since(Cpu earlier) {
      Map<String, Double> used = new TreeMap<>(byThread);
      earlier.byThread.forEach((kind, seconds) -> used.merge(kind, -seconds, Double::sum));
      return new Cpu(used);
    }

    /** All but the compiler's, which a node pays once, however much it holds or serves. */
    double work() {
      return byThread.values().stream().mapToDouble(it -> it).sum() - compiler();
    }

    double compiler() {
      return byThread.getOrDefault(COMPILER, 0.0);
    }

    /** What merges, and other upkeep that earlier writes have left, take. */
    double upkeep() {
      return byThread.getOrDefault("background", 0.0)
          + byThread.getOrDefault("worker", 0.0)
          + byThread.getOrDefault("flusher", 0.0);
    }
  }

  private final Process process;
  private final Path log;
  private final @Nullable MemoryGroup group;

  /** {@code memoryMb} limits it with its page cache, unless it is 0. */
  NodeProcess(Release release, Path clusterFile, String name, String javaOptions, int memoryMb)
      throws IOException {
    log = clusterFile.resolveSibling("node.log");
    String launcher = Release.launcher(release.folder());
    List<String> command =
        List.of(launcher, "node", "--config", clusterFile.toString(), "--name", name);
    group =
        memoryMb == 0
            ? null
            : new MemoryGroup("feedshift-" + UUID.randomUUID(), (long) memoryMb << 20);
    ProcessBuilder builder = new ProcessBuilder(group == null ? command : group.enclose(command));
    builder.environment().put("FEEDSHIFT_JAVA_OPTS", javaOptions);
    process = builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
  }

  long pid() {
    return process.pid();
  }

  /** Throws, with the node's log, if the node stops or takes far too long. */
  void await(String what, BooleanSupplier isDone) {
    long deadline = System.nanoTime() + LONGEST_WAIT.toNanos();
    while (!isDone.getAsBoolean()) {
      if (!process.isAlive() || System.nanoTime() - deadline > 0) {
        throw new IllegalStateException("waited in vain for " + what + ":\n" + read(log));
      }
      Threads.sleep(Duration.ofMillis(10));
    }
  }

  /** Whether it takes less than a quarter of a core for a moment. */
  boolean isQuiet() {
    Cpu before = cpu();
    Threads.sleep(Duration.ofMillis(400));
    return cpu().since(before).work() < 0.1;
  }

  Cpu cpu() {
    Map<String, Double> byThread = new TreeMap<>();
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid() + "/task"))) {
      threads.forEach(thread -> add(thread, byThread));
    } catch (IOException e) {
      throw new IllegalStateException("the node has stopped:\n" + read(log), e);
    }
    double total = process.info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
    // The process's total is coarse, but it still has the time of threads that have ended.
    byThread.put("ended", total - byThread.values().stream().mapToDouble(it -> it).sum());
    return new Cpu(byThread);
  }

  /** What it has read from the disk so far. */
  long diskReadBytes() {
    return read(Path.of("/proc/" + pid() + "/io"))
        .lines()
        .filter(line -> line.startsWith("read_bytes: "))
        .mapToLong(line -> Long.parseLong(line.split(" ", 2)[1]))
        .sum();
  }

  private static void add(Path thread, Map<String, Double> byThread) {
    try {
      String name = Files.readString(thread.resolve("comm")).strip();
      String kind =
          name.contains("Compiler")
              ? COMPILER
              : name.matches("(Z|GC |G1|VM Thread|RuntimeWorker).*")
                  ? "collector"
                  : name.replaceAll("[-#\\d]+$", "");
      long nanos = Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]);
      byThread.merge(kind, nanos / 1e9, Double::sum);
    } catch (IOException _) {
      // The thread has just ended, and is counted as such.
    }
  }

  private static String read(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stops it in good order, so that a profiler can write its file. */
  @Override
  public void close() {
    process.destroy();
    process.onExit().join();
    try {
      if (group != null) {
        group.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
