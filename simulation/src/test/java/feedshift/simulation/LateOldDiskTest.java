package feedshift.simulation;

import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.DcApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An old disk never joins the stopped group, and the first newest disk to return has lagged. */
class LateOldDiskTest {
  private final SimWorld world = new SimWorld(21);
  private final Cluster cluster = new Cluster(world, Shape.plain(1 << 20), new Diary(world));
  private final App app = new App(cluster);
  private final int[] logs = cluster.nodes(WEST, Role.LOG);

  @ParameterizedTest
  @CsvSource({"true, false", "false, true", "true, true"})
  void theSideServesAgainOnItsNewestDisks(boolean isLinkCut, boolean restartsLastMember) {
    savePhotos(0, 1);
    Disks older = Disks.of(cluster);
    savePhotos(1, 1);
    Disks old = Disks.of(cluster);
    cluster.kill(logs[2]);
    savePhotos(2, 3);
    Disks newest = Disks.of(cluster);
    if (isLinkCut) {
      cluster.cutLink();
    }
    old.putBack(logs);
    runSeconds(5);
    assertThat(app.once(WEST, App.read("/readyz")).text()).contains("has stopped");
    older.putBack(logs[1]);
    runSeconds(4);

    if (restartsLastMember) {
      cluster.kill(logs[0]);
    }
    for (int place : new int[] {2, 0, 1}) {
      newest.putBack(logs[place]);
      cluster.start(logs);
      runSeconds(4);
    }
    world.heal();

    cluster.awaitReady(Duration.ofSeconds(30));
    runSeconds(3);
    for (Dc dc : Dc.values()) {
      assertThat(app.counter(dc, Scenario.OF_AUTHOR, "photos")).isEqualTo(5);
    }
  }

  /** It has no leader, so no message of Raft makes it look at its mark again. */
  @Test
  void aMemberThatIsAloneWhenTheStopEndsKeepsNobodyOut() {
    savePhotos(0, 1);
    Disks old = Disks.of(cluster);
    savePhotos(1, 1);
    Disks newest = Disks.of(cluster);
    old.putBack(logs);
    runSeconds(5);
    world.setLoss((_, _, method) -> method.equals(DcApi.LOG_STATE.name()));
    newest.putBack(logs);
    runSeconds(3);
    world.setLoss((from, _, method) -> from == logs[0] && method.equals(DcApi.STATE.name()));
    runSeconds(3);
    assertThat(cluster.askControl(WEST, DcApi.STATE).isServing()).isTrue();

    cluster.kill(logs[1], logs[2]);
    world.setLoss((_, _, _) -> false);
    runSeconds(3);
    world.disk(logs[2]).wipe();
    newest.putBack(logs[1]);
    cluster.start(logs);

    cluster.awaitReady(Duration.ofSeconds(30));
    assertThat(app.counter(WEST, Scenario.OF_AUTHOR, "photos")).isEqualTo(2);
  }

  private void savePhotos(int from, int count) {
    App.each(from, count, id -> app.photo(AUTHOR, id)).forEach(photo -> app.save(WEST, photo));
    runSeconds(1);
  }

  private void runSeconds(int seconds) {
    world.runFor(Duration.ofSeconds(seconds));
  }
}
