package feedshift.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.cli.sizing.LogPlanner;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.simhost.SimDisk;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Log seats move between nodes under traffic. Unless a fault is excused, no call may fail or be
 * slow.
 */
class LogSeatsTest {
  /** See {@link Trial}: such seeds have three spare log nodes on each side. */
  private static final long SEED = 7_000_000;

  private static void play(long seed, Consumer<Scenario> script) {
    Scenario.play(
        seed,
        64 << 10,
        s -> {
          s.app.save(Dc.EAST, App.each(0, 300, id -> s.app.photo(Scenario.CROWD + id, 1)));
          script.accept(s);
        });
  }

  private static int[] founders(Scenario s, Dc dc) {
    return Arrays.copyOf(s.cluster.nodes(dc, Role.LOG), 3);
  }

  private static int[] spares(Scenario s, Dc dc) {
    return Arrays.copyOfRange(s.cluster.nodes(dc, Role.LOG), 3, 6);
  }

  private static void moveTo(Scenario s, Dc dc, int... nodes) {
    Reseating reseating = new Reseating(s.cluster);
    reseating.useOnly(dc, nodes);
    reseating.finish();
  }

  @ParameterizedTest
  @ValueSource(longs = {SEED, -SEED})
  void bothSidesChangeAllTheirLogNodesAndAPurgeLeavesNoText(long seed) {
    play(
        seed,
        s -> {
          for (int id = 0; id < 60; id++) {
            s.app.save(Dc.EAST, s.app.review(Scenario.AUTHOR, id, Purges.text(id).repeat(20)));
          }
          s.runMillis(3000);
          for (Dc dc : Dc.values()) {
            moveTo(s, dc, spares(s, dc));
            s.cluster.kill(founders(s, dc));
          }
          assertThat(s.cluster.diary.counts())
              .doesNotContainKey("leftovers that an operator deleted");
          assertThat(Purges.search(s.cluster, Dc.EAST).get(0).toString().contains("east-log-0"))
              .as("a founder's archive has the text")
              .isEqualTo(seed < 0);

          s.app.save(Dc.EAST, App.each(0, 60, id -> s.app.delete(Scenario.AUTHOR, 100 + id, id)));
          for (Dc dc : Dc.values()) {
            Purges.purge(s.cluster, s.app, dc);
            assertThat(Purges.search(s.cluster, dc)).isEmpty();
          }
        });
  }

  @Test
  void aNodeWhoseDiskHangsHearsOfEveryMove() {
    play(
        SEED,
        s -> {
          SimDisk disk = s.world.disk(spares(s, Dc.EAST)[0]);
          disk.setHung(true);
          moveTo(s, Dc.WEST, spares(s, Dc.WEST));
          disk.setHung(false);
        });
  }

  @Test
  void seatsMoveBackToTheirFounders() {
    play(
        SEED,
        s -> {
          moveTo(s, Dc.EAST, spares(s, Dc.EAST));
          moveTo(s, Dc.EAST, founders(s, Dc.EAST));
          s.cluster.kill(spares(s, Dc.EAST));
          s.runMillis(3000);
        });
  }

  @Test
  void noSeatMovesWhileANodeThatAnswersLacksTheFile() {
    play(
        SEED,
        s -> {
          int gateway = s.cluster.nodes(Dc.WEST, Role.GATEWAY)[0];
          ClusterConfig before = s.cluster.files.newest();
          List<String> spare = List.of(s.cluster.name(spares(s, Dc.EAST)[0]));
          ClusterConfig after =
              LogPlanner.setDrained(before, Dc.EAST, spare, false).asEditOf(before);
          s.cluster.files.copy(
              after, IntStream.of(s.cluster.all()).filter(node -> node != gateway).toArray());
          s.runMillis(5000);
          assertThat(s.cluster.files.layoutOf(0).revocations().seats()).isEmpty();

          s.cluster.files.copy(after, gateway);
          new Reseating(s.cluster).finish();
          assertThat(s.cluster.files.layoutOf(gateway).revocations().seats()).isNotEmpty();
        });
  }

  @Test
  void foundersThatReturnOnOldDisksTakeNoSeatBack() {
    play(
        SEED,
        s -> {
          Disks old = Disks.of(s.cluster);
          moveTo(s, Dc.EAST, spares(s, Dc.EAST));
          old.putBack(founders(s, Dc.EAST));
          s.runMillis(5000);

          assertThat(s.world.disk(founders(s, Dc.EAST)[0]).list()).contains("log-0");
        });
  }

  @Test
  void aRefillReadsTheLogsOfFoundersThatTookWritesOnOldDisks() {
    SimWorld world = new SimWorld(SEED);
    Shape shape = Shape.plain(1 << 20);
    Cluster cluster =
        new Cluster(world, shape, Reseating.withSpares(shape.config(), shape, 3), new Diary(world));
    App app = new App(cluster);
    int[] logs = cluster.nodes(Dc.WEST, Role.LOG);
    world.runFor(Duration.ofSeconds(3));
    Disks old = Disks.of(cluster);
    Reseating reseating = new Reseating(cluster);
    reseating.useOnly(Dc.WEST, logs[3], logs[4], logs[5]);
    reseating.finish();
    cluster.cutLink();
    old.putBack(cluster.nodes(Dc.WEST));
    cluster.vouch(Dc.WEST);
    cluster.kill(logs[3], logs[4], logs[5]);
    app.save(Dc.WEST, app.photo(Scenario.AUTHOR, 1));
    world.heal();
    world.runFor(Duration.ofSeconds(3));
    cluster.start(logs);
    world.runFor(Duration.ofSeconds(5));
    cluster.refill(Dc.WEST);
    world.runFor(Duration.ofSeconds(10));

    for (int place = 0; place < 3; place++) {
      assertThat(world.disk(logs[place]).list())
          .filteredOn(name -> name.matches("before-refill-\\w+-log-\\d+\\.carried-over"))
          .hasSize(shape.partitions());
    }
    assertThat(cluster.stuckOldLogs(Dc.WEST)).isEmpty();
    cluster.awaitReady(Duration.ofSeconds(30));
    assertThat(app.counter(Dc.WEST, Scenario.OF_AUTHOR, "photos")).isEqualTo(1);
    assertThat(app.counter(Dc.EAST, Scenario.OF_AUTHOR, "photos")).isEqualTo(1);
  }

  @Test
  void aSideThatHasLostEveryDiskLearnsItsSeatsFromTheOther() {
    play(
        SEED,
        s -> {
          moveTo(s, Dc.WEST, spares(s, Dc.WEST));
          s.clients.awaitSettled();
          s.clients.losing(
              Dc.WEST,
              () -> {},
              () -> {
                IntStream.of(s.cluster.nodes(Dc.WEST)).forEach(node -> s.world.disk(node).wipe());
                s.cluster.start(s.cluster.nodes(Dc.WEST));
                s.cluster.kill(founders(s, Dc.WEST));
                s.runMillis(2000);
                s.cluster.refill(Dc.WEST);
                s.clients.noteRefill(Dc.WEST);
                s.app.save(Dc.WEST, s.app.photo(Scenario.AUTHOR, 1));
                s.cluster.start(founders(s, Dc.WEST));
              });
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {SEED + 1, -1_000_000_000 - SEED})
  void seatsMoveAmongRandomFaults(long seed) {
    assertThat(Trial.random(seed).cluster.diary.counts().get("log seats moved")).isPositive();
  }
}
