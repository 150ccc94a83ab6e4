package feedshift.simulation;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.runtime.Bytes;
import java.util.ArrayList;
import java.util.List;

/** Gives simulated clusters spare list copies. */
final class Pairing {
  private Pairing() {}

  /** A third of the seeds have them, whatever else they play. */
  static ClusterConfig drawn(long seed, ClusterConfig config) {
    return Math.floorMod(Bytes.mix(~seed), 3) == 0 ? withPartner(config) : config;
  }

  /** With spare copies, and a further list node like the first in each data center. */
  static ClusterConfig withPartner(ClusterConfig config) {
    List<Node> nodes = new ArrayList<>(config.nodes());
    for (Dc dc : config.dcs()) {
      List<Node> lists =
          nodes.stream().filter(it -> it.dc() == dc && it.roles().contains(Role.LIST)).toList();
      Node like = lists.getFirst();
      String name = dc + "-list-" + lists.size();
      nodes.add(
          Node.unplaced(name, dc, like.roles(), like.cores(), like.heapMb())
              .withAddress(name, 0, 0, null)
              .withDataDir(name)
              .holding(like.holds()));
    }
    return config.withNodes(nodes).withListCopies(2);
  }
}
