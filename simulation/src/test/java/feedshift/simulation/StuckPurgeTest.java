package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ControlApi;
import feedshift.core.config.Role;
import feedshift.simhost.SimObjectStore;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** A purge that cannot end says why in every status, since one without a reason renews patience. */
class StuckPurgeTest {
  private final ErasureRun run = ErasureRun.start(ErasureRun::withArchive);
  private final Cluster cluster = run.cluster();
  private final int[] logs = cluster.nodes(EAST, Role.LOG);

  @Test
  void anArchiveThatFailsFromTheStart() {
    run.post(EAST);
    cluster.archive.setState(SimObjectStore.State.DOWN);
    run.restartOn(run.snapshots());
    run.delete(EAST);
    run.app().answer(EAST, Purges.START);
    assertStuckOn("it cannot claim its archive");

    cluster.archive.setState(SimObjectStore.State.UP);
    assertEnds();
  }

  @Test
  void anArchiveThatHangs() {
    run.post(EAST);
    run.delete(EAST);
    cluster.archive.setDelay(Duration.ofSeconds(100));
    run.app().answer(EAST, Purges.START);
    run.seconds(70);
    assertStuckOn("its archive does not answer");

    cluster.archive.setDelay(Duration.ofMillis(2));
    assertEnds();
  }

  @Test
  void aMergeOfRowsThatNeverGoesOn() {
    run.postIntoRowFiles();
    run.delete(EAST);
    run.world().setThreadDelays(Duration.ofMillis(1), Duration.ofSeconds(150));
    run.app().answer(EAST, Purges.START);
    run.seconds(120);
    assertStuckOn("a file may hang");

    run.world().setThreadDelays(Duration.ofMillis(1), Duration.ofMillis(40));
    assertEnds();
  }

  @Test
  void aReplicaThatIsCutOffFromItsPeers() {
    run.post(EAST);
    run.seconds(2);
    run.world().partition(new int[] {logs[2]}, Arrays.copyOf(logs, 2));
    run.seconds(5);
    run.delete(EAST);
    run.app().answer(EAST, Purges.START);
    assertStuckOn("its log is behind");

    run.world().heal();
    assertEnds();
  }

  @Test
  void anotherSideThatDoesNotSayWhatItShows() {
    run.post(EAST);
    run.delete(EAST);
    run.seconds(2);
    run.world()
        .setLoss((from, to, method) ->
            method.equals(ControlApi.VISIBLE.name())
                && cluster.has(from, Role.GATEWAY)
                && cluster.layout.node(from).dc() != cluster.layout.node(to).dc());
    run.app().answer(EAST, Purges.START);
    assertStuckOn("does not say which deletes it shows");

    run.world().setLoss((_, _, _) -> false);
    assertEnds();
  }

  @Test
  void anotherSideThatDoesNotShowTheDeletes() {
    run.post(EAST);
    run.seconds(2);
    run.world().partition(logs, cluster.nodes(WEST, Role.LOG));
    run.delete(EAST);
    run.app().answer(EAST, Purges.START);
    assertStuckOn("has yet to show");

    run.world().heal();
    assertEnds();
  }

  private void assertStuckOn(String reason) {
    for (int poll = 0; poll < 24; poll++) {
      run.world().runFor(Duration.ofMillis(500));
      String status = run.admin(EAST, "purge").text();
      if (poll >= 16) {
        assertThat(status).contains("running", reason);
      }
    }
  }

  private void assertEnds() {
    Purges.await(cluster, run.app(), EAST);
    run.assertNoText(EAST);
  }
}
