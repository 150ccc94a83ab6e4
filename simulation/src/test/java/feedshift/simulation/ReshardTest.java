package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import feedshift.core.config.Sharding;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Second moves under traffic: from 4 shards to 7, of which 2 hold the content, and then to 2. */
class ReshardTest {
  private static final Shape SHAPE = Shape.plain(1 << 20);

  /** No fault is recorded, so every call must be answered in time. */
  @Test
  void aSecondMoveIsRolledBackAndDoneAgainAndAThirdFollows() {
    play(trial -> {
      trial.clients.setRate(60);
      trial.operator.reach("start", "moved");
      assertThat(status(trial).at("/reshard/serving").asInt()).isOne();
      trial.operator.reach("rollback", "idle");
      assertThat(status(trial).at("/reshard/serving").asInt()).isZero();
      assertIsEmpty(trial, 1);

      trial.operator.reach("start", "moved");
      trial.operator.reach("finish", "finished");
      assertIsEmpty(trial, 0);
      trial.operator.reach("rollback", "idle");
      assertThat(status(trial).at("/shards/0/epoch").asInt()).isEqualTo(10);

      Resharding.finishAndOpen(trial, 2);
      trial.operator.reach("start", "moved");
      assertThat(status(trial).get("shards")).hasSize(2);
      assertThat(status(trial).at("/reshard/source_shards")).hasSize(7);
    });
  }

  @Test
  void aPurgeReachesBothStores() {
    play(trial -> {
      Purges purges = new Purges(trial.cluster);
      purges.start();
      trial.operator.reach("start", "moved");
      purges.stop();
      purges.finish();
      trial.operator.verify(EAST);
    });
  }

  @Test
  void aRefilledSideStartsOnTheSurvivorsStoreAndCanGoBack() {
    play(trial -> {
      Cluster cluster = trial.cluster;
      trial.operator.reach("start", "moved");
      trial.clients.losing(
          EAST,
          () -> {},
          () -> {
            Arrays.stream(cluster.nodes(EAST)).forEach(node -> trial.world.disk(node).wipe());
            cluster.start(cluster.nodes(EAST));
            cluster.refill(EAST);
            trial.clients.noteRefill(EAST);
          });
      trial.operator.awaitAll(EAST, "finished");
      assertThat(status(trial).at("/reshard/serving").asInt()).isOne();
      trial.operator.reach("rollback", "idle");
    });
  }

  @ParameterizedTest
  @ValueSource(longs = {Resharding.FIRST_SEED + 3, Resharding.FIRST_SEED + 4})
  void everyPromiseHoldsUnderRandomFaultsAndCommands(long seed) {
    assertThat(Trial.random(seed).cluster.diary.counts()).containsEntry("second moves opened", 2L);
  }

  private static void play(Consumer<Trial> script) {
    Trial.play(
        1,
        _ -> SHAPE,
        first ->
            Resharding.withStore(
                Resharding.withStore(first, SHAPE, new Sharding(7, 2), 4),
                SHAPE,
                Sharding.unsplit(2),
                3),
        trial -> {
          trial.clients.setRate(20);
          Resharding.finishAndOpen(trial, 1);
          script.accept(trial);
        });
  }

  private static JsonNode status(Trial trial) {
    trial.world.runFor(Duration.ofMillis(500));
    return new App(trial.cluster).answer(EAST, Operator.statusCall()).json();
  }

  private static void assertIsEmpty(Trial trial, int rowStore) {
    trial.world.runFor(Duration.ofSeconds(1));
    for (int node : trial.cluster.layout.ofRowStore(rowStore).nodes(EAST, Role.ROW)) {
      assertThat(trial.world.disk(node).files()).noneMatch(file -> file.startsWith("rows/"));
    }
  }
}
