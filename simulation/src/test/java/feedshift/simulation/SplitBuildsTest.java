package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.simulation.Scenario.CROWD;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** Two slow row machines divide the builds of their shards, and something happens meanwhile. */
class SplitBuildsTest {
  private static final int SHARDS = 16;
  private static final Shape SHAPE =
      new Shape(
          2,
          SHARDS,
          3,
          3,
          1,
          false,
          1,
          64 << 10,
          25,
          Duration.ofMillis(60),
          Duration.ofMillis(1),
          Duration.ofMillis(40));

  enum Event {
    KILL_THE_QUICK_NODE,
    RESTART_A_SLOW_NODE,
    RESTART_CONTROL,
    RESTART_THE_LIST_NODE,
    ROLL_BACK
  }

  @Test
  void theShardsCutOverBeforeEitherOfThemHasAllOfItsCopies() {
    play(
        0,
        trial -> {
          trial.operator.awaitAll(EAST, "moved");
          int[] rows = trial.cluster.nodes(EAST, Role.ROW);
          List<String> unverified =
              IntStream.range(0, SHARDS)
                  .mapToObj(shard -> trial.operator.shard(EAST, shard))
                  .flatMap(shard -> shard.get("unverified").valueStream())
                  .map(JsonNode::asString)
                  .toList();
          assertThat(unverified)
              .containsOnly(trial.cluster.name(rows[1]), trial.cluster.name(rows[2]));
        });
  }

  @ParameterizedTest
  @EnumSource
  void theMoveEndsWithAllCopiesVerified(Event event) {
    play(
        1 + event.ordinal(),
        trial -> {
          Cluster cluster = trial.cluster;
          int[] rows = cluster.nodes(EAST, Role.ROW);
          trial.clients.excusing(() -> {
            switch (event) {
              case KILL_THE_QUICK_NODE -> {
                cluster.kill(rows[0]);
                trial.operator.awaitAll(EAST, "moved");
                cluster.start(rows[0]);
              }
              case RESTART_A_SLOW_NODE -> restart(trial, rows[1]);
              case RESTART_CONTROL -> restart(trial, cluster.nodes(EAST, Role.CONTROL));
              case RESTART_THE_LIST_NODE -> restart(trial, cluster.nodes(EAST, Role.LIST));
              case ROLL_BACK -> {
                trial.operator.command(EAST, "rollback");
                trial.operator.awaitAll(EAST, "idle");
                trial.operator.command(EAST, "start");
              }
            }
            trial.operator.awaitAll(EAST, "moved");
            slowDown(trial, Duration.ZERO);
          });
        });
  }

  private static void play(long seed, Consumer<Trial> afterTheSplit) {
    Trial.play(
        seed,
        _ -> SHAPE,
        config -> config,
        trial -> {
          App app = new App(trial.cluster);
          app.save(EAST, App.each(0, 200, id -> app.review(CROWD + id, id, "x".repeat(1000))));
          trial.clients.setRate(10);
          trial.world.runFor(Duration.ofSeconds(1));
          slowDown(trial, Duration.ofSeconds(1));
          trial.operator.command(EAST, "start");
          trial.cluster.await(
              () -> trial.cluster.diary.text().contains("divide the builds"),
              Duration.ofSeconds(60),
              trial.cluster.diary::text);
          afterTheSplit.accept(trial);
          slowDown(trial, Duration.ZERO);
          trial.operator.command(EAST, "finish");
          trial.operator.awaitAll(EAST, "finished");
          trial.operator.verify(EAST);
        });
  }

  private static void slowDown(Trial trial, Duration delay) {
    int[] rows = trial.cluster.nodes(EAST, Role.ROW);
    trial.world.setBackgroundDelay(rows[1], delay);
    trial.world.setBackgroundDelay(rows[2], delay);
  }

  private static void restart(Trial trial, int... nodes) {
    trial.cluster.kill(nodes);
    trial.world.runFor(Duration.ofSeconds(1));
    trial.cluster.start(nodes);
  }
}
