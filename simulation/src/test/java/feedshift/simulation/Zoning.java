package feedshift.simulation;

import feedshift.cli.sizing.LogPlanner;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.Dc;
import feedshift.core.config.Sharding;
import feedshift.core.config.Zones;
import java.util.Arrays;

/**
 * Where the machines of a simulated cluster stand, whether its file says so or not. A cluster with
 * an even number of shards has four zones, and any other three.
 */
public final class Zoning {
  /**
   * A multiple of every number of zones, above the index of any node that a cluster starts with.
   */
  private static final int FIRST_SPARE_INDEX = 60;

  private Zoning() {}

  /** A seed with a 3 in the place of the millions loses zones. */
  static boolean isIn(long seed) {
    return Math.abs(seed) / 1_000_000 % 10 == 3;
  }

  /**
   * A role's nodes go round the zones. Its fourth stands with its second, so that both the ring of
   * log nodes and teams by the file's order put two replicas in one zone.
   */
  private static int zoneOf(ClusterConfig config, Node node) {
    int index = Integer.parseInt(node.name().substring(node.name().lastIndexOf('-') + 1));
    return index == 3 && node.holds() != Sharding.Kind.CONTENT
        ? 1
        : index % (4 - config.shards() % 2);
  }

  static int zoneOf(Cluster cluster, int node) {
    return zoneOf(cluster.layout.config(), cluster.layout.node(node));
  }

  /** The index for a new node that is to stand in the zone of this one. */
  static int indexBeside(Cluster cluster, int node) {
    return FIRST_SPARE_INDEX + zoneOf(cluster, node);
  }

  /** All nodes in the zone of this one. */
  static int[] around(Cluster cluster, int node) {
    return Arrays.stream(cluster.nodes(cluster.layout.node(node).dc()))
        .filter(other -> zoneOf(cluster, other) == zoneOf(cluster, node))
        .toArray();
  }

  static int[] outside(Cluster cluster, int[] zone) {
    return Arrays.stream(cluster.all()).filter(it -> Arrays.binarySearch(zone, it) < 0).toArray();
  }

  /** A node that is about to be added, with its zone if the file names zones. */
  public static Node placed(ClusterConfig config, Node node) {
    return Zones.areNamed(config, Dc.EAST) ? inItsZone(config, node) : node;
  }

  /** Does what {@code zones name} does. */
  static ClusterConfig named(ClusterConfig config) {
    return config.withNodes(config.nodes().stream().map(node -> inItsZone(config, node)).toList());
  }

  /** The file as {@code deploy} would write it, given the zones. */
  static ClusterConfig deployed(ClusterConfig config) {
    ClusterConfig deployed = named(config);
    for (Dc dc : config.dcs()) {
      deployed = LogPlanner.found(deployed, dc);
    }
    return deployed;
  }

  private static Node inItsZone(ClusterConfig config, Node node) {
    return node.inZone("zone-" + zoneOf(config, node));
  }
}
