package feedshift.cli.admin;

import feedshift.cli.cluster.Probe;
import feedshift.cli.console.Failure;
import feedshift.core.api.DcApi;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.Layout;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Keeps two members of a Raft group from being replaced together. A saved event may be on only
 * their disks, and the two old machines would be a majority that knows of no replacement.
 */
final class ReplacementGuard {
  private ReplacementGuard() {}

  static void requireNoOtherUnderWay(ClusterConfig config, Node dead) {
    try (Probe probe = new Probe(config)) {
      Layout layout = probe.layoutOf(dead.dc());
      List<String> awaited = awaitedBy(layout, dead, peer -> hasJoined(probe, layout, peer));
      if (!awaited.isEmpty()) {
        throw Failure.failed(
            """
            %1$s is in a Raft group with %2$s, whose replacement is not ready. Saved events may be only on their old disks.
            Bring %1$s back if you can, and wait until %2$s is ready. If its disk is gone for good, add --accept-loss, and then refill the %3$s\
            """
                .formatted(dead.name(), String.join(" and ", awaited), dead.dc()));
      }
    }
  }

  /** The names of the node's peers that were replaced, and have yet to join their groups. */
  static List<String> awaitedBy(Layout layout, Node dead, Predicate<Node> hasJoined) {
    return AwaitedNodes.raftGroups(layout, dead.dc())
        .filter(members -> members.contains(dead))
        .flatMap(List::stream)
        .distinct()
        .filter(peer -> !peer.equals(dead) && peer.incarnation() > 0 && !hasJoined.test(peer))
        .map(Node::name)
        .toList();
  }

  /** One that joined long ago may have restarted, and be unready only for lack of the dead node. */
  private static boolean hasJoined(Probe probe, Layout layout, Node peer) {
    if (probe.check(List.of(peer)).get(peer.name()) == Probe.Health.READY) {
      return true;
    }
    int number = layout.config().nodes().indexOf(peer);
    IntStream seats = layout.logPartitionsOf(number);
    try {
      return probe.call(peer, DcApi.HOLDS_LOG, Method.NONE).holdsLog()
          && seats.allMatch(partition ->
              probe.call(peer, DcApi.HELD_LOGS, Method.NONE).all().stream()
                  .anyMatch(log -> log.partition() == partition && !log.hasNeverServed()));
    } catch (Refused _) {
      return false;
    }
  }
}
