package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Faults that random seeds or real runs found, scripted so that no change of timing can hide them.
 */
class FoundFaultsTest {
  private static final long HEAP = 256 << 10;

  /** The least heap and the slowest threads that a seed can draw. */
  private static final Shape CRAMPED =
      new Shape(
          1,
          2,
          3,
          3,
          1,
          false,
          2,
          16 << 10,
          10,
          Duration.ofMillis(120),
          Duration.ofMillis(5),
          Duration.ofMillis(100));

  /** A finish waited for a readable row copy, and so kept the rebuilt ones from being verified. */
  @Test
  void aFinishThatWaitsLetsRebuiltRowCopiesBeVerified() {
    Scenario.play(
        1,
        HEAP,
        s -> {
          s.operator.reach("start", "moved");
          s.clients.excusing(() -> {
            int[] rows = s.east(Role.ROW);
            s.cluster.kill(rows);
            Arrays.stream(rows).forEach(node -> s.world.disk(node).wipe());
            s.runMillis(1000);
            s.operator.command(EAST, "finish");
            s.cluster.start(rows);
            s.operator.awaitAll(EAST, "finished");
          });
        });
  }

  @Test
  void aWriteWhoseAnswerIsLostIsNotCalledADuplicate() {
    Scenario.play(
        1,
        HEAP,
        s ->
            s.clients.excusing(() -> {
              int gateway = s.east(Role.GATEWAY)[0];
              int leader =
                  s.cluster.layout.logReplicas(EAST, s.cluster.layout.partitionOf(AUTHOR))[0];
              Http.Call write = App.write(List.of(s.app.review(AUTHOR, 1, "once")));
              // Behind another append, the write would never reach this leader.
              s.clients.setRate(0);
              s.runMillis(1000);
              s.world.cut(leader, gateway);
              s.world.after(Duration.ofMillis(100), () -> s.cluster.kill(leader));
              assertThat(s.cluster.call(gateway, write).text())
                  .isEqualTo("{\"saved\":1,\"duplicates\":0}");
              assertThat(s.cluster.call(gateway, write).json().get("duplicates").asInt()).isOne();
              s.world.heal();
              s.cluster.start(leader);
            }));
  }

  /** The log's inbox shrank with the heap, until it held only a few requests. */
  @Test
  void aLogNodeWithATinyHeapTakesABurstOfWrites() {
    Scenario.play(
        1,
        16 << 10,
        s -> {
          List<Integer> statuses = new ArrayList<>();
          for (String review :
              App.each(0, 40, id -> s.app.review(Scenario.CROWD, id, "x".repeat(3000)))) {
            s.cluster.send(
                s.app.gateway(EAST),
                App.write(List.of(review)),
                reply -> statuses.add(reply.status()));
          }
          s.runMillis(1000);

          assertThat(statuses).hasSize(40).containsOnly(200);
        });
  }

  @Test
  void aCutThatLacksOldEventsIsNotServed() {
    Scenario.play(
        2,
        HEAP,
        s -> {
          s.clients.excusing(() -> {
            s.world.partition(s.east(Role.LOG), s.east(Role.CONTROL));
            s.app.save(EAST, s.app.review(AUTHOR, 1, "unknown to control"));
            s.runMillis(3001);
            assertThat(s.app.once(EAST, App.read(OF_AUTHOR + "/posts")).status()).isEqualTo(503);
            s.world.heal();
          });
          assertThat(s.app.feed(EAST, OF_AUTHOR + "/posts")).hasSize(1);
        });
  }

