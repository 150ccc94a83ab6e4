package feedshift.cli;

import feedshift.cli.Inventory.Entry;
import feedshift.core.ClusterConfig.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/**
 * Restarts nodes one at a time, and takes each down only while the rest of its data center is
 * sound.
 */
final class RollingRestart {
  private static final Duration POLL = Duration.ofMillis(250);
  private static final Duration STOP_WAIT = Duration.ofSeconds(30);

  /** Brings a stopped node back, or leaves that to its supervisor. */
  interface Starter {
    void start(Node node) throws IOException, InterruptedException;
  }

  private final Inventory inventory;
  private final Starter starter;
  private final Duration patience;

  RollingRestart(Inventory inventory, Starter starter, Duration patience) {
    this.inventory = inventory;
    this.starter = starter;
    this.patience = patience;
  }

  void run(List<Node> nodes, boolean withServingLists) throws IOException, InterruptedException {
    for (Node node : nodes) {
      Entry before = awaitSound(node, false);
      if (before.serving() > 0 && !withServingLists) {
        System.out.printf(
            "%s is skipped: it has the only copy of %d shards, whose reads would fail. --with-list restarts it anyway.%n",
            node.name(), before.serving());
      } else if (before.health() == Probe.Health.SILENT) {
        System.out.println(node.name() + " is skipped: it is stopped and holds nothing.");
      } else {
        restart(node, before.pid());
      }
    }
  }

  private void restart(Node node, long pid) throws IOException, InterruptedException {
    long start = System.nanoTime();
    inventory.stop(node);
    if (!Deadline.after(STOP_WAIT).await(() -> inventory.ask(node).pid() != pid)) {
      throw Failure.failed(node.name() + " has not stopped");
    }
    starter.start(node);
    awaitSound(node, true);
    System.out.printf(
        Locale.ROOT, "%s is back after %.1f s.%n", node.name(), (System.nanoTime() - start) / 1e9);
  }

  private Entry awaitSound(Node node, boolean mustRun) throws InterruptedException {
    Deadline deadline = Deadline.after(patience);
    try (ProgressLine progress = new ProgressLine()) {
      while (true) {
        List<Entry> entries = inventory.take(node.dc());
        List<String> behind =
            entries.stream()
                .filter(entry ->
                    (entry.isNeeded() || (mustRun && entry.node().equals(node)))
                        && (!entry.isSound() || entry.copies() < 0))
                .map(entry -> entry.node().name())
                .toList();
        if (behind.isEmpty()) {
          return entries.stream()
              .filter(entry -> entry.node().equals(node))
              .findFirst()
              .orElseThrow();
        }
        if (deadline.hasPassed()) {
          throw Failure.failed(
              "stopped at "
                  + node.name()
                  + ", since these nodes are down or behind: "
                  + String.join(", ", behind));
        }
        progress.show("waiting for " + String.join(", ", behind));
        Thread.sleep(POLL);
      }
    }
  }
}
