package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.simulation.Scenario.CROWD;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LostListNodeTest {
  private static final int SHARDS = 12;

  /** It has four list nodes, and row nodes that build one shard at a time, slowly. */
  private static final Shape SHAPE =
      new Shape(
          1,
          SHARDS,
          3,
          3,
          4,
          false,
          1,
          16 << 20,
          25,
          Duration.ofMillis(60),
          Duration.ofMillis(1),
          Duration.ofMillis(400));

  @Test
  void shardsThatAreLostAmidTheBuildsMoveFirstAndTheOthersFollow() {
    Trial.play(
        1,
        _ -> SHAPE,
        trial -> {
          Cluster cluster = trial.cluster;
          App app = new App(cluster);
          app.save(EAST, App.each(CROWD, 500, author -> app.checkin(author, 1, author)));
          // Two row nodes are held back, or they might end all their builds before the loss.
          int[] late = Arrays.copyOf(cluster.nodes(EAST, Role.ROW), 2);
          trial.world.setLoss((from, _, method) ->
              (from == late[0] || from == late[1]) && method.matches("changes|relay"));
          trial.operator.command(EAST, "start");
          cluster.await(
              () -> trial.operator.shard(EAST, 0).path("progress").asDouble() >= 0.5 / 3,
              Duration.ofMinutes(1),
              () -> "the builds have not begun");
          int[] lost = {cluster.nodes(EAST, Role.LIST)[3]};
          trial.world.partition(lost, cluster.nodes(EAST, Role.LOG));
          cluster.kill(lost);
          cluster.start(lost);
          trial.operator.await(EAST, shards -> shards.toString().contains("its build waits"));
          trial.world.setLoss((_, _, _) -> false);

          cluster.await(() -> moved(trial).size() >= 3, Duration.ofMinutes(1), () -> "none moved");
          // Shards that were built before the loss move with them.
          assertThat(moved(trial)).contains(3, 7, 11);
          assertThat(inState(trial, "backfilling")).isNotEmpty();
          assertThat(trial.operator.shard(EAST, 0).path("live").toString())
              .doesNotContain(cluster.name(late[0]), cluster.name(late[1]));
          trial.operator.awaitAll(EAST, "moved");
          trial.world.heal();
          trial.operator.verify(EAST);
        });
  }

  private static List<Integer> moved(Trial trial) {
    return inState(trial, "moved");
  }

  private static List<Integer> inState(Trial trial, String state) {
    return IntStream.range(0, SHARDS)
        .filter(shard -> trial.operator.shard(EAST, shard).path("state").asString().equals(state))
        .boxed()
        .toList();
  }
}
