package feedshift.simulation;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.core.config.Sharding;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Gives a simulated cluster further row stores. The world's nodes are fixed, so those of a later
 * store run from the start, and are drained until its move is due.
 */
final class Resharding {
  /** Seeds of eleven digits, of either sign, suffer their faults in a second move. */
  static final long FIRST_SEED = 10_000_000_000L;

  private Resharding() {}

  static ClusterConfig withRandomStores(ClusterConfig first, Shape shape, RandomGenerator random) {
    ClusterConfig config = first;
    for (int store = 1; store <= 2; store++) {
      int content = random.nextBoolean() ? 0 : random.nextInt(1, 4);
      Sharding sharding = new Sharding(random.nextInt(1, 7) + content, content);
      config =
          withStore(
              config,
              shape,
              sharding,
              store == 1 && random.nextBoolean() ? random.nextInt(4, 7) : 3);
    }
    return config;
  }

  static ClusterConfig withStore(
      ClusterConfig config, Shape shape, Sharding sharding, int nodesPerDc) {
    List<ClusterConfig.Node> nodes = new ArrayList<>(config.nodes());
    List<String> names = new ArrayList<>();
    for (Dc dc : config.dcs()) {
      for (int i = 0; i < nodesPerDc; i++) {
        int index = 100 * (config.reshards().size() + 1) + i;
        nodes.add(Zoning.placed(config, shape.node(dc, index, Role.ROW)));
        names.add(nodes.getLast().name());
      }
    }
    List<String> drained = new ArrayList<>(config.drained());
    drained.addAll(names);
    List<ClusterConfig.Reshard> stores = new ArrayList<>(config.reshards());
    stores.add(new ClusterConfig.Reshard(sharding, names));
    return config.withNodes(nodes).withReshards(stores).withDrained(drained);
  }

  /** Finishes the move that is open, and then opens the one to a row store. */
  static void finishAndOpen(Trial trial, int rowStore) {
    trial.operator.reach("start");
    trial.operator.reach("cutover", "moved", "finished");
    trial.operator.reach("finish", "finished");
    open(trial.cluster, rowStore);
  }

  /** Does what {@code feedshift reshard} does. */
  static void open(Cluster cluster, int rowStore) {
    cluster.diary.note("reshard to " + cluster.layout.config().shardingOf(rowStore));
    cluster.letIn(cluster.layout.config().reshards().get(rowStore - 1).nodes());
    for (Dc dc : Dc.values()) {
      for (int gateway : cluster.nodes(dc, Role.GATEWAY)) {
        cluster.await(
            () -> {
              Http.Reply reply = cluster.call(gateway, Operator.statusCall());
              return reply.status() == 200
                  && reply.json().at("/reshard/target").asInt(0) == rowStore;
            },
            Duration.ofSeconds(20),
            () -> "the " + dc + " does not open row store " + rowStore);
      }
    }
    cluster.diary.count("second moves opened", 1);
  }
}
