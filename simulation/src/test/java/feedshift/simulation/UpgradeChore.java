package feedshift.simulation;

import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import java.time.Duration;
import java.util.Arrays;

/**
 * Has the cluster begin at the version of the last release, and record the newest in the middle of
 * the other procedures. All nodes run today's code, so one control node stands for an old one.
 */
final class UpgradeChore implements Chore {
  private final Overlap run;
  private final Cluster cluster;

  UpgradeChore(Overlap run) {
    this.run = run;
    cluster = run.cluster;
  }

  static boolean isIn(long seed) {
    return seed % 5 == 0 && !Zoning.isIn(seed);
  }

  /** Restarts all nodes with no recorded version, as release 0.9.3 leaves them. */
  static void forgetTheVersion(Cluster cluster) {
    cluster.kill(cluster.all());
    Arrays.stream(cluster.all()).forEach(node -> cluster.world.disk(node).delete("roster"));
    cluster.start(cluster.all());
  }

  @Override
  public void prepare() {
    int old = cluster.nodes(run.anySide(), Role.CONTROL)[0];
    cluster.world.setLoss((_, to, method) -> to == old && method.equals("node_version"));
    run.trial.clients.allowUpgradeRefusals();
    run.trial.clients.excusing(() -> {
      forgetTheVersion(cluster);
      cluster.awaitReady(Duration.ofSeconds(30));
    });
  }

  @Override
  public void begin() {
    boolean isRecorded =
        Arrays.stream(cluster.all()).filter(cluster.world::isUp).anyMatch(this::hasNewest);
    if (isRecorded && !run.has(Procedure.ABANDON)) {
      throw new AssertionError("the version was recorded beside an old node");
    }
    cluster.diary.note("the last node is upgraded");
    cluster.world.setLoss((_, _, _) -> false);
    cluster.diary.count("clusters that were upgraded", 1);
  }

  @Override
  public void awaitEnd(Dc dc) {
    cluster.await(
        () ->
            Arrays.stream(cluster.nodes(dc)).filter(cluster.world::isUp).allMatch(this::hasNewest),
        Overlap.PATIENCE,
        () -> "some nodes of the " + dc + " lack the newest version");
  }

  private boolean hasNewest(int node) {
    return cluster.files.layoutOf(node).isAtLeast(ClusterVersion.NEWEST);
  }
}
