package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log replica that answers is not yet a log that is as its caller thinks. */
class ChangedLogTest {
  private final SimWorld world = new SimWorld(51);
  private final Cluster cluster = new Cluster(world, Shape.plain(1 << 20), new Diary(world));
  private final App app = new App(cluster);

  /** Both histories are as long. The delays meet the stores' own samples at any point. */
  @ParameterizedTest
  @CsvSource({"false,0", "false,700", "false,1400", "true,0", "true,700", "true,1400"})
  void noReadShowsTheOldHistoryOnceTheRightLogIsReady(boolean isMoved, int delayMillis) {
    if (isMoved) {
      new Operator(cluster).reach("start", "moved");
    }
    int[] logs = cluster.nodes(WEST, Role.LOG);
    Disks old = Disks.of(cluster);
    cluster.cutLink();
    app.save(WEST, app.photo(AUTHOR, 0));
    Disks newest = Disks.of(cluster);
    old.putBack(cluster.nodes(WEST));
    cluster.vouch(WEST);
    app.save(WEST, app.photo(AUTHOR, 100));
    world.runFor(Duration.ofMillis(5000 + delayMillis));
    assertThat(app.get(WEST, OF_AUTHOR + "/posts/100").status()).isEqualTo(200);

    newest.putBack(logs);
    world.runUntil(() -> Arrays.stream(logs).anyMatch(cluster::isReady), Duration.ofSeconds(10));

    assertThat(app.get(WEST, OF_AUTHOR + "/posts/100").status()).isEqualTo(404);
    assertThat(app.get(WEST, OF_AUTHOR + "/posts/0").status()).isEqualTo(200);
  }

  /** Both histories are as long, and the stores can compare nothing with the log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStoreThatCannotProveItsHistoryAnswersNothing(boolean isMoved) {
    if (isMoved) {
      new Operator(cluster).reach("start", "moved");
    }
    Disks old = Disks.of(cluster);
    cluster.cutLink();
    app.save(WEST, app.photo(AUTHOR, 0));
    Disks newest = Disks.of(cluster);
    old.putBack(cluster.nodes(WEST));
    cluster.vouch(WEST);
    app.save(WEST, app.photo(AUTHOR, 100));
    world.runFor(Duration.ofSeconds(5));
    assertThat(app.get(WEST, OF_AUTHOR + "/posts/100").status()).isEqualTo(200);

    world.setLoss((from, _, method) ->
        method.equals("checksums")
            && (cluster.has(from, Role.LIST) || cluster.has(from, Role.ROW)));
    newest.putBack(cluster.nodes(WEST, Role.LOG));
    world.runFor(Duration.ofSeconds(5));
    assertThat(app.once(WEST, App.read(OF_AUTHOR + "/posts")).status()).isEqualTo(503);

    world.setLoss((_, _, _) -> false);
    assertThat(app.get(WEST, OF_AUTHOR + "/posts").json().at("/entries/0/id").asString())
        .isEqualTo("0");
    assertThat(app.get(WEST, OF_AUTHOR + "/posts/100").status()).isEqualTo(404);
  }

  /** The stores are not asked in time, and control does not hear that the log has restarted. */
  @Test
  void aLogWhoseStoresAreSilentIsNotReadyBeforeItsNewEra() {
    int[] logs = cluster.nodes(WEST, Role.LOG);
    Disks old = Disks.of(cluster);
    cluster.cutLink();
    app.save(WEST, app.photo(AUTHOR, 0));
    Disks newest = Disks.of(cluster);
    old.putBack(cluster.nodes(WEST));
    cluster.vouch(WEST);
    app.save(WEST, app.photo(AUTHOR, 100));
    world.runFor(Duration.ofSeconds(5));

    world.setLoss((from, _, method) ->
        method.matches("compare_copies|log_report")
            || (method.equals("checksums") && cluster.has(from, Role.LIST)));
    newest.putBack(logs);
    world.runFor(Duration.ofSeconds(3));
    assertThat(Arrays.stream(logs)).noneMatch(cluster::isReady);

    world.setLoss((_, _, method) -> method.equals("compare_copies"));
    world.runUntil(() -> Arrays.stream(logs).allMatch(cluster::isReady), Duration.ofSeconds(10));
    assertThat(Arrays.stream(logs)).allMatch(cluster::isReady);
    assertThat(app.get(WEST, OF_AUTHOR + "/posts/100").status()).isEqualTo(404);
  }

  /** The only replica that the mirror reaches lags, and keeps saying that there is no news. */
  @Test
  void aLaggingReplicasAnswerDoesNotHideThatTheSidesAreParted() {
    world.runFor(Duration.ofSeconds(6));
    int[] replicas = cluster.layout.logReplicas(EAST, cluster.layout.partitionOf(AUTHOR));
    world.partition(new int[] {replicas[2]}, new int[] {replicas[0], replicas[1]});
    world.setLoss((_, to, method) ->
        method.equals("mirror_pull") && (to == replicas[0] || to == replicas[1]));
    world.runFor(Duration.ofSeconds(4));
    app.save(EAST, app.photo(AUTHOR, 0));
    world.runFor(Duration.ofSeconds(5));

    Http.Reply reply = app.once(WEST, App.read(OF_AUTHOR + "/counters"));

    assertThat(reply.status()).isEqualTo(200);
    assertThat(reply.headerMap()).containsKey("Feedshift-Behind");
  }
}
