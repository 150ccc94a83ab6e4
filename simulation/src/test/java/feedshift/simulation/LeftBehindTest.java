package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.DcApi;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import feedshift.simhost.SimWorld.OldMachine;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Machines of the west run on, although they were abandoned or replaced. */
class LeftBehindTest {
  private final SimWorld world = new SimWorld(1);
  private final Cluster cluster = new Cluster(world, Shape.plain(64 << 20), new Diary(world));
  private final App app = new App(cluster);
  private final int[] logs = cluster.nodes(WEST, Role.LOG);

  @BeforeEach
  void start() {
    runSeconds(3);
  }

  /** Until then it cannot tell that from a partition, and a refill keeps what it took. */
  @ParameterizedTest
  @CsvSource({"LOG, LOG", "GATEWAY, GATEWAY", "LOG, CONTROL", "GATEWAY, LOG", "CONTROL, LOG"})
  void oneLinkBetweenAnyTwoNodesStopsAnAbandonedSide(Role inEast, Role inWest) {
    cluster.cutLink();
    runSeconds(12);
    cluster.askControl(EAST, DcApi.ABANDON_PEER);
    app.save(WEST, app.photo(AUTHOR, 1));

    int east = cluster.nodes(EAST, inEast)[0];
    int west = cluster.nodes(WEST, inWest)[0];
    world.heal(east, west);
    runSeconds(8);
    for (int gateway : cluster.nodes(WEST, Role.GATEWAY)) {
      Http.Reply reply = cluster.call(gateway, App.write(List.of(app.photo(AUTHOR, 2))));
      assertThat(reply.status()).isEqualTo(503);
      assertThat(reply.text()).contains("it was abandoned");
    }

    world.heal();
    refillTheWest();
    assertPhotosInBoth(1);
  }

  @Test
  void twoReplacedMachinesStopWithoutControlAndGiveTheirWritesBack() {
    cluster.cutLink();
    cluster.kill(logs[2]);
    app.save(WEST, app.photo(AUTHOR, 1));
    List<OldMachine> old =
        List.of(cluster.files.replace(logs[0], false), cluster.files.replace(logs[1], false));
    cluster.files.copy(cluster.files.newest(), cluster.all());

    world.partition(new int[] {logs[0], logs[1]}, cluster.nodes(WEST, Role.CONTROL));
    old.forEach(OldMachine::resume);
    runSeconds(20);
    assertThat(old).noneMatch(OldMachine::isUp);

    world.heal();
    cluster.start(logs);
    runSeconds(1);
    refillTheWest();
    for (int place = 0; place < old.size(); place++) {
      StoredCluster files = new StoredCluster(new TreeMap<>());
      files.copyFrom("old", old.get(place).disk());
      Folders folders = new Folders(files);
      cluster.kill(logs[place]);
      for (String log : folders.within("old", "log-\\d+")) {
        folders.put("old/" + log, cluster, logs[place], "before-refill-old-" + log);
      }
      cluster.start(logs[place]);
      cluster.awaitReady(Duration.ofSeconds(30));
    }
    assertPhotosInBoth(1);
  }

  /** One of the two has an empty disk, and so has known the node only by the newer file. */
  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true"})
  void twoControlNodesWithAnOlderFileOustNoSuccessor(boolean byHand, boolean restarts) {
    int row = cluster.nodes(WEST, Role.ROW)[0];
    int[] control = cluster.nodes(WEST, Role.CONTROL);
    ClusterConfig stale = cluster.files.newest();
    OldMachine old = cluster.files.replace(row, byHand);
    cluster.files.copy(cluster.files.newest(), cluster.all());
    cluster.kill(control[2]);
    world.disk(control[2]).wipe();
    cluster.start(control[2]);
    runSeconds(1);
    if (restarts) {
      cluster.kill(control[2]);
      cluster.start(control[2]);
      runSeconds(1);
    }
    cluster.files.copy(stale, control[1], control[2]);
    old.resume();
    runSeconds(3);

    cluster.files.copy(cluster.files.newest(), cluster.all());
    cluster.start(row);
    runSeconds(5);

    assertThat(old.isUp()).as("the old machine runs").isFalse();
    cluster.awaitReady(Duration.ofSeconds(30));
  }

  @Test
  void aGatewayThatRestartsBesideALeaderlessControlHeedsTheNotices() {
    int[] control = cluster.nodes(WEST, Role.CONTROL);
    cluster.kill(control[1], control[2]);
    world.partition(cluster.nodes(WEST), cluster.nodes(EAST, Role.CONTROL));
    runSeconds(12);
    cluster.askControl(EAST, DcApi.ABANDON_PEER);
    int gateway = cluster.nodes(WEST, Role.GATEWAY)[0];
    cluster.stop(gateway);
    world.runUntil(() -> !world.isUp(gateway), Duration.ofSeconds(30));
    cluster.start(gateway);
    runSeconds(8);

    for (int id = 1; id <= 20; id++) {
      Http.Reply reply = cluster.call(gateway, App.write(List.of(app.photo(AUTHOR, id))));
      assertThat(reply.status()).isEqualTo(503);
      assertThat(reply.text()).contains("abandoned");
      runSeconds(1);
    }
  }

  private void refillTheWest() {
    cluster.refill(WEST);
    cluster.awaitReady(Duration.ofSeconds(90));
  }

  private void assertPhotosInBoth(int due) {
    runSeconds(3);
    for (Dc dc : Dc.values()) {
      assertThat(app.counter(dc, Scenario.OF_AUTHOR, "photos")).isEqualTo(due);
    }
  }

  private void runSeconds(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }
}
