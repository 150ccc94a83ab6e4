package feedshift.harness.chaos;

import feedshift.harness.ClusterFile;
import feedshift.harness.LocalCluster;
import feedshift.harness.RunFailed;
import feedshift.harness.Threads;
import feedshift.harness.history.Exchange;
import feedshift.harness.history.History;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One fault run on a cluster that is up and empty. */
final class ChaosRun implements AutoCloseable {
  /** The data is small, so a large machine need not lend more memory. */
  static final List<String> UP_OPTIONS = List.of("--memory-gb", "4.5");

  private static final Duration CATCH_UP = Duration.ofSeconds(10);

  private final Recorder recorder;
  private final Clients clients;
  private final Operator operator;
  private final Saboteur saboteur;
  private final Nodes nodes;
  private final Consumer<String> log;
  private final List<String> failures = new ArrayList<>();
  private long switches;

  /** Faults go to {@code out}, and they and the operator's commands to {@code timeline}. */
  ChaosRun(
      LocalCluster cluster,
      long seed,
      boolean readsViews,
      Consumer<String> out,
      Consumer<String> timeline) {
    SplittableRandom random = new SplittableRandom(seed);
    recorder = new Recorder(ClusterFile.read(cluster.clusterFile()));
    Consumer<String> quiet = line -> timeline.accept(Instant.now() + " " + stamp(line));
    log = quiet.andThen(line -> out.accept(stamp(line)));
    nodes = new Nodes(cluster, recorder);
    clients = new Clients(recorder, random.nextLong());
    if (readsViews) {
      clients.readViews();
    }
    operator = new Operator(recorder, random.split(), quiet);
    saboteur = new Saboteur(cluster, nodes, recorder, random.split(), log, clients, operator);
  }

  /** A run that cannot go on still gives its history so far. */
  History run(Duration length, int callsPerSecond, List<Saboteur.Kind> kinds) {
    try {
      underLoad(length, callsPerSecond, kinds);
      log.accept("resending unanswered writes, and moving every shard");
      clients.resendUnanswered();
      operator.bringAll("start", Set.of("moved", "finished"));
      Threads.sleep(CATCH_UP);
      log.accept("reading everything from the row store");
      clients.readEverything();
      operator.bringAll("rollback", Set.of("idle"));
      log.accept("reading everything again after a rollback");
      clients.readEverything();
      switches = operator.switches();
      nodes.dead().forEach(node -> failures.add(node.name() + " ended by itself"));
    } catch (RunFailed e) {
      failures.add(String.valueOf(e.getMessage()));
    }
    return recorder.history();
  }

  /** What went wrong outside the history: crashes, failed shards and steps that never ended. */
  List<String> failures() {
    return Stream.of(saboteur.crashes(), operator.failures(), failures)
        .<String>flatMap(Collection::stream)
        .toList();
  }

  int commands() {
    return operator.commands();
  }

  long switches() {
    return switches;
  }

  @Override
  public void close() {
    nodes.kill(nodes.all());
    recorder.close();
  }

  /** Traffic and moves go on until the last fault has ended. */
  private void underLoad(Duration length, int callsPerSecond, List<Saboteur.Kind> kinds) {
    CompletableFuture<Void> faults =
        CompletableFuture.runAsync(
            () -> saboteur.run(kinds, () -> recorder.now() < length.toNanos() / 1000),
            Thread::startVirtualThread);
    BooleanSupplier going = () -> !faults.isDone();
    Threads.runAll(
        List.of(
            () -> clients.run(callsPerSecond, going),
            () -> clients.keepExporting(going),
            () -> clients.keepReadingStream(going),
            () -> clients.keepWatching(going),
            () -> operator.run(going)));
    if (faults.isCompletedExceptionally()) {
      throw new RunFailed("a fault did not end", faults.exceptionNow());
    }
  }

  private String stamp(String line) {
    return String.format(Locale.ROOT, "%8.3f  %s", recorder.now() / (double) Exchange.SECOND, line);
  }
}
