package feedshift.simulation;

import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.simhost.SimDisk;
import java.util.Arrays;
import java.util.List;

/** A copy of every node's disk, from one moment. */
record Disks(Cluster cluster, List<SimDisk.Snapshot> byNode) {
  static Disks of(Cluster cluster) {
    return new Disks(
        cluster,
        Arrays.stream(cluster.all())
            .mapToObj(node -> cluster.world.disk(node).snapshot())
            .toList());
  }

  /** The nodes whose disks hold more than views. */
  static int[] ofLogAndControl(Cluster cluster, Dc dc) {
    return Arrays.stream(cluster.nodes(dc))
        .filter(node -> cluster.has(node, Role.LOG) || cluster.has(node, Role.CONTROL))
        .toArray();
  }

  boolean hasDisksOf(Dc dc) {
    return cluster.nodes(dc)[0] < byNode.size();
  }

  /** Restarts these nodes on their copies. */
  void putBack(int... nodes) {
    cluster.diary.note(
        "put back the disks of " + Arrays.stream(nodes).mapToObj(cluster::name).toList());
    cluster.kill(nodes);
    restore(nodes);
    cluster.start(nodes);
  }

  /** A node that was added after the copy keeps its disk. */
  void restore(int... nodes) {
    Arrays.stream(nodes)
        .filter(node -> node < byNode.size())
        .forEach(node -> cluster.world.disk(node).restore(byNode.get(node)));
  }
}
