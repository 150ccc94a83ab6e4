package feedshift.cli.sizing;

import feedshift.cli.console.Failure;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Sharding;
import java.util.List;

/** Gives roles to the machines of a second data center. The first one has fixed the shards. */
public final class JoinPlanner {
  private JoinPlanner() {}

  /** The west starts on the row store, whichever store serves in the east. */
  public static List<Machine> assign(
      ClusterConfig config, Sharding sharding, List<Machine> machines) {
    if (config.dcs().contains(Dc.WEST)) {
      throw Failure.usage("this cluster has both data centers already");
    }
    if (machines.isEmpty() || machines.stream().anyMatch(machine -> machine.dc() != Dc.WEST)) {
      throw Failure.usage("the hosts file must list the machines of the west, and no others");
    }
    List<Machine> assigned = RolePlanner.assign(machines, config.rowCopies(), FirstStore.ROW);
    return sharding.isSplit()
        ? ShardPlanner.dedicate(assigned, sharding.contentShards(), config.rowCopies())
        : assigned;
  }

  public static List<String> writeGateways(List<Machine> assigned) {
    return new DeployPlanner().chooseWriteGateways(assigned, Dc.WEST).toList();
  }
}
