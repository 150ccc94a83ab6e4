package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Role;
import feedshift.core.config.View;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * What a list node of 8 MiB has held, it holds again, though a replay would write far more entries
 * than live steps did.
 */
class HoldsAgainTest {
  private static final int NODE_MB = 8;
  private static final long FIRST_AUTHOR = 1_500_000;
  private static final long FIRST_READER = 2_000_000;
  private static final int AUTHORS = 4;
  private static final int POSTS = 256;
  private static final int READERS = 440;

  private final SimWorld world = new SimWorld(5);
  private Cluster cluster;
  private App app;
  private Operator operator;
  private long nextId;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestartLeavesRoomForWrites(boolean losesItsDisk) {
    start(4);
    importPopularPosts(2);
    fillWithLikes(0.78);
    double before = fullness();

    for (int restart = 0; restart < 3; restart++) {
      restartListNode(losesItsDisk);
      assertThat(fullness()).isLessThan(before + 0.05);
      assertServes(2);
    }
  }

  @Test
  void aRollbackFitsWhatTheNodeHeld() {
    start(4);
    importPopularPosts(AUTHORS);
    assertThat(fullness()).isLessThan(0.6);
    operator.reach("start", "moved");
    operator.reach("finish", "finished");

    operator.reach("rollback", "idle");

    assertThat(fullness()).isLessThan(0.85);
    assertServes(AUTHORS);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "false, true", "false, false"})
  void aRestartInAPartialMoveKeepsTheWayBack(boolean hasAView, boolean losesItsDisk) {
    start(4, hasAView ? new View[] {View.LIKES} : new View[0]);
    importPopularPosts(AUTHORS);
    fillWithLikes(0.78);
    operator.command(EAST, "start", "{\"shards\":[0,1]}");
    operator.await(
        EAST,
        all ->
            all.valueStream().limit(2).allMatch(it -> it.get("state").asString().equals("moved")));

    restartListNode(losesItsDisk);

    operator.reach("rollback", "idle");
    assertThat(fullness()).isLessThan(0.85);
    assertServes(AUTHORS);
  }

  @Test
  void aSingleShardThatNearlyFillsItsNodeIsRebuilt() {
    start(1);
    fillWithLikes(0.9);

    restartListNode(false);

    assertServes(0);
  }

  @Test
  void ordinaryFeedsThatNearlyFillTheNodeKeepTheirEntries() {
    start(4);
    app.save(
        EAST,
        App.each(0, 4000, i -> app.follow(FIRST_READER + i / 20, i, FIRST_AUTHOR + i * 7 % 100)));
    while (fullness() < 0.9) {
      app.save(EAST, App.each(nextId, 50, id -> app.photo(FIRST_AUTHOR + id % 100, id)));
      nextId += 50;
      world.runFor(Duration.ofMillis(500));
    }

    restartListNode(false);

    assertThat(status().get("shards").values())
        .allMatch(
            shard -> shard.get("detail").asString().isEmpty() && shard.get("live").size() == 1);
  }

  @Test
  void thePlanCountsTheEntriesThatReferencesStandFor() {
    start(4);
    importFollows(AUTHORS);
    importPostsThatPackBadly();
    JsonNode plan =
        app.answer(EAST, new Http.Call("GET", "/v1/admin/plan", "admin", null, new byte[0])).json();

    operator.reach("start", "moved");

    int row = cluster.nodes(EAST, Role.ROW)[0];
    long used = world.disk(row).usedBytes();
    assertThat(plan.get("peaks").values())
        .filteredOn(peak -> peak.get("role").asString().equals("row"))
        .hasSize(3)
        .allSatisfy(peak -> assertThat(peak.get("peak_bytes").asLong()).isBetween(used, 2 * used));
  }

  private void start(int shards, View... views) {
    Shape shape =
        new Shape(
            2,
            shards,
            3,
            3,
            1,
            false,
            2,
            NODE_MB << 20,
            25,
            Duration.ofMillis(60),
            Duration.ofMillis(1),
            Duration.ofMillis(40));
    ClusterConfig config = shape.config().withViews(List.of(views));
    List<ClusterConfig.Node> nodes =
        config.nodes().stream()
            .map(node -> node.roles().contains(Role.LIST) ? node.withHeapMb(NODE_MB) : node)
            .toList();
    cluster = new Cluster(world, shape, config.withNodes(nodes), new Diary(world));
    app = new App(cluster);
    operator = new Operator(cluster);
  }

  /** The plan cannot know how well a row file will pack the entries, so it expects the worst. */
  private void importPostsThatPackBadly() {
    SplittableRandom random = new SplittableRandom(1);
    for (long author = FIRST_AUTHOR; author < FIRST_AUTHOR + AUTHORS; author++) {
      long id = author;
      app.save(
          EAST,
          App.each(
              0,
              POSTS,
              _ ->
                  "{\"actor\":%d,\"id\":%d,\"time\":%d,\"type\":\"checkin\",\"restaurant\":%d}"
                      .formatted(
                          id,
                          random.nextLong(Long.MAX_VALUE),
                          random.nextLong(1_700_000_000_000L, 1_730_000_000_000L),
                          random.nextInt(1, 1_000_000))));
    }
    world.runFor(Duration.ofSeconds(3));
  }

  private void importFollows(int authors) {
    app.save(
        EAST,
        App.each(
            0,
            (long) authors * READERS,
            i -> app.follow(FIRST_READER + i / authors, i, FIRST_AUTHOR + i % authors)));
    world.runFor(Duration.ofSeconds(3));
  }

  private void importPopularPosts(int authors) {
    importFollows(authors);
    for (long author = FIRST_AUTHOR; author < FIRST_AUTHOR + authors; author++) {
      long id = author;
      app.save(EAST, App.each(0, POSTS, post -> app.photo(id, post)));
    }
    world.runFor(Duration.ofSeconds(3));
  }

  private void fillWithLikes(double to) {
    while (fullness() < to) {
      app.save(
          EAST, App.each(nextId, 500, id -> app.like(3_000_000 + id, 1, 4_000_000 + id % 100, id)));
      nextId += 500;
      world.runFor(Duration.ofMillis(500));
    }
  }

  private void restartListNode(boolean losesItsDisk) {
    world.runFor(Duration.ofSeconds(6));
    int node = cluster.nodes(EAST, Role.LIST)[0];
    cluster.kill(node);
    if (losesItsDisk) {
      world.disk(node).wipe();
    }
    cluster.start(node);
    world.runFor(Duration.ofSeconds(10));
  }

  private void assertServes(int authors) {
    assertThat(app.once(EAST, App.write(List.of(app.photo(5_000_000, nextId++)))).status())
        .isEqualTo(200);
    assertThat(app.feed(EAST, "/v1/users/" + FIRST_READER + "/feed")).hasSize(authors * POSTS);
  }

  private double fullness() {
    return status().path("list_store").path("fullness").asDouble(0);
  }

  private JsonNode status() {
    return app.answer(EAST, new Http.Call("GET", "/v1/admin/migration", "admin", null, new byte[0]))
        .json();
  }
}
