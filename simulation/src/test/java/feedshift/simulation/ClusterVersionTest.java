package feedshift.simulation;

import static feedshift.core.config.ClusterVersion.NEWEST;
import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.VersionApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** When control records the cluster's version, and that the record lasts. */
class ClusterVersionTest {
  private static final Shape SHAPE = ErasureRun.FOUR_ROW_NODES;

  private final SimWorld world = new SimWorld(1);
  private final Cluster cluster = Cluster.growing(world, SHAPE, SHAPE.config(), new Diary(world));
  private final ErasureRun run =
      new ErasureRun(world, cluster, new App(cluster), new Operator(cluster));

  @Test
  void aNewClusterHasTheNewestVersionOnceItServes() {
    assertThat(informedNodes()).contains(cluster.nodes(EAST, Role.GATEWAY));
    assertThat(informedNodes()).contains(cluster.nodes(WEST, Role.LOG));
    assertThat(status(WEST).path("recorded").asString()).isEqualTo(NEWEST.release());
  }

  @ParameterizedTest
  @EnumSource(
      value = Role.class,
      names = {"LOG", "CONTROL", "GATEWAY", "LIST", "ROW"})
  void oneNodeOfTheOtherSideHoldsTheRecordBackUntilItIsUpgraded(Role role) {
    int old = cluster.nodes(WEST, role)[0];
    goBackToBeforeTheRecord(old);

    assertWaitsFor(old);
    cluster.kill(old);
    cluster.start(old);
    assertRecordedSoon();
  }

  @Test
  void aDeadNodeIsWaitedFor() {
    int dead = cluster.nodes(WEST, Role.ROW)[0];
    goBackToBeforeTheRecord(dead);
    cluster.kill(dead);

    assertWaitsFor(dead);
    cluster.start(dead);
    assertRecordedSoon();
  }

  @Test
  void aListNodeThatHoldsNothingCountsOnlyWhileItRuns() {
    run.operator().reach("start", "moved");
    run.operator().reach("finish", "finished");
    int retired = cluster.nodes(WEST, Role.LIST)[0];
    goBackToBeforeTheRecord(retired);

    assertWaitsFor(retired);
    cluster.kill(retired);
    assertRecordedSoon();
  }

  @Test
  void anAbandonedSideIsNotWaitedFor() {
    goBackToBeforeTheRecord(cluster.nodes(WEST, Role.ROW)[0]);
    run.abandonTheWest();
    assertRecordedSoon();
  }

  @Test
  void theRecordOutlastsARestartOfAllNodesAndReachesAnEmptyDisk() {
    run.seconds(3);
    int dead = cluster.nodes(WEST, Role.ROW)[0];
    int[] control = cluster.nodes(EAST, Role.CONTROL);
    cluster.kill(cluster.all());
    Arrays.stream(control).forEach(node -> world.disk(node).delete("roster"));
    cluster.start(Arrays.stream(cluster.all()).filter(node -> node != dead).toArray());

    assertRecordedSoon();
  }

  /** The rosters are then as release 0.9.3 left them, and one node answers as that release does. */
  private void goBackToBeforeTheRecord(int old) {
    UpgradeChore.forgetTheVersion(cluster);
    world.withdraw(old, VersionApi.OF_NODE);
    cluster.awaitReady(Duration.ofSeconds(30));
  }

  private void assertWaitsFor(int node) {
    run.seconds(10);
    assertThat(informedNodes()).isEmpty();
    assertThat(status(WEST).path("detail").asString()).endsWith("runs on " + cluster.name(node));
    assertThat(List.of(status(EAST).path("recorded"), status(EAST).path("detail")))
        .map(JsonNode::asString)
        .containsExactly("0.9.3", "version 0.13.0 waits until it runs on all nodes of the west");
  }

  private void assertRecordedSoon() {
    run.seconds(10);
    assertThat(informedNodes()).containsExactly(runningNodes().toArray());
    assertThat(status(EAST).path("detail").asString()).isEmpty();
  }

  private JsonNode status(Dc dc) {
    return run.admin(dc, "migration").json().path("cluster_version");
  }

  private int[] informedNodes() {
    return runningNodes().filter(node -> cluster.files.layoutOf(node).isAtLeast(NEWEST)).toArray();
  }

  private IntStream runningNodes() {
    return Arrays.stream(cluster.all()).filter(world::isUp);
  }
}
