package feedshift.harness.busy;

import feedshift.harness.ClusterFile;
import feedshift.harness.LocalCluster;
import feedshift.harness.Processes;
import feedshift.harness.RunFailed;
import feedshift.harness.Signals;
import feedshift.harness.Threads;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParseResult;

/**
 * A benchmark on busy hosts. A stopped process cannot wake itself, so this one only takes the time
 * away, and each load generator is a {@code bench} of its own.
 */
public final class BusyRun {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Set<String> OWN_OPTIONS =
      Set.of(BusyOptions.STARVE, BusyOptions.TRACE, "--memory-gb", "--list-copies", "--out");

  private final Steal steal;
  private final long seed;
  private final ParseResult arguments;
  private final List<Process> generators = new CopyOnWriteArrayList<>();

  /** Checks the options, so that a mistake costs no start of a cluster. */
  public BusyRun(BusyOptions options, long seed, ParseResult arguments) {
    steal = options.steal();
    this.seed = seed;
    this.arguments = arguments;
  }

  /** Returns the exit code of the first generator, which has printed the result. */
  public int execute(
      LocalCluster cluster,
      long memoryGb,
      int listCopies,
      Duration warmUp,
      BooleanSupplier hasTraffic) {
    Runtime.getRuntime().addShutdownHook(new Thread(this::endGenerators));
    WideCluster.write(cluster.clusterFile(), listCopies);
    cluster.up(List.of("--memory-gb", Long.toString(memoryGb)));
    try {
      Map<Machine, ProcessHandle> processes = nodesOf(cluster);
      Process first = startGenerators(cluster, processes);
      while (first.isAlive() && !hasTraffic.getAsBoolean()) {
        Threads.sleep(POLL);
      }
      // Cold code on a starved machine is another question, so the warm-up begins in peace.
      Threads.sleep(first.isAlive() ? warmUp.dividedBy(2) : Duration.ZERO);
      pauseUntilItEnds(first, processes);
      return first.exitValue();
    } finally {
      endGenerators();
    }
  }

  private static Map<Machine, ProcessHandle> nodesOf(LocalCluster cluster) {
    Processes running = new Processes(cluster);
    Map<Machine, ProcessHandle> processes = new HashMap<>();
    for (ClusterFile.Node node : ClusterFile.read(cluster.clusterFile()).nodes()) {
      Machine machine =
          WideCluster.machines().stream()
              .filter(any -> any.name().equals(node.name()))
              .findFirst()
              .orElseThrow();
      running.handles(List.of(node)).forEach(process -> processes.put(machine, process));
    }
    return processes;
  }

  private Process startGenerators(LocalCluster cluster, Map<Machine, ProcessHandle> processes) {
    // The last one leads. It also times the move, so --starve must not strike it.
    List<Machine> loads =
        WideCluster.machines().stream()
            .filter(any -> any.role().equals(Machine.LOAD))
            .toList()
            .reversed();
    String coordinator = "127.0.0.1:" + freePort();
    List<Process> parts = new ArrayList<>();
    for (Machine machine : loads) {
      ProcessBuilder part =
          bench(
              cluster,
              "--coordinator=" + coordinator,
              "--part=" + parts.size() + "/" + loads.size(),
              "--dc=" + machine.dc());
      if (!parts.isEmpty()) {
        Redirect log =
            Redirect.appendTo(cluster.dir().resolve("logs/" + machine.name() + ".log").toFile());
        part.redirectOutput(log).redirectError(log);
      } else if (arguments.hasMatchedOption("--out")) {
        part.command().addAll(asTyped(arguments.matchedOption("--out")));
      }
      parts.add(start(part));
      processes.put(machine, parts.getLast().toHandle());
    }
    return parts.getFirst();
  }

  private void pauseUntilItEnds(Process first, Map<Machine, ProcessHandle> processes) {
    Pauses pauses =
        new Pauses(
            WideCluster.machines().stream().filter(processes::containsKey).toList(),
            steal,
            new SplittableRandom(seed));
    Set<Machine> stopped = new HashSet<>();
    long began = System.nanoTime();
    try (Signals signals = new Signals()) {
      while (first.isAlive()) {
        Pauses.Change change = pauses.next();
        LockSupport.parkNanos(began + (long) (change.atMs() * 1e6) - System.nanoTime());
        Machine machine = change.machine();
        if (change.stops() ? stopped.add(machine) : stopped.remove(machine)) {
          signals.send(
              change.stops() ? "STOP" : "CONT", Objects.requireNonNull(processes.get(machine)));
        }
      }
      processes.values().forEach(process -> signals.send("CONT", process));
    }
  }

  private ProcessBuilder bench(LocalCluster cluster, String... more) {
    List<String> command =
        new ArrayList<>(List.of(LocalCluster.ownLauncher(), "bench", "--dir=" + cluster.dir()));
    arguments.matchedOptionsSet().stream()
        .filter(option -> !OWN_OPTIONS.contains(option.longestName()))
        .forEach(option -> command.addAll(asTyped(option)));
    command.addAll(List.of(more));
    return new ProcessBuilder(command).inheritIO();
  }

  private static List<String> asTyped(OptionSpec option) {
    return option.arity().max() == 0
        ? List.of(option.longestName())
        : option.originalStringValues().stream()
            .map(value -> option.longestName() + "=" + value)
            .toList();
  }

  private Process start(ProcessBuilder generator) {
    try {
      generators.add(generator.start());
      return generators.getLast();
    } catch (IOException e) {
      throw new RunFailed("cannot start a load generator", e);
    }
  }

  private void endGenerators() {
    generators.forEach(Process::destroyForcibly);
  }

  private static int freePort() {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    } catch (IOException e) {
      throw new RunFailed("found no free port for the load generators", e);
    }
  }
}
