package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A move never takes the disk that a log on the same machine needs for writes. */
class SharedDiskTest {
  private static final long MIB = 1 << 20;
  private static final Shape SHAPE = Shape.plain(64 << 10);
  private static final int POSTS = 400;

  private final SimWorld world = new SimWorld(3);
  private final Cluster cluster = new Cluster(world, SHAPE, rowsOnTheLogNodes(), new Diary(world));
  private final App app = new App(cluster);
  private final Operator operator = new Operator(cluster);

  @BeforeEach
  void savePosts() {
    app.save(EAST, App.each(0, POSTS, id -> app.review(AUTHOR, id, noise(id))));
  }

  /** A text that a row file cannot pack into much less. */
  private static String noise(long seed) {
    byte[] bytes = new byte[6000];
    new Random(seed).nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  @Test
  void aMoveWaitsUntilItLeavesTheLogRoom() {
    leaveFree(300 * MIB);
    operator.command(EAST, "start");
    world.runFor(Duration.ofSeconds(10));
    assertThat(operator.shard(EAST, 0).get("detail").asString()).contains("disk is short");
    assertThat(operator.shard(EAST, 0).get("serving").asString()).isEqualTo("list");

    leaveFree(1000 * MIB);
    operator.awaitAll(EAST, "moved");
  }

  @Test
  void aDiskThatFillsInMidMoveStopsTheMoveAndNoWrite() {
    operator.command(EAST, "start");
    operator.awaitAll(EAST, "backfilling");
    leaveFree(129 * MIB);
    world.runFor(Duration.ofSeconds(20));
    assertWriteIsSaved();

    leaveFree(1000 * MIB);
    operator.awaitAll(EAST, "moved");
    assertThat(app.feed(EAST, OF_AUTHOR + "/posts")).hasSize(POSTS + 1);
  }

  @Test
  void copiesThatServeNothingMakeWayForTheLog() {
    operator.command(EAST, "start", "{\"cutover\": false}");
    operator.awaitAll(EAST, "ready");
    leaveFree(127 * MIB);
    world.runFor(Duration.ofSeconds(1));
    assertWriteIsSaved();

    leaveFree(1000 * MIB);
    operator.command(EAST, "cutover");
    operator.awaitAll(EAST, "moved");
    assertThat(app.feed(EAST, OF_AUTHOR + "/posts")).hasSize(POSTS + 1);
  }

  private void assertWriteIsSaved() {
    assertThat(app.once(EAST, App.write(List.of(app.photo(AUTHOR, POSTS)))).status())
        .isEqualTo(200);
  }

  private void leaveFree(long bytes) {
    Arrays.stream(cluster.nodes(EAST, Role.LOG))
        .mapToObj(world::disk)
        .forEach(disk -> disk.setCapacity(disk.usedBytes() + bytes));
  }

  private static ClusterConfig rowsOnTheLogNodes() {
    ClusterConfig apart = SHAPE.config();
    return apart.withNodes(
        apart.nodes().stream()
            .filter(node -> !node.roles().contains(Role.ROW))
            .map(node ->
                node.roles().contains(Role.LOG)
                    ? SHAPE.node(node.dc(), apart.nodes().indexOf(node), Role.LOG, Role.ROW)
                    : node)
            .toList());
  }
}
