package feedshift.cli.admin;

import feedshift.cli.cluster.Gateways;
import feedshift.cli.cluster.Probe;
import feedshift.cli.console.Deadline;
import feedshift.cli.console.Failure;
import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.OldLog;
import feedshift.core.api.LogApi.OldLogOrders;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Option;

/** During a refill, names the old logs that cannot be taken, or passes on the operator's word. */
final class OldLogWatch {
  /** Nodes try again every second, so a passing error or a mended disk is not reported. */
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  private record Pending(Node node, OldLog log) {
    @Override
    public String toString() {
      return Gateways.printable(
          "%s, %s/%s: %s".formatted(node.name(), node.dataDir(), log.folder(), log.obstacle()));
    }
  }

  @Option(
      names = "--trust-old-logs",
      description =
          "Take the events of old logs that are not known to be this cluster's, as when a ballot is damaged.")
  boolean trusts;

  @Option(
      names = "--accept-loss",
      description = "Go on without whatever cannot be taken from the old logs.")
  boolean acceptsLoss;

  private final Map<Pending, Deadline> stuck = new HashMap<>();
  private final Set<Pending> decided = new HashSet<>();
  private boolean hasPassedOverNodes;

  static boolean isAnyPending(Probe probe, List<Node> nodes) {
    return !pending(probe, nodes).isEmpty();
  }

  /** Call before the order. Nodes on empty disks take a moment to learn who has no log left. */
  void requireEveryHolder(Probe probe, List<Node> running, Dc dc) {
    Deadline.after(PATIENCE).await(() -> silentHolders(probe, running, dc).isEmpty());
    String silent = silentHolders(probe, running, dc);
    hasPassedOverNodes = !silent.isEmpty();
    if (hasPassedOverNodes && !acceptsLoss) {
      throw new Failure(
          Failure.UNREACHABLE,
          "these drained log nodes do not answer, and may still hold acknowledged events: %s. Start them, and run this again. If their disks are gone or have no log, add --accept-loss"
              .formatted(silent));
    }
    if (hasPassedOverNodes) {
      System.out.printf(
          "Going on without %s. Any log there is read when its node starts.%n", silent);
    }
  }

  private static String silentHolders(Probe probe, List<Node> running, Dc dc) {
    Layout layout = probe.layoutOf(dc);
    return IntStream.of(layout.nodes(dc, Role.LOG))
        .filter(node -> layout.mayHoldLog(node) && !running.contains(layout.node(node)))
        .mapToObj(layout::nameOf)
        .collect(Collectors.joining(", "));
  }

  /** Fails once every old log that is left needs a decision which the options do not give. */
  void check(Probe probe, List<Node> nodes, Dc dc) {
    List<Pending> pending = pending(probe, nodes);
    stuck.keySet().retainAll(pending);
    List<Pending> due =
        pending.stream()
            .filter(old -> !old.log().obstacle().isEmpty())
            .filter(old -> stuck.computeIfAbsent(old, _ -> Deadline.after(PATIENCE)).hasPassed())
            .toList();
    List<Pending> undecided = due.stream().filter(old -> !isTrusted(old) && !acceptsLoss).toList();
    due.stream().filter(old -> !undecided.contains(old)).forEach(old -> decide(probe, old));
    if (!undecided.isEmpty() && undecided.size() == pending.size()) {
      throw Failure.failed(explain(undecided, dc));
    }
  }

  boolean hasAcceptedLoss() {
    return hasPassedOverNodes || !decided.stream().allMatch(this::isTrusted);
  }

  private boolean isTrusted(Pending old) {
    return trusts && old.log().isOfUnknownOrigin();
  }

  /** The order is repeated for as long as the log is stuck, since a restart makes a node forget. */
  private void decide(Probe probe, Pending old) {
    if (decided.add(old)) {
      System.out.println((isTrusted(old) ? "Trusting " : "Accepting a loss in ") + old);
    }
    List<String> folder = List.of(old.log().folder());
    ask(
        probe,
        old.node(),
        isTrusted(old) ? new OldLogOrders(folder, List.of()) : new OldLogOrders(List.of(), folder));
  }

  private static String explain(List<Pending> logs, Dc dc) {
    boolean mayBeOwn = logs.stream().anyMatch(old -> old.log().isOfUnknownOrigin());
    return """
    the %s answers nothing, because these old logs may hold acknowledged events that cannot be taken:
    %s
    Do not delete them. If you can make them readable, the refill goes on by itself.%s
    To go on without those events, run this again with --accept-loss.\
    """
        .formatted(
            dc,
            logs.stream().map(old -> "  " + old).collect(Collectors.joining("\n")),
            mayBeOwn
                ? "\nIf you know them to be this cluster's, run this again with --trust-old-logs."
                : "");
  }

  private static List<Pending> pending(Probe probe, List<Node> nodes) {
    return nodes.stream()
        .filter(node -> node.roles().contains(Role.LOG))
        .flatMap(
            node -> ask(probe, node, OldLogOrders.NONE).stream().map(log -> new Pending(node, log)))
        .toList();
  }

  /** A node that does not answer is not ready either, so the refill waits for it. */
  private static List<OldLog> ask(Probe probe, Node node, OldLogOrders orders) {
    try {
      return probe.call(node, LogApi.OLD_LOGS, orders).pending();
    } catch (Refused _) {
      return List.of();
    }
  }
}
