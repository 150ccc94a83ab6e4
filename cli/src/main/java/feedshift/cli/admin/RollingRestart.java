package feedshift.cli.admin;

import feedshift.cli.admin.Inventory.Entry;
import feedshift.cli.cluster.Probe;
import feedshift.cli.console.Deadline;
import feedshift.cli.console.Failure;
import feedshift.cli.console.ProgressLine;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.host.Release;
import java.io.IOException;
import java.lang.module.ModuleDescriptor.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Restarts nodes one at a time, and takes each down only while the rest of its data center is
 * sound. In an upgrade the list nodes go first, since control cannot keep those of an earlier
 * release within their memory.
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
    List<Node> first = new ArrayList<>();
    for (Dc dc : nodes.stream().map(Node::dc).distinct().toList()) {
      List<Entry> old = oldListNodes(dc);
      List<Entry> left =
          old.stream()
              .filter(entry ->
                  !nodes.contains(entry.node())
                      || (entry.copies().serving() != 0 && !withServingLists))
              .toList();
      if (nodes.stream().anyMatch(node -> node.dc() == dc && isControl(node))) {
        requireNone(
            left,
            "Nothing was restarted. Send apps to the %s, and run: feedshift nodes restart --dc %s --with-list"
                .formatted(dc.other(), dc));
      }
      Stream.concat(
              old.stream(),
              inventory.take(dc).stream()
                  .filter(RollingRestart::isOldAndUnread)
                  .filter(entry -> !entry.isSound()))
          .map(Entry::node)
          .filter(nodes::contains)
          .forEach(first::add);
    }
    for (Node node : Stream.concat(first.stream(), nodes.stream()).distinct().toList()) {
      boolean passesOldNodes =
          first.contains(node)
              && inventory.take(node.dc()).stream()
                  .anyMatch(entry -> entry.node().equals(node) && isOldAndUnread(entry));
      Entry before = awaitSound(node, false, passesOldNodes);
      if (isControl(node) && !first.contains(node)) {
        requireNone(
            oldListNodes(node.dc()), "Install this release on their machines, and run this again");
      }
      if (before.copies().serving() > 0 && !withServingLists) {
        System.out.printf(
            "%s is skipped: it has the only copy of %d shards, whose reads would fail. --with-list restarts it anyway.%n",
            node.name(), before.copies().serving());
      } else if (before.health() == Probe.Health.SILENT) {
        System.out.println(node.name() + " is skipped: it is stopped and holds nothing.");
      } else {
        restart(node, before.pid(), passesOldNodes);
      }
    }
  }

  private List<Entry> oldListNodes(Dc dc) throws InterruptedException {
    return inventory.take(dc).stream()
        .filter(entry -> entry.node().roles().contains(Role.LIST) && isOld(entry.release()))
        .toList();
  }

  /** A silent node has no release, and starts on whichever is installed. */
  private static boolean isOld(String release) {
    return Stream.of(release, Release.NAME).allMatch(name -> name.matches("\\d+(\\.\\d+)*"))
        && Version.parse(release).compareTo(Version.parse(Release.NAME)) < 0;
  }

  /**
   * The upgrade of such a node costs no read, and may be what other old nodes wait for. So it does
   * not wait for those.
   */
  private static boolean isOldAndUnread(Entry entry) {
    List<Role> roles = entry.node().roles();
    return isOld(entry.release())
        && !roles.contains(Role.LOG)
        && !roles.contains(Role.CONTROL)
        && (roles.contains(Role.LIST)
            ? entry.copies().serving() == 0
            : roles.contains(Role.ROW) && entry.copies().live() == 0);
  }

  private static boolean isControl(Node node) {
    return node.roles().contains(Role.CONTROL);
  }

  private static void requireNone(List<Entry> oldListNodes, String remedy) {
    if (!oldListNodes.isEmpty()) {
      throw Failure.failed(
          "these list nodes must run release %s before control does, or they can run out of memory: %s. %s"
              .formatted(
                  Release.NAME,
                  oldListNodes.stream()
                      .map(entry -> entry.node().name() + " (" + entry.release() + ")")
                      .collect(Collectors.joining(", ")),
                  remedy));
    }
  }

  private void restart(Node node, long pid, boolean passesOldNodes)
      throws IOException, InterruptedException {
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
    awaitSound(node, true, passesOldNodes);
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

  private Entry awaitSound(Node node, boolean isBack, boolean passesOldNodes)
      throws InterruptedException {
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
                        .filter(entry ->
                            !(passesOldNodes && isOld(entry.release()))
                                || entry.node().equals(node))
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
