package feedshift.simulation;

import feedshift.cli.cluster.FileEdits;
import feedshift.cli.cluster.NodeChanges;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import java.util.Arrays;
import java.util.List;

/** Drains a row node, after adding one if it is needed. */
final class DrainChore implements Chore {
  private final Overlap run;
  private final Cluster cluster;
  private int drained;

  DrainChore(Overlap run) {
    this.run = run;
    cluster = run.cluster;
  }

  @Override
  public void begin() {
    Dc dc = run.anySide();
    int[] nodes = cluster.layout.ofRowStore(cluster.layout.newestRowStore()).nodes(dc, Role.ROW);
    drained = nodes[run.random.nextInt(nodes.length)];
    // Its zone may have no other row node.
    boolean hasZones = Zoning.isIn(cluster.world.seed());
    if (hasZones || Arrays.stream(cluster.spareRowNodes(dc)).noneMatch(node -> node == drained)) {
      int index = hasZones ? Zoning.indexBeside(cluster, drained) : 50;
      ClusterConfig.Node added =
          cluster.shape.node(dc, index, Role.ROW).holding(cluster.layout.node(drained).holds());
      cluster.diary.note("add " + added.name());
      cluster.edit(file -> FileEdits.add(file, added));
    }
    cluster.diary.note("drain " + cluster.name(drained));
    cluster.edit(file -> NodeChanges.setDrained(file, List.of(cluster.name(drained)), true));
    if (run.random.nextInt(4) > 0) {
      run.linger(3000);
      var _ = run.commands.give(dc, Operator.call("rebalance", "{}"));
    }
  }

  @Override
  public void awaitEnd(Dc dc) {
    if (cluster.layout.node(drained).dc() == dc) {
      run.trial.operator.rebalance(dc, cluster.name(drained));
    }
  }
}
