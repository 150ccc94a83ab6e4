package feedshift.cli.admin;

import feedshift.cli.admin.Inventory.Entry;
import feedshift.cli.cluster.Probe.Health;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.core.watch.AwaitedNode;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Names the silent nodes for whose answer a restarted Raft replica waits. */
final class AwaitedNodes {
  private AwaitedNodes() {}

  static List<String> advice(Layout layout, Dc dc, List<Entry> entries) {
    return raftGroups(layout, dc)
        .map(members -> entries.stream().filter(entry -> members.contains(entry.node())).toList())
        .filter(group -> group.stream().anyMatch(entry -> entry.health() == Health.WAITING))
        .flatMap(List::stream)
        .filter(entry -> entry.health() == Health.SILENT)
        .map(entry -> AwaitedNode.advice(layout.config(), entry.node().name()))
        .distinct()
        .toList();
  }

  /** The members of control, and of each log partition. */
  static Stream<List<Node>> raftGroups(Layout layout, Dc dc) {
    return Stream.concat(
            Stream.of(layout.nodes(dc, Role.CONTROL)),
            IntStream.range(0, layout.partitions()).mapToObj(p -> layout.logReplicas(dc, p)))
        .map(members -> IntStream.of(members).mapToObj(layout::node).toList());
  }
}
