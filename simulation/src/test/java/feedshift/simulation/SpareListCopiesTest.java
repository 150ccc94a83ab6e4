package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Two list nodes of 8 MiB, each with room for 4.7, keep spare copies of each other's shards. */
class SpareListCopiesTest {
  private static final int NODE_MB = 8;
  private static final int AUTHORS = 64;
  private static final String TEXT = "x".repeat(4000);

  private final SimWorld world = new SimWorld(5);
  private final Shape shape = Shape.plain(NODE_MB << 20);
  private final Cluster cluster = new Cluster(world, shape, paired(shape), new Diary(world));
  private final App app = new App(cluster);
  private final Operator operator = new Operator(cluster);
  private final int[] lists = cluster.nodes(EAST, Role.LIST);
  private final List<Duration> reads = new ArrayList<>();
  private final List<Runnable> watches = new ArrayList<>();
  private long posts;

  private static ClusterConfig paired(Shape shape) {
    ClusterConfig config = Pairing.withPartner(shape.config());
    return config.withNodes(
        config.nodes().stream()
            .map(node -> node.roles().contains(Role.LIST) ? node.withHeapMb(NODE_MB) : node)
            .toList());
  }

  @Test
  void eitherListNodeMayDieInTurnAndNoReadFailsOrWaits() {
    post(AUTHORS);
    watchPages();
    for (int node : lists) {
      cluster.kill(node);
      post(10);
      world.runFor(Duration.ofSeconds(5));
      cluster.start(node);
      cluster.awaitReady(Duration.ofSeconds(30));
      world.runFor(Duration.ofSeconds(1));
      assertThat(liveListCopies()).isEqualTo(2L * shape.shards());
    }
    assertThat(reads).hasSizeGreaterThan(100).allMatch(took -> took.toMillis() < 30);
  }

  @Test
  void noPageWaitsForAListNodeThatIsPausedHalfOfTheTime() {
    post(AUTHORS);
    watchPages();
    for (int pause = 0; pause < 50; pause++) {
      world.pause(lists[0]);
      world.runFor(Duration.ofMillis(40));
      world.resume(lists[0]);
      world.runFor(Duration.ofMillis(40));
    }
    assertThat(reads).hasSizeGreaterThan(100).allMatch(took -> took.toMillis() < 15);
  }

  /** A gateway weighs each bulk write by some of its users' counters. */
  @Test
  void noBulkWriteWaitsForAListNodeThatTrails() {
    post(AUTHORS);
    for (int log : cluster.nodes(EAST, Role.LOG)) {
      world.setDelay(log, lists[0], Duration.ofMillis(350), Duration.ZERO);
    }
    for (int batch = 0; batch < 8; batch++) {
      long start = world.nanoTime();
      app.save(EAST, App.each(batch * 300L, 300, id -> app.follow(id, id, Scenario.CROWD + id)));
      assertThat(Duration.ofNanos(world.nanoTime() - start)).isLessThan(Duration.ofMillis(50));
      world.runFor(Duration.ofMillis(250));
    }
  }

  @Test
  void aMoveAndItsRollbackEndWithoutOneListNodeAndFailNoRead() {
    post(AUTHORS);
    watchPages();
    cluster.kill(lists[0]);
    for (String[] step : new String[][] {{"start", "moved"}, {"rollback", "idle"}}) {
      operator.command(EAST, step[0]);
      operator.awaitAll(EAST, step[1]);
    }
    assertThat(liveListCopies()).isEqualTo(shape.shards());
  }

  @Test
  void finishFreesBothCopiesAndARollbackBuildsBoth() {
    post(AUTHORS);
    operator.reach("start", "moved");
    assertThat(liveListCopies()).isEqualTo(2L * shape.shards());
    operator.reach("finish", "finished");
    assertThat(liveListCopies()).isZero();
    operator.reach("rollback", "idle");
    world.runFor(Duration.ofSeconds(5));
    assertThat(liveListCopies()).isEqualTo(2L * shape.shards());
  }

