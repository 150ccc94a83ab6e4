package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.simulation.Scenario.CROWD;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.core.sizing.ListBudget;
import feedshift.simhost.SimDisk;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** List nodes that hold a third more than their memory, under checked random traffic. */
class ListOverflowTest {
  private static final int NODE_MB = 8;
  private static final String TEXT = "overflowing ".repeat(333);
  private static final long POSTS =
      new ListBudget(NODE_MB << 20).roomBytes() * 4 / 3 / TEXT.length() / 10 * 10;

  @Test
  void aMoveRefusesNoWrite() {
    play(
        1,
        trial -> {
          App app = new App(trial.cluster);
          trial.operator.command(EAST, "start");
          writeAtOnce(trial, POSTS, 100);
          trial.operator.reach("start", "moved");
          assertThat(app.counter(EAST, "/v1/restaurants/" + App.RESTAURANT, "reviews"))
              .isEqualTo(POSTS + 100);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestartedNodeRebuildsPastItsMemory(boolean losesItsDisk) {
    play(
        2,
        trial -> {
          int node = trial.cluster.nodes(EAST, Role.LIST)[0];
          trial.clients.excusing(() -> {
            trial.cluster.kill(node);
            if (losesItsDisk) {
              trial.world.disk(node).wipe();
            }
            trial.cluster.start(node);
            trial.world.runFor(Duration.ofSeconds(5));
          });
          assertThat(
                  new App(trial.cluster).feed(EAST, "/v1/restaurants/" + App.RESTAURANT + "/feed"))
              .hasSize((int) POSTS)
              .allMatch(entry -> entry.get("text").asString().equals(TEXT));
          writeAtOnce(trial, POSTS, 10);
        });
  }

  @Test
  void aCopyWithDamagedTextsOnTheDiskIsBuiltAgainAndGivesNoWrongOne() {
    play(
        4,
        trial -> {
          SimDisk disk = trial.world.disk(trial.cluster.nodes(EAST, Role.LIST)[0]);
          List<byte[]> files = disk.namelessFiles();
          for (int file = 0; file < files.size(); file++) {
            String bytes = new String(files.get(file), ISO_8859_1);
            for (int at = 0; (at = bytes.indexOf("overflowing", at + 3000)) >= 0; ) {
              disk.damageNameless(file, at, 0);
            }
          }
          trial.clients.excusing(() -> {
            int gateway = new App(trial.cluster).gateway(EAST);
            // Its hot set would answer for the list node.
            trial.cluster.kill(gateway);
            trial.cluster.start(gateway);
            assertThat(
                    new App(trial.cluster)
                        .feed(EAST, "/v1/restaurants/" + App.RESTAURANT + "/feed"))
                .hasSize((int) POSTS)
                .allMatch(entry -> entry.get("text").asString().equals(TEXT));
            trial.world.runFor(Duration.ofSeconds(5));
          });
          writeAtOnce(trial, POSTS, 10);
        });
  }

  @Test
  void writesGoOnOnceADiskThatHadRefusedAFileIsWell() {
    play(
        5,
        trial -> {
          App app = new App(trial.cluster);
          SimDisk disk = trial.world.disk(trial.cluster.nodes(EAST, Role.LIST)[0]);
          long[] next = {POSTS};
          trial.clients.excusing(() -> {
            disk.setRefusesNameless(true);
            Http.Reply reply;
            do {
              reply = app.once(EAST, App.write(List.of(app.review(CROWD + next[0]++, 0, TEXT))));
              trial.world.runFor(Duration.ofMillis(50));
            } while (reply.status() == 200);
            trial.world.runFor(Duration.ofSeconds(5));
            disk.setRefusesNameless(false);
            trial.world.runFor(Duration.ofSeconds(5));
            writeAtOnce(trial, next[0], 200);
            assertThat(reply.text()).contains("whose disk takes only");
          });
        });
  }

  @Test
  void deletedTextsLeaveTheDisk() {
    play(
        3,
        trial -> {
          assertThat(overflowOf(trial)).contains("overflowing");
          deleteAll(trial);
          trial.world.runFor(Duration.ofSeconds(10));
          assertThat(overflowOf(trial).contains("overflowing")).isFalse();
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {11, 12, 13, 14})
  void itSurvivesAStormAndThenMovesAndRollsBack(long seed) {
    play(
        seed,
        trial -> {
          Nemesis nemesis = new Nemesis(trial.cluster, trial.operator::someState);
          trial.clients.excusing(() -> {
            nemesis.start();
            trial.world.runFor(Duration.ofSeconds(5));
            nemesis.stop();
          });
          trial.operator.reach("start", "moved");
          // A rollback uses no disk, so it needs room in memory.
          deleteAll(trial);
          trial.operator.reach("rollback", "idle");
        });
  }

  private static void play(long seed, Consumer<Trial> script) {
    Trial.play(
        seed,
        _ -> Shape.plain(NODE_MB << 20),
        ListOverflowTest::sized,
        trial -> {
          trial.clients.setRate(5);
          writeAtOnce(trial, 0, POSTS);
          trial.world.runFor(Duration.ofSeconds(3));
          for (Dc dc : Dc.values()) {
            assertThat(trial.world.disk(trial.cluster.nodes(dc, Role.LIST)[0]).namelessFiles())
                .isNotEmpty();
          }
          script.accept(trial);
        });
  }

  private static ClusterConfig sized(ClusterConfig config) {
    return config.withNodes(
        config.nodes().stream()
            .map(node -> node.roles().contains(Role.LIST) ? node.withHeapMb(NODE_MB) : node)
            .toList());
  }

  /** Each write must be taken at its first attempt. */
  private static void writeAtOnce(Trial trial, long first, long count) {
    App app = new App(trial.cluster);
    for (long id = first; id < first + count; id += 10) {
      List<String> reviews = App.each(id, 10, post -> app.review(CROWD + post, 0, TEXT));
      Http.Reply reply = app.once(EAST, App.write(reviews));
      assertThat(reply.status()).as(reply.text()).isEqualTo(200);
      trial.world.runFor(Duration.ofMillis(50));
    }
  }

  private static void deleteAll(Trial trial) {
    App app = new App(trial.cluster);
    app.save(EAST, App.each(0, POSTS, post -> app.delete(CROWD + post, 1, 0)));
  }

  private static String overflowOf(Trial trial) {
    StringBuilder all = new StringBuilder();
    for (byte[] file : trial.world.disk(trial.cluster.nodes(EAST, Role.LIST)[0]).namelessFiles()) {
      all.append(new String(file, ISO_8859_1));
    }
    return all.toString();
  }
}
