package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Whatever becomes of the row nodes around a cutover, no page fails or takes long. */
class ShadowReadsTest {
  private static final Duration SLOW = Duration.ofMillis(300);

  @Test
  void aSlowRowStoreGetsNoShardUntilItIsQuick() {
    play(
        Duration.ofMillis(30),
        s -> {
          s.delayAnswersOf(s.east(Role.ROW), SLOW);
          s.operator.command(EAST, "start");
          awaitShard(
              s, shard -> shard.get("detail").asString().contains("shadow reads are much slower"));
          s.runMillis(2000);
          assertThat(s.operator.shard(EAST, 0).get("epoch").asInt()).isEqualTo(1);
          s.cluster.resetDelays();
          s.operator.awaitAll(EAST, "moved");
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGatewayThatReachesNoStoreNeitherHoldsNorUndoesTheCutover(boolean isBeforeIt) {
    Scenario.play(
        1,
        256 << 10,
        s -> {
          int cutOff = s.east(Role.GATEWAY)[1];
          s.app.save(EAST, s.app.review(Scenario.AUTHOR, 1, "read often"));
          Runnable stop = keepReading(s);
          if (!isBeforeIt) {
            s.operator.reach("start", "moved");
          }
          s.clients.excusing(() -> {
            s.world.partition(new int[] {cutOff}, s.east(Role.LIST));
            s.world.partition(new int[] {cutOff}, s.east(Role.ROW));
            s.operator.reach("start", "moved");
            s.runMillis(8000);
            assertThat(s.operator.shard(EAST, 0).get("epoch").asInt()).isEqualTo(2);
            stop.run();
            s.world.heal();
          });
        });
  }

  @Test
  void oneThatReachesOnlyTheListStoreHoldsItAndIsNamed() {
    play(
        Duration.ofMillis(30),
        s -> {
          int cutOff = s.east(Role.GATEWAY)[1];
          Runnable stop = keepReading(s);
          s.world.partition(new int[] {cutOff}, s.east(Role.ROW));
          s.operator.command(EAST, "start");
          String blame = "only the shadow reads of " + s.cluster.name(cutOff);
          awaitShard(s, shard -> shard.get("detail").asString().contains(blame));
          assertThat(s.operator.shard(EAST, 0).get("epoch").asInt()).isEqualTo(1);
          s.world.heal();
          s.operator.awaitAll(EAST, "moved");
          stop.run();
        });
  }

  /** Has every gateway asked for pages, whatever it answers. Returns what ends that. */
  private static Runnable keepReading(Scenario s) {
    AtomicBoolean isOver = new AtomicBoolean();
    readOn(s, isOver);
    return () -> isOver.set(true);
  }

  private static void readOn(Scenario s, AtomicBoolean isOver) {
    var page = new Http.Call("GET", Scenario.OF_AUTHOR + "/posts", "app", null, new byte[0]);
    if (!isOver.get()) {
      Arrays.stream(s.east(Role.GATEWAY))
          .forEach(gateway -> s.cluster.send(gateway, page, _ -> {}));
      s.world.after(Duration.ofMillis(25), () -> readOn(s, isOver));
    }
  }

  @Test
  void aShardThatIsRolledBackBesideADeadListNodeHoldsUpNoCutover() {
    Trial.play(
        1,
        _ -> Shape.plain(256 << 10),
        Pairing::withPartner,
        trial -> {
          Operator operator = trial.operator;
          trial.clients.setRate(100);
          trial.world.runFor(Duration.ofSeconds(2));
          trial.clients.excuseFailover();
          int dead = trial.cluster.nodes(EAST, Role.LIST)[1];
          trial.cluster.kill(dead);
          operator.command(EAST, "start", "{\"cutover\": false}");
          operator.awaitAll(EAST, "ready");
          operator.command(EAST, "rollback", "{\"shards\": [0]}");
          operator.await(EAST, shards -> shards.get(0).get("state").asString().equals("idle"));
          operator.command(EAST, "cutover");
          operator.awaitAll(EAST, "idle", "moved");
          trial.clients.excusing(() -> trial.cluster.start(dead));
        });
  }

  @Test
  void oneSlowRowNodeIsLeftOut() {
    play(
        Duration.ofMillis(30),
        s -> {
          s.delayAnswersOf(new int[] {s.east(Role.ROW)[1]}, SLOW);
          s.operator.command(EAST, "start");
          s.operator.awaitAll(EAST, "moved");
          s.runMillis(3000);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"backfilling", "ready", "moved"})
  void aRowNodeDies(String state) {
    play(
        Duration.ofSeconds(1),
        s -> {
          int victim = s.east(Role.ROW)[0];
          s.operator.command(EAST, "start");
          awaitShard(s, shard -> shard.get("state").asString().equals(state));
          s.cluster.kill(victim);
          s.operator.awaitAll(EAST, "moved");
          s.runMillis(1000);
          s.cluster.start(victim);
          s.operator.verify(EAST);
          assertThat(s.operator.shard(EAST, 0).get("epoch").asInt()).isEqualTo(2);
        });
  }

  @Test
  void aCopyThatFallsBehindIsComparedWithTheDigestThatPassed() {
    Scenario.play(
        1,
        256 << 10,
        s -> {
          s.app.save(
              EAST, App.each(0, 5000, id -> s.app.review(Scenario.CROWD + id % 50, id, "old")));
          s.runMillis(1000);
          s.operator.command(EAST, "start", "{\"cutover\":false}");
          awaitShard(s, shard -> shard.get("verifying").asBoolean());
          assertThat(s.operator.shard(EAST, 0).get("state").asString()).isEqualTo("backfilling");
          Arrays.stream(s.east(Role.LOG)).forEach(log -> s.world.cut(log, s.east(Role.ROW)[2]));
          long cutAt = s.world.nanoTime();
          s.operator.awaitAll(EAST, "ready");
          assertThat(s.operator.shard(EAST, 0).get("live").values()).hasSize(3);
          long passedCut = s.operator.shard(EAST, 0).get("verified_cut").asLong();
          s.world.heal();
          s.operator.await(
              EAST,
              shards -> shards.valueStream().allMatch(shard -> shard.get("live").size() == 4));
          s.runMillis(5000);
          assertThat(digests(s)).hasSizeGreaterThan(3 * s.cluster.layout.shards());
          // A lost transfer gets a second 5 s if another is answered just before its first ends.
          s.world.runFor(Duration.ofMillis(10_500).minusNanos(s.world.nanoTime() - cutAt));
          assertThat(digests(s))
              .hasSize(4 * s.cluster.layout.shards())
              .noneMatch(line -> line.contains("failed"));
          assertThat(s.operator.shard(EAST, 0).get("verified_cut").asLong()).isEqualTo(passedCut);
        });
  }

  private static List<String> digests(Scenario s) {
    return s.cluster
        .diary
        .text()
        .lines()
        .filter(line -> line.contains("digest") && line.contains("MiB"))
        .toList();
  }

  @Test
  void aPlainStartEndsWithoutACopyThatIsCutOffFromTheLog() {
    Scenario.play(
        1,
        256 << 10,
        s -> {
          s.app.save(
              EAST, App.each(0, 5000, id -> s.app.review(Scenario.CROWD + id % 50, id, "old")));
          s.runMillis(1000);
          s.operator.command(EAST, "start");
          awaitShard(s, shard -> shard.get("progress").asDouble() > 0);
          assertThat(s.operator.shard(EAST, 0).get("state").asString()).isEqualTo("backfilling");
          Arrays.stream(s.east(Role.LOG)).forEach(log -> s.world.cut(log, s.east(Role.ROW)[2]));
          s.operator.awaitAll(EAST, "moved");
          assertThat(s.operator.shard(EAST, 0).get("live").values()).hasSize(3);
          s.world.heal();
          s.operator.await(
              EAST,
              shards -> shards.valueStream().allMatch(shard -> shard.get("live").size() == 4));
        });
  }

  private static void awaitShard(Scenario s, Predicate<JsonNode> test) {
    s.operator.await(EAST, shards -> test.test(shards.get(0)));
  }

  private static void play(Duration longestPage, Consumer<Scenario> script) {
    Scenario.play(
        1,
        256 << 10,
        s -> {
          s.app.save(EAST, s.app.review(Scenario.AUTHOR, 1, "read often"));
          Runnable stop =
              s.app.watch(
                  EAST,
                  Scenario.OF_AUTHOR + "/posts",
                  (page, took) -> {
                    assertThat(page.status()).isEqualTo(200);
                    assertThat(took).isLessThan(longestPage);
                  });
          s.runMillis(1000);
          script.accept(s);
          stop.run();
        });
  }
}
