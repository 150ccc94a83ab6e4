package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.CROWD;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static feedshift.simulation.Scenario.READER;
import static feedshift.simulation.Scenario.READERS_FEED;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.DcApi;
import feedshift.core.api.RestrictionsApi;
import feedshift.core.api.VersionApi;
import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What the random mutes and blocks leave out: sizes, costs, rivals, batches and the upgrade. */
class RestrictionScenariosTest {
  private static final String RESTAURANT = "/v1/restaurants/" + App.RESTAURANT + "/feed";
  private static final String AS_READER = "viewer=" + READER;
  private static final String OF_READER = "/v1/users/" + READER;

  private final SimWorld world = new SimWorld(1);
  private final Shape shape = Shape.plain(16 << 20);
  private final Cluster cluster = Cluster.growing(world, shape, shape.config(), new Diary(world));
  private final App app = new App(cluster);
  private final Operator operator = new Operator(cluster);

  RestrictionScenariosTest() {
    cluster.awaitReady(Duration.ofSeconds(30));
    settle();
  }

  @Test
  void aPageOfAViewerWithNoBlocksAsksNoOtherShard() {
    app.save(EAST, app.review(AUTHOR, 1, "a"), app.review(AUTHOR, 2, "b"));
    app.save(EAST, app.follow(READER, 1, AUTHOR));
    app.save(EAST, App.each(0, 500, id -> app.restrict("block", CROWD + id, 1, AUTHOR)));
    settle();
    List<String> calls = new ArrayList<>();
    world.setTap((_, _, method, _) -> calls.add(method));

    for (String feed : List.of(READERS_FEED, RESTAURANT, OF_AUTHOR + "/posts")) {
      assertThat(entries(EAST, feed + "?" + AS_READER)).hasSize(2);
      assertThat(entries(EAST, feed + "?limit=1&newer_than=" + oldTop() + "&" + AS_READER))
          .hasSize(1);
    }
    assertThat(calls).doesNotContain(RestrictionsApi.READ.name());

    assertThat(entries(EAST, RESTAURANT + "?viewer=" + CROWD)).isEmpty();
    assertThat(calls).contains(RestrictionsApi.READ.name());
  }

  @ParameterizedTest
  @ValueSource(strings = {"idle", "moved"})
  void pagesAndListsStayFullPastThousandsOfBlockedUsers(String state) {
    int crowd = 6000;
    app.save(EAST, App.each(0, crowd, i -> app.checkin(CROWD + i, i, App.RESTAURANT)));
    app.save(EAST, App.each(0, crowd, i -> app.like(CROWD + i, crowd + i, AUTHOR, 1)));
    app.save(EAST, App.each(0, crowd, i -> app.restrict("mute", READER, i, CROWD + i)));
    app.save(
        WEST,
        App.each(
            3,
            crowd - 3,
            i ->
                i % 2 == 0
                    ? app.restrict("block", READER, crowd + i, CROWD + i)
                    : app.restrict("block", CROWD + i, 2L * crowd + i, READER)));
    new Views(cluster).buildAll();
    if (state.equals("moved")) {
      operator.reach("start", "moved");
    }
    settle();

    for (Dc dc : Dc.values()) {
      for (String path : List.of(RESTAURANT, OF_AUTHOR + "/posts/1/likers", OF_READER + "/mutes")) {
        JsonNode first = app.once(dc, App.read(path + "?limit=2&" + AS_READER)).json();
        assertThat(usersIn(first)).as(path).containsExactly(CROWD + 2, CROWD + 1);
        String next = path + "?limit=2&" + AS_READER + "&cursor=" + first.get("next").asString();
        JsonNode last = app.get(dc, next).json();
        assertThat(usersIn(last)).as(path).containsExactly(CROWD);
        assertThat(last.get("next").isNull()).isTrue();
      }
      assertThat(usersIn(app.get(dc, OF_READER + "/blocks?limit=2").json()))
          .containsExactly(CROWD + crowd - 2, CROWD + crowd - 4);
    }
  }

