package feedshift.simulation;

import feedshift.harness.history.Fault.Reach;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Takes a zone from a cluster that the row store serves, and brings it back with empty disks. After
 * a failover no call to the other zones' gateways may fail, and no saved event may be lost.
 */
final class ZoneLoss {
  private ZoneLoss() {}

  static void strike(Trial trial, RandomGenerator random) {
    int[] nodes = trial.cluster.absences.nodesInService().toArray();
    strike(trial, nodes[random.nextInt(nodes.length)], random.nextBoolean(), () -> {});
  }

  /** The zone of this node loses its power, or else its network, right after its last moments. */
  static void strike(Trial trial, int node, boolean losesPower, Runnable lastMoments) {
    Cluster cluster = trial.cluster;
    SimWorld world = trial.world;
    cluster.awaitReady(Overlap.PATIENCE);
    trial.clients.awaitSettled();
    lastMoments.run();
    int[] zone = Zoning.around(cluster, node);
    cluster.diary.note("a zone is lost: " + Arrays.stream(zone).mapToObj(cluster::name).toList());
    cluster.diary.count("fault: a zone alone loses its " + (losesPower ? "power" : "network"), 1);

    trial.clients.avoid(zone);
    trial.clients.excuseFailover();
    if (losesPower) {
      Arrays.stream(zone).forEach(world::powerLoss);
    } else {
      world.partition(zone, Zoning.outside(cluster, zone));
    }
    world.runFor(Duration.ofSeconds(9));

    trial.clients.excusing(
        Reach.MINORITY,
        () -> {
          cluster.kill(zone);
          Arrays.stream(zone).forEach(lost -> world.disk(lost).wipe());
          world.heal();
          cluster.start(zone);
        });
    trial.clients.avoid();
  }
}