  @Test
  void aRebuildSoonRepeatsACallThatWasLostAfterManyRefusals() {
    Scenario.play(
        4,
        HEAP,
        s -> {
          s.runMillis(1000);
          s.clients.excusing(() -> {
            int[] list = s.east(Role.LIST);
            s.cluster.kill(s.east(Role.LOG));
            s.cluster.kill(list);
            s.cluster.start(list);
            s.runMillis(1000);
            s.world.partition(list, s.east(Role.LOG));
            s.cluster.start(s.east(Role.LOG));
            s.runMillis(100);
            s.world.heal();
            s.cluster.awaitReady(Duration.ofSeconds(6));
          });
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6, 7})
  void aRowStoreThatFailsItsReadersLosesItsShardsUntilItRecovers(int seed) {
    Scenario.play(
        seed,
        HEAP,
        s -> {
          s.clients.setRate(80);
          s.operator.reach("start", "moved");
          s.clients.excusing(() -> {
            for (int row : s.east(Role.ROW)) {
              for (int gateway : s.east(Role.GATEWAY)) {
                s.cluster.slowDown(row, gateway, Duration.ofSeconds(2));
              }
            }
            s.runMillis(10_000);
            for (int shard = 0; shard < s.cluster.layout.shards(); shard++) {
              assertThat(s.operator.shard(EAST, shard).get("epoch").asInt()).isEqualTo(3);
            }
            assertThat(s.app.once(EAST, App.read(OF_AUTHOR + "/posts")).status()).isEqualTo(200);
            s.cluster.resetDelays();
          });
          s.operator.awaitAll(EAST, "moved");
          assertThat(s.operator.shard(WEST, 0).get("epoch").asInt()).isEqualTo(2);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoneRowCopyServesAfterARestartButNotAfterARebuild(boolean losesDisk) {
    Scenario.play(
        8,
        HEAP,
        s -> {
          s.operator.reach("start", "moved");
          s.operator.reach("finish", "finished");
          s.clients.excusing(() -> {
            int[] rows = s.east(Role.ROW);
            s.cluster.kill(rows);
            if (losesDisk) {
              s.world.disk(rows[0]).wipe();
            }
            s.cluster.start(rows[0]);
            s.world.runUntil(() -> s.cluster.isReady(rows[0]), Duration.ofSeconds(10));
            assertThat(s.app.once(EAST, App.read(OF_AUTHOR + "/posts")).status())
                .isEqualTo(losesDisk ? 503 : 200);
            s.cluster.start(rows);
          });
        });
  }

  @Test
  void aRebuiltRowNodeIsReadyOnlyOnceItCanServeAlone() {
    Scenario.play(
        9,
        HEAP,
        s -> {
          s.operator.reach("start", "moved");
          s.operator.reach("finish", "finished");
          s.clients.excusing(() -> {
            int[] rows = s.east(Role.ROW);
            s.cluster.kill(rows[0]);
            s.world.disk(rows[0]).wipe();
            s.cluster.start(rows[0]);
            s.world.runUntil(() -> s.cluster.isReady(rows[0]), Duration.ofSeconds(10));
            s.cluster.kill(rows[1], rows[2]);
            s.runMillis(1000);
            assertThat(s.app.once(EAST, App.read(OF_AUTHOR + "/posts")).status()).isEqualTo(200);
            s.cluster.start(rows);
          });
        });
  }

  /** An export has no deadline, so only silence may end the client's wait. */
  @Test
  void anExportThatTakesLongerThanACallMayIsWhole() {
    Scenario.play(
        1,
        CRAMPED,
        s -> {
          s.clients.setRate(160);
          s.runMillis(60_000);
          long began = s.world.nanoTime();
          var export = new Http.Call("GET", "/v1/admin/export", "admin", null, new byte[0]);

          assertThat(s.app.once(EAST, export).status()).isEqualTo(200);
          assertThat(Duration.ofNanos(s.world.nanoTime() - began))
              .isGreaterThan(Cluster.CLIENT_TIMEOUT);
        });
  }

  @Test
  void aFrozenReplicaDoesNotHoldUpAQuietMirror() {
    Scenario.play(
        3,
        HEAP,
        s -> {
          s.clients.stop();
          int[] frozen = {s.east(Role.LOG)[2], s.east(Role.CONTROL)[2]};
          Arrays.stream(frozen).forEach(s.world::pause);
          s.runMillis(3000);
          for (int id = 0; id < 30; id++) {
            s.runMillis(s.world.random().nextInt(1000));
            s.app.save(EAST, s.app.review(AUTHOR, id, "prompt"));
            s.runMillis(400);
            assertThat(s.app.counter(WEST, OF_AUTHOR, "reviews")).isEqualTo(id + 1);
          }
          Arrays.stream(frozen).forEach(s.world::resume);
        });
  }
}