  @Test
  void sparesGiveWayToDataAndHoldUpNeitherAMoveNorARollback() {
    watchPages();
    post(1700);
    watches.forEach(Runnable::run);
    assertThat(liveListCopies()).isEqualTo(shape.shards());
    assertThat(listStore().path("fullness").asDouble()).isBetween(0.7, 0.9);
    assertThat(shards()).allMatch(shard -> shard.path("detail").asString().isEmpty());

    int[] replays = {0};
    cluster.kill(lists[1]);
    world.setLoss((from, _, method) -> {
      replays[0] += from == lists[0] && method.equals("changes") ? 1 : 0;
      return false;
    });
    cluster.start(lists[1]);
    world.runFor(Duration.ofMinutes(3));
    assertThat(replays[0]).as("fetches for a spare that cannot fit").isZero();
    assertThat(liveListCopies()).isEqualTo(shape.shards());

    operator.reach("start", "moved");
    assertThat(listStore().path("given_up")).isEmpty();
    operator.reach("finish", "finished");
    operator.reach("rollback", "idle");
  }

  @Test
  void aSpareThatAnswersAloneStaysUntilItsPartnerIsBack() {
    post(700);
    watchPages();
    cluster.kill(lists[1]);
    post(800);
    assertThat(liveListCopies()).isEqualTo(shape.shards());

    cluster.start(lists[1]);
    cluster.awaitReady(Duration.ofSeconds(30));
    world.runFor(Duration.ofSeconds(5));
    assertThat(liveListCopies()).isLessThan(2L * shape.shards());
  }

  @Test
  void evenThatSpareGoesBeforeItCouldCauseARefusal() {
    post(700);
    cluster.kill(lists[1]);
    while (liveListCopies() >= shape.shards()) {
      assertThat(posts).isLessThan(3000);
      List<String> reviews = App.each(posts, 10, id -> app.review(1 + id % AUTHORS, id, TEXT));
      assertThat(app.once(EAST, App.write(reviews)).status()).isEqualTo(200);
      posts += 10;
      world.runFor(Duration.ofMillis(100));
    }
    assertThat(posts).isGreaterThan(1700);
    assertThat(shards()).noneMatch(shard -> shard.path("detail").asString().contains("is short"));
  }

  /** A restart cannot show this here, since so short a replay is live before its size is known. */
  @Test
  void aNodeBuildsAllTheSparesThatItWouldKeep() {
    restartWith(1, Role.CONTROL);
    restartWith(2, Role.LIST);
    post(900);
    assertThat(liveListCopies()).isEqualTo(shape.shards());

    restartWith(2, Role.CONTROL);
    operator.command(EAST, "pause");
    operator.command(EAST, "resume");
    world.runFor(Duration.ofSeconds(5));
    assertThat(liveListCopies()).isEqualTo(2L * shape.shards());
  }

  @Test
  void sparesThatOnlyControlsFileAsksForAreReadAndGiveWay() {
    restartWith(1, Role.GATEWAY);
    restartWith(1, Role.LIST);
    post(AUTHORS);
    watchPages();
    cluster.kill(lists[1]);
    world.runFor(Duration.ofSeconds(3));
    cluster.start(lists[1]);
    cluster.awaitReady(Duration.ofSeconds(30));
    watches.forEach(Runnable::run);
    post(1600);
    assertThat(world.disk(lists[0]).namelessFiles()).isEmpty();
    assertThat(liveListCopies()).isEqualTo(shape.shards());
  }

  private void restartWith(int listCopies, Role role) {
    cluster.startFromNowOnWith(cluster.layout.config().withListCopies(listCopies));
    for (int node : cluster.nodes(EAST, role)) {
      cluster.kill(node);
      cluster.start(node);
      cluster.awaitReady(Duration.ofSeconds(30));
    }
  }

  private void watchPages() {
    world.runFor(Duration.ofSeconds(3));
    for (long author = 1; author <= 12; author++) {
      watches.add(
          app.watch(
              EAST,
              "/v1/users/" + author + "/posts?limit=1",
              (reply, took) -> {
                assertThat(reply.status()).as(reply.text()).isEqualTo(200);
                reads.add(took);
              }));
    }
  }

  private void post(int count) {
    for (long end = posts + count; posts < end; posts += 10) {
      app.save(EAST, App.each(posts, 10, id -> app.review(1 + id % AUTHORS, id, TEXT)));
      world.runFor(Duration.ofMillis(100));
    }
  }

  private List<JsonNode> shards() {
    return IntStream.range(0, shape.shards()).mapToObj(it -> operator.shard(EAST, it)).toList();
  }

  private long liveListCopies() {
    return shards().stream()
        .flatMap(shard -> shard.path("live").valueStream())
        .filter(node -> node.asString().contains("list"))
        .count();
  }

  private JsonNode listStore() {
    Http.Call status = new Http.Call("GET", "/v1/admin/migration", "admin", null, new byte[0]);
    return app.answer(EAST, status).json().path("list_store");
  }
}
