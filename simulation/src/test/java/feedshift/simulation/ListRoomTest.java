package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.simulation.Scenario.AUTHOR;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Role;
import feedshift.core.sizing.ListBudget;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * A list node of 8 MiB, with room for 4.7 and 5.3 more on its disk, refuses writes only when live
 * data fills both.
 */
class ListRoomTest {
  private static final int NODE_MB = 8;
  private static final String TEXT = "x".repeat(4000);
  private static final long FIRST_FOLLOWER = 2_000_000;

  private final SimWorld world = new SimWorld(5);
  private final Shape shape = Shape.plain(NODE_MB << 20);
  private final Cluster cluster = new Cluster(world, shape, sized(shape), new Diary(world));
  private final App app = new App(cluster);
  private final Operator operator = new Operator(cluster);
  private long nextId;

  private static ClusterConfig sized(Shape shape) {
    ClusterConfig config = shape.config();
    return config.withNodes(
        config.nodes().stream()
            .map(node -> node.roles().contains(Role.LIST) ? node.withHeapMb(NODE_MB) : node)
            .toList());
  }

  @Test
  void editsDuringASlowVerificationAreAllTaken() {
    app.save(EAST, reviews(850));
    world.setThreadDelays(Duration.ofMillis(1), Duration.ofMillis(600));
    operator.command(EAST, "start");
    for (int round = 0; round < 600; round++) {
      long first = nextId;
      nextId += 5;
      assertTaken(
          App.each(first, 5, id -> app.edit(author(id % 850 / 10), id, id % 850 / 10, TEXT)));
      world.runFor(Duration.ofMillis(100));
    }
    world.setThreadDelays(Duration.ofMillis(1), Duration.ofMillis(40));
    operator.awaitAll(EAST, "moved");
  }

  @Test
  void deletesMakeRoomInAFullStoreWhoseStatusNamesTheCause() {
    follow(200);
    long firstPost = nextId;
    while (write(photos(20)) == 200) {
      world.runFor(Duration.ofMillis(200));
    }
    long posts = nextId - 20 - firstPost;
    assertThat(listStore().path("refusal").asString("")).contains("the list store is full");

    for (long post = firstPost; post < firstPost + posts / 4; post += 10) {
      long offset = post - nextId;
      nextId += 10;
      List<String> deletes = App.each(nextId - 10, 10, id -> app.delete(AUTHOR, id, id + offset));
      // Garbage may slow its maker, but is no reason to say that the store is full.
      for (int status; (status = write(deletes)) != 200; ) {
        assertThat(status).isEqualTo(429);
      }
      world.runFor(Duration.ofMillis(100));
    }
    world.runFor(Duration.ofSeconds(5));

    assertTaken(photos(1));
    assertThat(shareOfCapacity()).isBetween(0.7, 0.85);
    assertThat(followersFeed()).hasSize((int) (posts - 10 * Math.ceilDiv(posts / 4, 10) + 1));
  }

  @Test
  void oneWriteOfHidesOfLongPostsEmptiesNoCopy() {
    app.save(EAST, reviews(850));
    world.runFor(Duration.ofSeconds(3));
    int node = cluster.nodes(EAST, Role.LIST)[0];
    world.disk(node).setRefusesNameless(true);
    assertTaken(App.each(0, 850, post -> app.hide(author(post), nextId + post, post)));
    for (int round = 0; round < 100; round++) {
      world.runFor(Duration.ofMillis(30));
      for (int shard = 0; shard < shape.shards(); shard++) {
        assertThat(operator.shard(EAST, shard).get("detail").asString()).isEmpty();
      }
    }
    assertThat(app.get(EAST, "/v1/users/" + author(0) + "/posts/0").status()).isEqualTo(451);
  }

  /** All the feeds grow together, so their joins make several times the store's size in garbage. */
  @Test
  void aFastWriterWhoseDataFitsIsNeverToldThatTheStoreIsFull() {
    follow(200);
    for (int round = 0; round < 50; round++) {
      assertTaken(photos(20));
      world.runFor(Duration.ofMillis(10));
    }
    world.runFor(Duration.ofSeconds(5));
    assertTaken(photos(1));
    assertThat(followersFeed()).hasSize(1001);
    assertThat(operator.shard(EAST, 0).get("detail").asString()).isEmpty();
  }

