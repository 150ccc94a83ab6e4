package feedshift.cli.admin;

import feedshift.cli.cluster.NodeChanges;
import feedshift.cli.cluster.Target;
import feedshift.cli.console.Failure;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Guards the draining of a whole row store. No rebalance could empty its nodes, and purges would
 * pass them over, so it must hold nothing by then.
 */
final class Retirement {
  private Retirement() {}

  static void requireEmpty(Target target, List<String> drained) throws InterruptedException {
    ClusterConfig config = target.read();
    Layout after = new Layout(NodeChanges.setDrained(config, drained, true));
    for (String name : drained) {
      ClusterConfig.Node node = after.node(Target.nodeNumber(config, name));
      int rowStore = config.rowStoreOf(node);
      if (node.roles().contains(Role.ROW) && after.ofRowStore(rowStore).isRetired(node.dc())) {
        try (Inventory inventory = new Inventory(target)) {
          JsonNode status = inventory.requireStatus(node.dc());
          if (NodeCopies.of(config, node, status).held() > 0) {
            throw Failure.failed(
                "row store %d still has copies in the %s; end the move with migrate finish or rollback before you drain all its nodes"
                    .formatted(rowStore, node.dc()));
          }
          if (isBoundFor(rowStore, status)) {
            throw Failure.failed(
                "the shards of the %s are on their way to row store %d; call that off with migrate rollback or cutover before you drain all its nodes"
                    .formatted(node.dc(), rowStore));
          }
        }
      }
    }
  }

  /** A move or a rollback that waits has no copies there yet. */
  private static boolean isBoundFor(int rowStore, JsonNode status) {
    boolean isTarget = rowStore == status.at("/reshard/target").asInt(-1);
    boolean isSource = rowStore == status.at("/reshard/source").asInt(-1);
    return status
        .path("shards")
        .valueStream()
        .anyMatch(shard -> shard.path("goal").asString("").equals("list") ? isSource : isTarget);
  }
}
