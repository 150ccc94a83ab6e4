package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.CROWD;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static feedshift.simulation.Scenario.READER;
import static feedshift.simulation.Scenario.READERS_FEED;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.ArchiveConfig;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Role;
import feedshift.runtime.MetricsText;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** What a hot set spares a page. That it never changes one is checked by every other run. */
class HotSetTest {
  private static final int LIKES = 5000;

  private static final Duration STORE_TRIP = Duration.ofMillis(20);

  private SimWorld world = new SimWorld(1);
  private Cluster cluster = withHotSets(world, 1, null);
  private App app = new App(cluster);
  private final int[] gateways = cluster.nodes(EAST, Role.GATEWAY);

  /** No gateway replays a log that has an archive, so a restart of all leaves their sets empty. */
  private void useAnArchive() {
    ArchiveConfig archive = ArchiveConfig.inFolder(100, "/archive");
    world = new SimWorld(1);
    cluster = withHotSets(world, 1, new ArchiveConfig.PerDc(archive, archive));
    app = new App(cluster);
  }

  private static Cluster withHotSets(
      SimWorld world, int megabytes, ArchiveConfig.@Nullable PerDc archive) {
    Shape shape = Shape.plain(64 << 20);
    ClusterConfig config = shape.config().withLog(null, archive);
    return new Cluster(
        world,
        shape,
        config.withNodes(config.nodes().stream().map(n -> n.withHotSetMb(megabytes)).toList()),
        new Diary(world));
  }

  private void saveAFeed() {
    app.save(EAST, app.follow(READER, 1, AUTHOR));
    app.save(EAST, App.each(1, 30, id -> app.review(AUTHOR, id, "review " + id)));
    app.save(EAST, App.each(1, LIKES, id -> app.like(CROWD, id, AUTHOR, id % 30)));
    world.runFor(Duration.ofSeconds(2));
  }

  private Http.Reply page(int gateway, String path) {
    Http.Reply reply = cluster.call(gateway, App.read(path));
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    return reply;
  }

  private static String content(Http.Reply page) {
    return Objects.requireNonNull(page.headerMap().get("Feedshift-Content"));
  }

  private static String entries(Http.Reply page) {
    return page.json().required("entries").toString();
  }

