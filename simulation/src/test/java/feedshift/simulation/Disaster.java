package feedshift.simulation;

import feedshift.core.Dc;
import feedshift.simhost.SimDisk;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Loses one data center at random, to empty or old disks, and refills it, often in a storm. */
final class Disaster {
  private Disaster() {}

  static void strike(Trial trial, RandomGenerator random) {
    Cluster cluster = trial.cluster;
    SimWorld world = trial.world;
    Dc dc = random.nextBoolean() ? Dc.EAST : Dc.WEST;
    int[] nodes = cluster.nodes(dc);
    List<SimDisk.Snapshot> old =
        Arrays.stream(nodes).mapToObj(node -> world.disk(node).snapshot()).toList();
    boolean goesBack = random.nextBoolean();
    cluster.diary.count("fault: data center " + (goesBack ? "goes back" : "is wiped"), 1);
    trial.clients.awaitSettled();
    trial.clients.losing(
        dc,
        () -> {
          if (random.nextBoolean()) {
            cluster.cutLink();
            world.runFor(Duration.ofMillis(random.nextInt(2000)));
          }
        },
        () -> {
          world.heal();
          for (int i = 0; i < nodes.length; i++) {
            world.disk(nodes[i]).wipe();
            if (goesBack) {
              world.disk(nodes[i]).restore(old.get(i));
            }
          }
          cluster.start(nodes);
          world.runFor(Duration.ofMillis(random.nextInt(2000)));
          cluster.refill(dc);
          if (random.nextBoolean()) {
            sufferStorm(trial, random);
          }
        });
  }

  private static void sufferStorm(Trial trial, RandomGenerator random) {
    Nemesis nemesis = new Nemesis(trial.cluster, _ -> "refilling");
    trial.clients.excusing(() -> {
      nemesis.start();
      trial.world.runFor(Duration.ofMillis(random.nextInt(1000, 6000)));
      nemesis.stop();
    });
  }
}
