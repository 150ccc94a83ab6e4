package feedshift.core.config;

import static feedshift.core.config.ClusterRules.inRange;
import static feedshift.core.config.ClusterRules.require;

import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.ClusterConfig.Reshard;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Collectors;

/** What a cluster file must keep to if it has several row stores. */
final class ReshardRules {
  private ReshardRules() {}

  static void check(ClusterConfig config) {
    Set<String> rowNodes =
        config.nodes().stream()
            .filter(node -> node.roles().contains(Role.ROW))
            .map(Node::name)
            .collect(Collectors.toSet());
    Set<String> taken = new HashSet<>();
    for (Reshard store : config.reshards()) {
      require(
          store != null && store.nodes() != null && !store.nodes().isEmpty(),
          "each of reshards needs shards and nodes");
      inRange("reshards: shards", store.shards(), 1, Sharding.MOST_SHARDS);
      for (String name : store.nodes()) {
        require(rowNodes.contains(name), "reshards names " + name + ", which is not a row node");
        require(taken.add(name), "reshards names " + name + " twice");
      }
    }
  }

  static void checkChange(ClusterConfig before, ClusterConfig after) {
    require(
        after.reshards().size() >= before.reshards().size(),
        "a row store cannot leave reshards, since its place is its number");
    for (int number = 1; number <= before.reshards().size(); number++) {
      require(
          before.shardingOf(number).equals(after.shardingOf(number)),
          "the shards of row store " + number + " cannot change");
    }
    for (Node node : before.nodes()) {
      require(
          before.rowStoreOf(node) == after.rowStoreOf(node),
          "node " + node.name() + " cannot change its row store");
    }
  }
}
