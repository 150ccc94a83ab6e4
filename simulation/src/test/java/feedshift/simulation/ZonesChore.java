package feedshift.simulation;

import feedshift.cli.sizing.LogPlanner;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.core.placement.ZoneRisk;
import java.util.List;

/** Does what {@code zones name}, {@code zones mend} and {@code nodes rebalance} do. */
final class ZonesChore implements Chore {
  private final Overlap run;
  private final Cluster cluster;

  ZonesChore(Overlap run) {
    this.run = run;
    cluster = run.cluster;
  }

  @Override
  public void begin() {
    cluster.diary.note("name the zones");
    cluster.edit(Zoning::named);
    for (Dc dc : cluster.layout.config().dcs()) {
      run.linger(2000);
      cluster.diary.note("mend the " + dc);
      cluster.edit(file -> LogPlanner.mend(file, dc));
      if (cluster.absences.isInService(dc)) {
        var _ = run.commands.give(dc, Operator.call("rebalance", "{}"));
      }
    }
    cluster.diary.count("clusters that named their zones", 1);
  }

  @Override
  public void awaitEnd(Dc dc) {
    new Reseating(cluster).finish();
    run.trial.operator.rebalance(dc, "");
    int running =
        cluster
            .absences
            .nodesInService()
            .filter(it -> cluster.has(it, Role.LOG))
            .max()
            .orElseThrow();
    List<ZoneRisk> risks = ZoneRisk.ofSeats(cluster.files.layoutOf(running), dc);
    if (!risks.isEmpty()) {
      throw new AssertionError("the seats are not mended: " + risks);
    }
  }
}