  private double metric(int gateway, String name) {
    return MetricsText.of(world.host(gateway).metrics())
        .lines()
        .filter(line -> line.startsWith("feedshift_gateway_hot_set_" + name))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  private void restart(int... nodes) {
    cluster.kill(nodes);
    cluster.start(nodes);
    cluster.awaitReady(Duration.ofSeconds(10));
    world.runFor(Duration.ofSeconds(1));
  }

  private void slowDownTheStores() {
    for (int gateway : gateways) {
      world.setDelay(cluster.nodes(EAST, Role.LIST)[0], gateway, STORE_TRIP, Duration.ZERO);
    }
  }

  /** Reads a feed right after writes that no cut holds yet, and counts the trips to the store. */
  private long tripsAfter(String feed, String expected, String... writes) {
    // Control's leader then learns of the writes too late for this read's cut.
    for (int log : cluster.nodes(EAST, Role.LOG)) {
      for (int control : cluster.nodes(EAST, Role.CONTROL)) {
        world.setDelay(log, control, Duration.ofMillis(150), Duration.ZERO);
      }
    }
    assertThat(cluster.call(gateways[1], App.write(List.of(writes))).status()).isEqualTo(200);
    long start = world.nanoTime();
    Http.Reply page = page(gateways[0], feed);
    assertThat(entries(page)).containsPattern(expected);
    return (world.nanoTime() - start) / STORE_TRIP.toNanos();
  }

  @Test
  void aPageNeedsNoGatherBeforeOrAfterACutoverAndARollback() {
    saveAFeed();
    Http.Reply first = page(gateways[0], READERS_FEED);
    assertThat(content(first)).isEqualTo("hot-set");
    Operator operator = new Operator(cluster);
    for (String[] step : new String[][] {{"start", "moved"}, {"rollback", "idle"}}) {
      operator.reach(step[0], step[1]);
      world.runFor(Duration.ofSeconds(1));
      Http.Reply again = page(gateways[1], READERS_FEED);
      assertThat(content(again)).isEqualTo("hot-set");
      assertThat(entries(again)).isEqualTo(entries(first));
    }
  }

  @Test
  void aPageAfterItsReadersOwnPostTakesOneTripToTheStore() {
    saveAFeed();
    app.save(EAST, app.like(CROWD, LIKES + 1, READER, 77));
    world.runFor(Duration.ofSeconds(1));
    slowDownTheStores();
    assertThat(tripsAfter(READERS_FEED, "mine\\D*likes\":1,", app.review(READER, 77, "mine")))
        .isEqualTo(1);
    assertThat(tripsAfter(READERS_FEED, "\"78\"", app.checkin(READER, 78, 5))).isEqualTo(1);
  }

  @Test
  void soDoesOneWhoseGatewayCannotTellThatThePostIsNew() {
    useAnArchive();
    saveAFeed();
    app.save(EAST, app.like(CROWD, LIKES + 1, READER, 77));
    restart(gateways);
    page(gateways[0], READERS_FEED);
    slowDownTheStores();
    assertThat(metric(gateways[0], "has_all_keys")).isZero();
    assertThat(tripsAfter(READERS_FEED, "mine\\D*likes\":1,", app.review(READER, 77, "mine")))
        .isEqualTo(1);
  }

  @Test
  void soDoesOneAfterAFollowAnUnfollowAnEditOrADelete() {
    saveAFeed();
    app.save(EAST, app.review(CROWD + 1, 90, "theirs"), app.review(READER, 91, "mine"));
    world.runFor(Duration.ofSeconds(1));
    slowDownTheStores();
    String[][] steps = {
      {app.follow(READER, 92, CROWD + 1), "theirs"},
      {app.unfollow(READER, 93, AUTHOR), "^(?!.*review 1)"},
      {app.edit(READER, 94, 91, "edited"), "edited"},
      {app.delete(READER, 95, 91), "^(?!.*edited)"}
    };
    for (String[] step : steps) {
      assertThat(tripsAfter(READERS_FEED, step[1], step[0])).as(step[0]).isEqualTo(1);
      world.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void aRestartedGatewayCopiesItsSiblingsSet() {
    saveAFeed();
    String before = entries(page(gateways[0], READERS_FEED));
    restart(gateways[0]);
    Http.Reply after = page(gateways[0], READERS_FEED);
    assertThat(content(after)).isEqualTo("hot-set");
    assertThat(entries(after)).isEqualTo(before);
    assertThat(metric(gateways[0], "has_all_keys")).isOne();
    assertThat(cluster.diary.text()).contains("Copied the hot set of east-gateway-1");
  }

  @Test
  void afterARestartOfAllOneReplaysTheLogAndTheOtherCopiesIt() {
    saveAFeed();
    String before = entries(page(gateways[0], READERS_FEED));
    restart(gateways);
    world.runFor(Duration.ofSeconds(2));
    for (int gateway : gateways) {
      Http.Reply after = page(gateway, READERS_FEED);
      assertThat(content(after)).isEqualTo("hot-set");
      assertThat(entries(after)).isEqualTo(before);
      assertThat(metric(gateway, "has_all_keys")).isOne();
    }
    assertThat(cluster.diary.text())
        .containsOnlyOnce("Replaying the log into the hot set")
        .containsOnlyOnce("Copied the hot set");
  }

  @Test
  void withNothingToFillFromMissesAndNewPostsEnterFromTheStores() {
    useAnArchive();
    saveAFeed();
    app.save(EAST, app.like(CROWD, LIKES + 1, AUTHOR, 77));
    restart(gateways);
    Http.Reply cold = page(gateways[0], READERS_FEED);
    assertThat(content(cold)).isEqualTo("gathered");
    assertThat(entries(page(gateways[0], READERS_FEED))).isEqualTo(entries(cold));

    app.save(EAST, app.checkin(AUTHOR, 77, 5));
    world.runFor(Duration.ofMillis(500));
    Http.Reply warm = page(gateways[0], READERS_FEED);
    assertThat(content(warm)).isEqualTo("hot-set");
    assertThat(warm.json().at("/entries/0/counters/post/likes").asInt()).isOne();
  }

  @Test
  void aSetThatIsCutOffFromTheLogMissesAndThenCatchesUp() {
    saveAFeed();
    world.partition(new int[] {gateways[0]}, new int[] {cluster.nodes(EAST, Role.LOG)[1]});
    world.pause(gateways[0]);
    for (int id = 31; id <= 130; id++) {
      cluster.call(gateways[1], App.write(List.of(app.review(AUTHOR, id, "later"))));
      world.runFor(Duration.ofMillis(30));
    }
    world.resume(gateways[0]);
    world.runFor(Duration.ofSeconds(1));
    world.heal();
    world.runFor(Duration.ofSeconds(8));
    Http.Reply page = page(gateways[0], OF_AUTHOR + "/posts");
    assertThat(content(page)).isEqualTo("hot-set");
    assertThat(entries(page)).isEqualTo(entries(page(gateways[1], OF_AUTHOR + "/posts")));
    assertThat(page.json().at("/entries/0/id").asString()).isEqualTo("130");
  }

  @Test
  void aSetThatFallsFarBehindALongLogIsEmptiedAndCopiesItsSibling() {
    useAnArchive();
    saveAFeed();
    world.pause(gateways[0]);
    for (int batch = 0; batch < 100; batch++) {
      List<String> likes = App.each(100L * batch, 100, id -> app.like(CROWD + 1, id, AUTHOR, 30));
      assertThat(cluster.call(gateways[1], App.write(likes)).status()).isEqualTo(200);
      world.runFor(Duration.ofMillis(30));
    }
    world.resume(gateways[0]);
    world.runFor(Duration.ofSeconds(3));
    assertThat(metric(gateways[0], "emptied_total{reason=\"behind\"")).isOne();
    Http.Reply page = page(gateways[0], READERS_FEED);
    assertThat(content(page)).isEqualTo("hot-set");
    assertThat(page.json().at("/entries/0/counters/post/likes").asInt()).isEqualTo(10_000);
  }

  @Test
  void aRestartOfAllOfControlEmptiesTheSetsWhichFillAgain() {
    saveAFeed();
    String before = entries(page(gateways[0], READERS_FEED));
    restart(cluster.nodes(EAST, Role.CONTROL));
    world.runFor(Duration.ofSeconds(3));
    assertThat(metric(gateways[0], "emptied_total{reason=\"history\"")).isOne();
    Http.Reply after = page(gateways[0], READERS_FEED);
    assertThat(content(after)).isEqualTo("hot-set");
    assertThat(entries(after)).isEqualTo(before);
  }

  @Test
  void setsKeepTheirValuesThroughSecondsWithoutWordFromControl() {
    saveAFeed();
    for (int gateway : gateways) {
      world.pause(gateway);
    }
    world.runFor(Duration.ofSeconds(5));
    for (int gateway : gateways) {
      world.resume(gateway);
    }
    world.runFor(Duration.ofSeconds(2));
    assertThat(metric(gateways[0], "emptied_total")).isZero();
    assertThat(content(page(gateways[0], READERS_FEED))).isEqualTo("hot-set");
  }

  @Test
  void aSampleOfPagesIsComparedWithTheStores() {
    saveAFeed();
    for (int i = 0; i < 1000; i++) {
      app.save(EAST, app.like(CROWD + 1, i, AUTHOR, 1));
      page(gateways[0], READERS_FEED);
    }
    assertThat(metric(gateways[0], "checks_total{outcome=\"match\"")).isBetween(32.0, 20 * 32.0);
    assertThat(metric(gateways[0], "checks_total{outcome=\"mismatch\"")).isZero();
  }

  @Test
  void aBudgetOfZeroTurnsItOff() {
    Cluster without = withHotSets(new SimWorld(1), 0, null);
    App other = new App(without);
    other.save(EAST, other.review(AUTHOR, 1, "text"));
    without.world.runFor(Duration.ofSeconds(1));
    for (int i = 0; i < 4; i++) {
      assertThat(content(other.get(EAST, OF_AUTHOR + "/posts"))).isEqualTo("gathered");
    }
  }
}