  @Test
  void readsThatPassManyBlockedPostsHoldNobodyElseUp() {
    app.save(EAST, App.each(1, 30_000, id -> app.checkin(CROWD, id, App.RESTAURANT)));
    app.save(EAST, app.restrict("block", READER, 1, CROWD));
    settle();
    int gateway = app.gateway(EAST);
    List<Integer> statuses = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      cluster.send(
          gateway, App.read(RESTAURANT + "?" + AS_READER), it -> statuses.add(it.status()));
    }
    world.runFor(Duration.ofMillis(60));

    long start = world.nanoTime();
    assertThat(cluster.call(gateway, App.read(RESTAURANT)).status()).isEqualTo(200);
    assertThat(Duration.ofNanos(world.nanoTime() - start)).isLessThan(Duration.ofMillis(30));
    assertThat(statuses).hasSizeLessThan(300);
    settle();
    assertThat(statuses).hasSize(300).containsOnly(200, 503);
    assertThat(entries(EAST, RESTAURANT + "?" + AS_READER)).isEmpty();
  }

  @Test
  void aBlockedUsersPostIsNotFoundAtOnceAndOnBothSidesOfTheBlock() {
    app.save(
        EAST, app.review(AUTHOR, 1, "a"), app.review(AUTHOR, 2, "b"), app.delete(AUTHOR, 3, 2));
    app.save(EAST, app.review(READER, 1, "c"), app.review(CROWD, 1, "d"));
    settle();
    String batch = "/v1/posts?ids=%d:1,%d:1,%d:1&viewer=".formatted(AUTHOR, READER, CROWD);

    app.save(EAST, app.restrict("block", READER, 2, AUTHOR));

    assertThat(foundIn(batch + READER)).containsExactly(false, true, true);
    assertThat(app.get(EAST, OF_AUTHOR + "/posts/1?" + AS_READER).status()).isEqualTo(404);
    assertThat(app.get(EAST, OF_AUTHOR + "/posts/2?" + AS_READER).status()).isEqualTo(404);
    settle();
    assertThat(foundIn(batch + AUTHOR)).containsExactly(true, false, true);
    assertThat(foundIn(batch + CROWD)).containsExactly(true, true, true);
    app.save(EAST, app.restrict("unblock", READER, 3, AUTHOR));
    assertThat(foundIn(batch + READER)).containsExactly(true, true, true);
    assertThat(app.get(EAST, OF_AUTHOR + "/posts/2?" + AS_READER).status()).isEqualTo(410);
  }

  @ParameterizedTest
  @ValueSource(strings = {"mute", "block"})
  void ofTwoRivalsTheRestrictionWinsAndItsEndBringsEveryPostBack(String type) {
    app.save(EAST, App.each(1, 700, id -> app.checkin(AUTHOR, id, App.RESTAURANT)));
    app.save(EAST, app.follow(READER, 1, AUTHOR));
    settle();
    cluster.cutLink();
    app.save(EAST, app.restrict(type, READER, 2, AUTHOR));
    app.save(WEST, app.restrict("un" + type, READER, 2, AUTHOR));
    world.heal();
    world.runFor(Duration.ofSeconds(10));
    operator.reach("start", "moved");

    for (Dc dc : Dc.values()) {
      assertThat(app.feed(dc, READERS_FEED)).isEmpty();
      assertThat(app.get(dc, OF_READER + "/follows/" + AUTHOR).text()).contains("true");
      assertThat(
              app.get(dc, OF_READER + "/counters")
                  .json()
                  .valueStream()
                  .mapToLong(JsonNode::asLong)
                  .sum())
          .isOne();
    }
    app.save(WEST, app.restrict("un" + type, READER, 3, AUTHOR));
    assertThat(app.feed(WEST, READERS_FEED)).hasSize(700);
    settle();
    assertThat(app.feed(EAST, READERS_FEED)).hasSize(700);
    operator.verify(EAST);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBlockBetweenTwoPagesOfARefreshAsksForAReload(boolean isHome) {
    String feed = (isHome ? READERS_FEED : RESTAURANT) + "?limit=1&" + AS_READER;
    app.save(EAST, app.follow(READER, 1, AUTHOR), app.follow(READER, 2, CROWD));
    String refresh = feed + "&newer_than=" + app.get(EAST, feed).json().get("top").asString();
    long now = Duration.ofDays(1).toMillis();
    app.save(EAST, app.review(AUTHOR, now, "older"), app.review(CROWD, now + 1, "newer"));
    settle();
    String next = refresh + "&cursor=" + app.get(EAST, refresh).json().get("next").asString();

    app.save(WEST, app.restrict("block", AUTHOR, 1, READER));
    settle();

    assertThat(app.get(EAST, next).status()).isEqualTo(410);
  }

  @Test
  void untilTheUpgradeEndsNoNewCallReachesAStoreAndNothingOfSuchAWriteIsSaved() {
    app.save(EAST, app.review(AUTHOR, 1, "a"));
    int old = cluster.nodes(WEST, Role.ROW)[0];
    UpgradeChore.forgetTheVersion(cluster);
    world.withdraw(old, VersionApi.OF_NODE);
    cluster.awaitReady(Duration.ofSeconds(30));
    settle();
    List<String> calls = new ArrayList<>();
    world.setTap((_, _, method, _) -> calls.add(method));
    List<String> events =
        List.of(app.review(READER, 1, "b"), app.restrict("block", READER, 2, AUTHOR));

    assertThat(app.answer(EAST, App.write(events)).status()).isEqualTo(501);
    assertThat(app.get(EAST, OF_READER + "/blocks").status()).isEqualTo(501);
    assertThat(app.get(EAST, OF_READER + "/posts/1?" + AS_READER).status()).isEqualTo(404);
    assertThat(app.get(EAST, OF_AUTHOR + "/posts/1?" + AS_READER).status()).isEqualTo(200);
    assertThat(calls).doesNotContain(RestrictionsApi.READ.name());

    // A gateway that has just started cannot tell an upgrade from a version that it has missed.
    int unaware = app.gateway(EAST);
    world.setLoss((from, _, method) -> from == unaware && method.equals(DcApi.STATE.name()));
    cluster.kill(unaware);
    cluster.start(unaware);
    settle();
    assertThat(cluster.call(unaware, App.write(events)).text())
        .contains("503", "cluster's version");
    world.setLoss((_, _, _) -> false);

    cluster.kill(old);
    cluster.start(old);
    world.runFor(Duration.ofSeconds(10));
    app.save(EAST, events);
    settle();
    // A gateway that has yet to hear of the version must still keep to the block.
    Arrays.stream(cluster.nodes(EAST, Role.GATEWAY))
        .forEach(node -> cluster.files.layoutOf(node).startAt(ClusterVersion.V0_10_0));
    assertThat(app.get(EAST, OF_AUTHOR + "/posts/1?" + AS_READER).status()).isEqualTo(404);
  }

  /** The {@code top} of an empty feed. */
  private String oldTop() {
    return app.get(EAST, "/v1/restaurants/0/feed").json().get("top").asString();
  }

  private JsonNode entries(Dc dc, String path) {
    return app.get(dc, path).json().required("entries");
  }

  private List<Boolean> foundIn(String batch) {
    return app.get(EAST, batch).json().get("posts").valueStream().map(JsonNode::isObject).toList();
  }

  private static List<Long> usersIn(JsonNode page) {
    return page.has("items")
        ? page.get("items").valueStream().map(item -> item.get("user").asLong()).toList()
        : page.required("entries").valueStream().map(it -> it.get("author").asLong()).toList();
  }

  private void settle() {
    world.runFor(Duration.ofSeconds(4));
  }
}
