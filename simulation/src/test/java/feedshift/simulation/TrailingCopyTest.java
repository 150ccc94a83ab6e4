package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.simulation.Scenario.CROWD;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.LogApi;
import feedshift.core.api.ShipApi;
import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Shards cut over on two row copies, and something happens while the third follows. */
class TrailingCopyTest {
  private static final Shape SHAPE = Shape.plain(64 << 10);

  /** Why the third copy trails. */
  enum Cause {
    ONE_MACHINE,
    STARVED,
    DEAD
  }

  enum Event {
    KILL_IT,
    KILL_A_SIBLING,
    KILL_THE_LIST_NODE,
    KILL_CONTROL,
    ROLL_BACK,
    PURGE
  }

  static Stream<Arguments> stories() {
    return Stream.of(Cause.values())
        .flatMap(cause -> Stream.of(Event.values()).map(event -> Arguments.of(cause, event)));
  }

  @ParameterizedTest
  @MethodSource("stories")
  void itFollowsAndFinishWaitsForIt(Cause cause, Event event) {
    play(
        10L * cause.ordinal() + event.ordinal(),
        cause,
        trial -> {
          Purges purges = new Purges(trial.cluster);
          if (event == Event.PURGE) {
            purges.start();
          }
          Runnable mend = moveWithoutTheThird(trial, cause);
          trial.operator.command(EAST, "finish");
          trial.clients.excusing(() -> {
            mend.run();
            trial.world.runFor(Duration.ofMillis(trial.world.random().nextInt(600)));
            strike(trial, event);
          });
          trial.operator.await(
              EAST,
              shards -> {
                assertThat(shards).noneMatch(shard -> isFinished(shard) && hasNeverPassed(shard));
                return shards.valueStream().allMatch(TrailingCopyTest::isFinished);
              });
          trial.operator.verify(EAST);
          if (event == Event.PURGE) {
            purges.stop();
            purges.finish();
          }
        });
  }

  @Test
  void oneThatLosesAStepOfItsCatchUpIsNeverRead() throws ReflectiveOperationException {
    Plant.NEW_COPY_LOSES_A_STEP.run(LostStep.class);
  }

  static final class LostStep implements Runnable {
    @Override
    public void run() {
      for (Cause cause : List.of(Cause.ONE_MACHINE, Cause.DEAD)) {
        play(1, cause, trial -> loseAStep(trial, cause));
      }
    }

    /** The operator would take the mismatch for a bug, so this asks for the status by itself. */
    private static void loseAStep(Trial trial, Cause cause) {
      App app = new App(trial.cluster);
      Runnable mend = moveWithoutTheThird(trial, cause);
      PlantedBugs.loseAStepOfANewCopy();
      trial.clients.setRate(400);
      trial.clients.excusing(mend);
      Consumer<Predicate<List<JsonNode>>> await =
          test ->
              trial.cluster.await(
                  () ->
                      test.test(
                          app.answer(EAST, Operator.statusCall())
                              .json()
                              .get("shards")
                              .valueStream()
                              .toList()),
                  Duration.ofSeconds(30),
                  () -> app.answer(EAST, Operator.statusCall()).text());
      String third = trial.cluster.name(trial.cluster.nodes(EAST, Role.ROW)[2]);
      await.accept(shards ->
          shards.stream()
              .anyMatch(it -> it.get("mismatch").asString().contains(third + " differs")));
      trial.clients.setRate(20);
      await.accept(shards -> shards.stream().allMatch(it -> it.get("unverified").isEmpty()));
    }
  }

  private static void play(long seed, Cause cause, Consumer<Trial> script) {
    Trial.play(
        seed,
        _ -> SHAPE,
        config -> cause == Cause.ONE_MACHINE ? Shape.withRowsOnOneMachine(config) : config,
        trial -> {
          App app = new App(trial.cluster);
          app.save(EAST, App.each(0, 200, id -> app.review(CROWD + id, id, "x".repeat(1000))));
          trial.clients.setRate(40);
          trial.world.runFor(Duration.ofSeconds(1));
          script.accept(trial);
        });
  }

  /** Returns what ends the cause. */
  private static Runnable moveWithoutTheThird(Trial trial, Cause cause) {
    int third = trial.cluster.nodes(EAST, Role.ROW)[2];
    Runnable mend =
        switch (cause) {
          case ONE_MACHINE -> {
            // So small a copy would follow before the test could see it.
            trial.world.setLoss((_, _, method) -> method.equals(ShipApi.LEND.name()));
            yield () -> trial.world.setLoss((_, _, _) -> false);
          }
          case STARVED -> starve(trial.world, third);
          case DEAD -> {
            trial.cluster.kill(third);
            yield () -> trial.cluster.start(third);
          }
        };
    trial.operator.command(EAST, "start");
    trial.operator.awaitAll(EAST, "moved");
    assertThat(trial.operator.shard(EAST, SHAPE.shards() - 1).get("unverified"))
        .extracting(JsonNode::asString)
        .containsExactly(trial.cluster.name(third));
    return mend;
  }

  /** So small a copy often ends in time even so. The log therefore soon stops answering it. */
  private static Runnable starve(SimWorld world, int node) {
    Runnable feed = Stall.STARVED.begin(world, node);
    long cutOffAt = world.nanoTime() + Duration.ofSeconds(2).toNanos();
    world.setLoss((from, _, method) ->
        from == node && method.equals(LogApi.CHANGES.name()) && world.nanoTime() > cutOffAt);
    return () -> {
      feed.run();
      world.setLoss((_, _, _) -> false);
    };
  }

  private static void strike(Trial trial, Event event) {
    Cluster cluster = trial.cluster;
    int[] rows = cluster.nodes(EAST, Role.ROW);
    switch (event) {
      case KILL_IT -> restart(trial, rows[2]);
      case KILL_A_SIBLING -> restart(trial, rows[0]);
      case KILL_THE_LIST_NODE -> restart(trial, cluster.nodes(EAST, Role.LIST));
      case KILL_CONTROL -> restart(trial, cluster.nodes(EAST, Role.CONTROL));
      case ROLL_BACK -> {
        trial.operator.command(EAST, "rollback");
        trial.operator.awaitAll(EAST, "idle");
        trial.operator.command(EAST, "start");
        trial.operator.awaitAll(EAST, "moved");
        trial.operator.command(EAST, "finish");
      }
      case PURGE -> Purges.purge(cluster, new App(cluster), EAST);
    }
  }

  private static void restart(Trial trial, int... nodes) {
    trial.cluster.kill(nodes);
    trial.world.runFor(Duration.ofMillis(trial.world.random().nextInt(5000)));
    trial.cluster.start(nodes);
    trial.cluster.awaitReady(Duration.ofSeconds(30));
  }

  private static boolean isFinished(JsonNode shard) {
    return shard.get("state").asString().equals("finished");
  }

  private static boolean hasNeverPassed(JsonNode shard) {
    return !shard.get("unverified").isEmpty();
  }
}