  @Test
  void theStatusWarnsBeforeTheWayBackIsGivenUpAndShowsTheRollbackStuck() {
    operator.reach("start", "moved");
    double lastFullness = 0;
    while (listStore().path("given_up").isEmpty()) {
      assertThat(nextId).isLessThan(2000);
      lastFullness = listStore().path("kept_fullness").asDouble(0);
      assertTaken(reviews(20));
      world.runFor(Duration.ofMillis(500));
    }
    assertThat(lastFullness).isGreaterThan(0.85);

    assertTaken(reviews(100));
    operator.command(EAST, "rollback");
    world.runFor(Duration.ofSeconds(10));
    JsonNode lost = operator.shard(EAST, listStore().get("given_up").get(0).asInt());
    assertThat(lost.get("blocked").asBoolean()).isTrue();
    assertThat(lost.get("detail").asString()).contains("memory is short");
  }

  @Test
  void aPartedSideTakesHalfOfTheRoomThatWasLeftThoughItsListNodeAndControlRestart() {
    app.save(EAST, reviews(300));
    world.runFor(Duration.ofSeconds(6));
    double shared = shareOfCapacity();
    cluster.cutLink();
    world.runFor(Duration.ofSeconds(3));
    app.save(EAST, reviews(200));
    world.runFor(Duration.ofSeconds(1));
    for (Role role : List.of(Role.LIST, Role.CONTROL)) {
      cluster.kill(cluster.nodes(EAST, role));
      cluster.start(cluster.nodes(EAST, role));
    }
    cluster.vouch(EAST);
    world.runFor(Duration.ofSeconds(10));

    while (write(reviews(10)) == 200) {
      world.runFor(Duration.ofMillis(500));
    }
    assertThat(listStore().path("refusal").asString("")).contains("keeps room for what the other");
    assertThat(nextId * shared / 300).isBetween((1 + shared) / 2 - 0.05, (1 + shared) / 2 + 0.05);
  }

  /** A rebuilt copy is smaller than one that grew, but the other side must still take it all. */
  @Test
  void aRebuildWhilePartedGivesNoMoreRoomAndNeedsNoReferences() {
    follow(200);
    world.runFor(Duration.ofSeconds(1));
    for (int round = 0; round < 30; round++) {
      assertTaken(photos(20));
      world.runFor(Duration.ofMillis(200));
    }
    world.runFor(Duration.ofSeconds(6));
    cluster.cutLink();
    while (write(photos(5)) == 200) {
      world.runFor(Duration.ofMillis(200));
    }
    world.runFor(Duration.ofSeconds(6));
    double before = listStore().path("fullness").asDouble();

    cluster.kill(cluster.nodes(EAST, Role.LIST));
    cluster.start(cluster.nodes(EAST, Role.LIST));
    world.runFor(Duration.ofSeconds(10));

    assertThat(listStore().path("fullness").asDouble()).isGreaterThan(before - 0.005);
    assertThat(
            App.each(
                0,
                shape.shards(),
                shard -> operator.shard(EAST, (int) shard).get("detail").asString()))
        .containsOnly("");
  }

  private void follow(int followers) {
    app.save(EAST, App.each(0, followers, i -> app.follow(FIRST_FOLLOWER + i, 0, AUTHOR)));
  }

  private List<JsonNode> followersFeed() {
    world.runFor(Duration.ofSeconds(3));
    return app.feed(EAST, "/v1/users/" + FIRST_FOLLOWER + "/feed");
  }

  private static long author(long post) {
    return AUTHOR + post % 16;
  }

  private List<String> reviews(int count) {
    nextId += count;
    return App.each(nextId - count, count, id -> app.review(author(id), id, TEXT));
  }

  private List<String> photos(int count) {
    nextId += count;
    return App.each(nextId - count, count, id -> app.photo(AUTHOR, id));
  }

  private int write(List<String> events) {
    return app.once(EAST, App.write(events)).status();
  }

  private void assertTaken(List<String> events) {
    Http.Reply reply = app.once(EAST, App.write(events));
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
  }

  private double shareOfCapacity() {
    ListBudget memory = new ListBudget(NODE_MB << 20);
    return listStore().path("fullness").asDouble()
        * memory.roomBytes()
        / memory.withOverflow(memory.budgetBytes()).capacityBytes();
  }

  private JsonNode listStore() {
    Http.Call status = new Http.Call("GET", "/v1/admin/migration", "admin", null, new byte[0]);
    return app.answer(EAST, status).json().path("list_store");
  }
}
