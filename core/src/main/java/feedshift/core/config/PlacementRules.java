package feedshift.core.config;

import static feedshift.core.config.ClusterRules.inRange;
import static feedshift.core.config.ClusterRules.require;

import feedshift.core.config.ClusterConfig.Node;
import java.util.List;

/** What a cluster file must keep to if it splits its shards or has hubs. */
final class PlacementRules {
  private PlacementRules() {}

  static void check(Layout layout) {
    ClusterConfig config = layout.config();
    Sharding sharding = layout.sharding();
    inRange(
        "content_shards",
        sharding.contentShards(),
        0,
        Math.min(Sharding.MOST_CONTENT_SHARDS, sharding.count() - 1));
    for (Node node : config.nodes()) {
      boolean stores = node.roles().contains(Role.LIST) || node.roles().contains(Role.ROW);
      require(
          node.holds() == null
              || config.rowStoreOf(node) != layout.rowStore()
              || (stores && sharding.isSplit()),
          "node "
              + node.name()
              + ": holds is only for list and row nodes, in a cluster with content_shards");
    }
    for (Dc dc : config.dcs()) {
      int hubs = layout.nodes(dc, Role.HUB).length;
      require(
          hubs == 0 || hubs >= Layout.LEAST_HUBS,
          "%s has %d hub, but needs none or at least %d".formatted(dc, hubs, Layout.LEAST_HUBS));
      for (Role store : List.of(Role.LIST, Role.ROW)) {
        if (store == Role.LIST ? !layout.hasListStore(dc) : layout.isRetired(dc)) {
          continue;
        }
        for (Sharding.Kind kind : Sharding.Kind.values()) {
          int count = layout.storeNodes(dc, store, kind).length;
          int least = store == Role.LIST ? 1 : config.rowCopies();
          require(
              count >= least,
              "%s has %d %s nodes for %s, but needs at least %d"
                  .formatted(dc, count, store, kind, least));
        }
      }
    }
  }
}
