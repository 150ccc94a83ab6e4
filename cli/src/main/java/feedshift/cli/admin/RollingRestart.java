package feedshift.cli.admin;

import feedshift.cli.admin.Inventory.Entry;
import feedshift.cli.cluster.Probe;
import feedshift.cli.console.Deadline;
import feedshift.cli.console.Failure;
import feedshift.cli.console.ProgressLine;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.ClusterVersion;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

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
    requireNoneTooOld();
    for (Node node : nodes) {
      Entry before = awaitSound(node, false);
      if (before.copies().serving() > 0 && !withServingLists) {
        System.out.printf(
            "%s is skipped: it has the only copy of %d shards, whose reads would fail. --with-list restarts it anyway.%n",
            node.name(), before.copies().serving());
      } else if (before.health() == Probe.Health.SILENT) {
        System.out.println(node.name() + " is skipped: it is stopped and holds nothing.");
      } else {
        restart(node, before.pid());
      }
    }
  }

  /** A node that came back on this release would be cut off from those, and could not go back. */
  private void requireNoneTooOld() {
    List<Node> all = inventory.layout().config().nodes();
    for (Entry entry : Inventory.atOnce(all, inventory::ask)) {
      if (ClusterVersion.isTooOld(entry.release())) {
        throw Failure.failed(
            "%s runs release %s, so nothing was restarted. Upgrade to %s first, or stop all nodes: see docs/upgrading.md"
                .formatted(entry.node().name(), entry.release(), ClusterVersion.OLDEST.release()));
      }
    }
  }

  private void restart(Node node, long pid) throws IOException, InterruptedException {
    inventory
        .whyNoStart(node)
        .ifPresent(why -> {
          throw Failure.failed(
              node.name() + " is left running, since it might not start again: " + why);
        });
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

  /** Before its stop, the node itself only has to answer: the restart may be what mends it. */
  static boolean holdsUp(Entry entry, Node restarted, boolean isBack) {
    if (!entry.node().equals(restarted)) {
      return entry.isNeeded() && !entry.isSound();
    }
    return isBack ? !entry.isSound() : entry.isNeeded() && entry.pid() == 0;
  }

  private Entry awaitSound(Node node, boolean isBack) throws InterruptedException {
    Deadline deadline = Deadline.after(patience);
    try (ProgressLine progress = new ProgressLine()) {
      while (true) {
        List<Entry> entries = inventory.take(node.dc());
        Failure noStatus = inventory.whyNoStatus(node.dc()).orElse(null);
        if (noStatus != null && noStatus.exitCode() != Failure.UNREACHABLE) {
          throw Failure.failed("stopped at " + node.name() + ", since " + noStatus.getMessage());
        }
        List<String> behind =
            Stream.concat(
                    entries.stream()
                        .filter(entry ->
                            entry.pid() != 0
                                || inventory.isNeeded(entry)
                                || (isBack && entry.node().equals(node)))
                        .filter(entry -> holdsUp(entry, node, isBack))
                        .map(entry -> entry.node().name()),
                    Stream.ofNullable(noStatus)
                        .map(why -> "the gateways' status (" + why.getMessage() + ")"))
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
                  + ", since these are down or behind: "
                  + String.join(", ", behind));
        }
        progress.show("waiting for " + String.join(", ", behind));
        Thread.sleep(POLL);
      }
    }
  }
}
