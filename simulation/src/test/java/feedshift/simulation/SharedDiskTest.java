package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ControlApi;
import feedshift.core.api.ShipApi;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Role;
import feedshift.simhost.SimDisk;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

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

  /** The third copy comes from a sibling's files, or from the log if no sibling lends any. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aThirdCopyLeavesTheLogItsRoomAndSaysSo(boolean isLent) {
    int third = moveWithoutTheThirdCopy();
    world.setLoss((_, _, method) -> !isLent && method.equals(ShipApi.LEND.name()));
    SimDisk disk = world.disk(third);
    disk.setCapacity(disk.usedBytes() + 513 * MIB);
    cluster.start(third);
    world.runFor(Duration.ofSeconds(30));
    assertThat(disk.freeBytes()).isGreaterThan(511 * MIB);
    assertThat(shards())
        .filteredOn(shard -> !shard.get("unverified").isEmpty())
        .isNotEmpty()
        .allMatch(shard -> shard.get("blocked").asBoolean())
        .allMatch(shard -> shard.get("detail").asString().contains("kept for the log; free some"));

    leaveFree(1000 * MIB);
    awaitThirdCopies();
  }

  @Test
  void aThirdCopyMakesWayForTheLogUntilItIsVerified() {
    int third = moveWithoutTheThirdCopy();
    SimDisk disk = world.disk(third);
    long without = disk.usedBytes();
    cluster.start(third);
    world.runUntil(() -> disk.usedBytes() > without + 2 * MIB, Duration.ofSeconds(30));
    // Without control's word it passes no verification.
    world.setLoss((from, _, method) -> from == third && method.equals(ControlApi.FOLLOW.name()));
    world.runFor(Duration.ofSeconds(2));
    disk.setCapacity(disk.usedBytes() + 127 * MIB);
    world.runFor(Duration.ofSeconds(1));
    assertThat(disk.freeBytes()).isGreaterThan(128 * MIB);

    world.setLoss((_, _, _) -> false);
    leaveFree(1000 * MIB);
    awaitThirdCopies();
  }

  private int moveWithoutTheThirdCopy() {
    int third = cluster.nodes(EAST, Role.ROW)[2];
    cluster.kill(third);
    operator.command(EAST, "start");
    operator.awaitAll(EAST, "moved");
    return third;
  }

  private List<JsonNode> shards() {
    return IntStream.range(0, SHAPE.shards()).mapToObj(it -> operator.shard(EAST, it)).toList();
  }

  private void awaitThirdCopies() {
    operator.await(EAST, all -> all.valueStream().allMatch(it -> it.get("unverified").isEmpty()));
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
