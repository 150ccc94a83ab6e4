package feedshift.cli.admin;

import feedshift.cli.cluster.NodeChanges;
import feedshift.cli.cluster.Target;
import feedshift.cli.console.Failure;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import java.util.List;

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
          if (NodeCopies.of(config, node, inventory.requireStatus(node.dc())).held() > 0) {
            throw Failure.failed(
                "row store %d still has copies in the %s; end the move with migrate finish or rollback before you drain all its nodes"
                    .formatted(rowStore, node.dc()));
          }
        }
      }
    }
  }
}
