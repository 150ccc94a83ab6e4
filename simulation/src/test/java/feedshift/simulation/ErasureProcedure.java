package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.core.config.Sharding;
import java.util.Arrays;
import java.util.List;

/** What an operator may do to a cluster that has deleted texts in its logs, rows and archive. */
enum ErasureProcedure {
  ROW_DRAIN(EAST),
  SEAT_MOVE(EAST),
  SECOND_MOVE(EAST),
  STOPPED_LIST_NODES(EAST),
  ABANDON(EAST),
  REFILL(WEST);

  /** The data center whose erasure it can disturb. */
  final Dc dc;

  ErasureProcedure(Dc dc) {
    this.dc = dc;
  }

  ErasureRun startWithPosts() {
    ErasureRun run = ErasureRun.start(config -> withItsNodes(ErasureRun.withArchive(config)));
    run.postIntoTheArchive();
    run.fillTheLog();
    run.operator().reach("start", "moved");
    return run;
  }

  private ClusterConfig withItsNodes(ClusterConfig config) {
    return switch (this) {
      case SEAT_MOVE -> ErasureRun.withSpares(config);
      case SECOND_MOVE ->
          Resharding.withStore(config, ErasureRun.FOUR_ROW_NODES, Sharding.unsplit(3), 3);
      case ROW_DRAIN, STOPPED_LIST_NODES, ABANDON, REFILL -> config;
    };
  }

  void carryOut(ErasureRun run) {
    Cluster cluster = run.cluster();
    switch (this) {
      case ROW_DRAIN -> {
        String drained = cluster.name(cluster.nodes(dc, Role.ROW)[3]);
        cluster.layout.update(cluster.layout.config().withDrained(List.of(drained)));
        run.operator().rebalance(dc, drained);
      }
      case SEAT_MOVE -> {
        run.planSeats(3, 4, 5).finish();
        cluster.kill(Arrays.copyOf(cluster.nodes(dc, Role.LOG), 3));
      }
      case SECOND_MOVE -> {
        run.operator().reach("finish", "finished");
        Resharding.open(cluster, 1);
        run.operator().reach("start", "moved");
      }
      case STOPPED_LIST_NODES -> {
        run.operator().reach("finish", "finished");
        Arrays.stream(Dc.values()).forEach(side -> cluster.kill(cluster.nodes(side, Role.LIST)));
      }
      case ABANDON -> run.abandonTheWest();
      case REFILL -> {
        run.abandonTheWest();
        run.refillTheWest();
      }
    }
  }
}
