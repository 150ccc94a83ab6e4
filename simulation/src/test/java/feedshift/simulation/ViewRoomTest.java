package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Role;
import feedshift.core.config.View;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A view that is being built takes only spare room, and one that serves is sure of its room. */
class ViewRoomTest {
  private static final int NODE_MB = 8;
  private static final String TEXT = "x".repeat(4000);
  private static final long FIRST_FAN = 2_000_000;

  private final SimWorld world = new SimWorld(5);
  private final Shape shape = Shape.plain(NODE_MB << 20);
  private final Cluster cluster = new Cluster(world, shape, sized(shape), new Diary(world));
  private final App app = new App(cluster);
  private final Operator operator = new Operator(cluster);
  private final Views views = new Views(cluster);
  private long nextId;

  private static ClusterConfig sized(Shape shape) {
    ClusterConfig config = shape.config();
    return config.withNodes(
        config.nodes().stream()
            .map(node ->
                node.dc() == EAST && node.roles().contains(Role.LIST)
                    ? node.withHeapMb(NODE_MB)
                    : node)
            .toList());
  }

  @Test
  void aViewThatDoesNotFitLeavesTheWayBackItsMemory() {
    like(150_000);
    operator.reach("start", "moved");
    views.enable(EAST, View.LIKES);
    views.await(EAST, View.LIKES, view -> view.path("blocked").asBoolean());
    while (listStore().path("kept_fullness").asDouble() < 0.9) {
      review(20);
      world.runFor(Duration.ofMillis(200));
      assertThat(listStore().path("given_up")).isEmpty();
    }
    operator.reach("rollback", "idle");
  }

  @Test
  void aViewThatIsNotDoneGivesItsDiskBack() {
    like(40_000);
    operator.reach("start", "moved");
    int[] rows = cluster.nodes(EAST, Role.ROW);
    cluster.kill(rows[2]);
    views.enable(EAST, View.LIKES);
    world.runFor(Duration.ofSeconds(40));
    leaveFree(10_000);
    world.runFor(Duration.ofSeconds(1));
    assertThat(world.disk(rows[0]).freeBytes()).isGreaterThan(400_000);

    cluster.start(rows[2]);
    views.await(EAST, View.LIKES, view -> view.toString().contains("disk is short"));
    leaveFree(1L << 40);
    views.await(EAST, View.LIKES, Views::serves);
  }

  @Test
  void aReplacedListNodeLeavesRoomForItsView() {
    views.enable(EAST, View.LIKES);
    views.await(EAST, View.LIKES, Views::serves);
    while (listStore().path("fullness").asDouble() < 0.5) {
      like(5000);
      world.runFor(Duration.ofMillis(500));
    }
    // A live step refers to so many posts, and a replay writes them out if it can.
    app.save(EAST, App.each(0, 8 * 450, i -> app.follow(1000 + i / 8, i, 10 + i % 8)));
    world.runFor(Duration.ofSeconds(1));
    app.save(EAST, App.each(0, 320, i -> app.photo(10 + i % 8, 7919 * i)));
    world.runFor(Duration.ofSeconds(3));
    assertThat(listStore().path("fullness").asDouble()).isLessThan(0.95);

    int list = cluster.nodes(EAST, Role.LIST)[0];
    cluster.kill(list);
    world.disk(list).wipe();
    // The view's replay is the slower one.
    world.setLoss((from, _, method) -> from == list && method.equals("likes_changes"));
    cluster.start(list);
    world.runFor(Duration.ofSeconds(3));
    world.setLoss((_, _, _) -> false);
    world.runFor(Duration.ofSeconds(20));

    assertThat(cluster.isReady(list)).isTrue();
    assertThat(app.once(EAST, App.write(List.of(app.photo(8, 1)))).status()).isEqualTo(200);
  }

  private void leaveFree(long bytes) {
    for (int node : cluster.nodes(EAST, Role.ROW)) {
      world.disk(node).setCapacity(world.disk(node).usedBytes() + bytes);
    }
  }

  private void like(int count) {
    for (long end = nextId + count; nextId < end; nextId += 5000) {
      app.save(
          EAST,
          App.each(nextId, 5000, id -> app.like(FIRST_FAN + id % 400, id, 100 + id / 400, 1)));
    }
  }

  private void review(int count) {
    nextId += count;
    app.save(EAST, App.each(nextId - count, count, id -> app.review(1 + id, id, TEXT)));
  }

  private JsonNode listStore() {
    Http.Call status = new Http.Call("GET", "/v1/admin/migration", "admin", null, new byte[0]);
    return app.answer(EAST, status).json().path("list_store");
  }
}
