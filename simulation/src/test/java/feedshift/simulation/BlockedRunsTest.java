package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.CROWD;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static feedshift.simulation.Scenario.READER;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.RestrictionsApi;
import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Reads that pass very many blocked users go on from what earlier ones have found. */
class BlockedRunsTest {
  private static final String RESTAURANT = "/v1/restaurants/" + App.RESTAURANT + "/feed";
  private static final String AS_READER = "?limit=5&viewer=" + READER;
  private static final List<String> LISTS =
      List.of(
          RESTAURANT,
          OF_AUTHOR + "/posts/1/comments",
          OF_AUTHOR + "/posts/1/likers",
          OF_AUTHOR + "/followers",
          "/v1/users/" + READER + "/mutes");

  private static final int USERS = 4000;

  private final SimWorld world = new SimWorld(1);
  private final Shape shape = Shape.plain(16 << 20);
  private final Cluster cluster = Cluster.growing(world, shape, shape.config(), new Diary(world));
  private final App app = new App(cluster);
  private final int gateway = cluster.nodes(EAST, Role.GATEWAY)[0];

  BlockedRunsTest() {
    cluster.awaitReady(Duration.ofSeconds(30));
    settle();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRunIsLookedUpOnceAndAnyChangeOfItShows(boolean onRows) {
    long stranger = CROWD + 1000;
    app.save(EAST, app.checkin(AUTHOR, 1, App.RESTAURANT + 1));
    List<String> events = new ArrayList<>(joinsEveryList(CROWD));
    List<String> blocks = new ArrayList<>();
    for (long user = CROWD + 1; user < CROWD + USERS; user++) {
      if (user != stranger) {
        events.addAll(joinsEveryList(user));
        blocks.add(block("block", user));
      }
    }
    app.save(EAST, events);
    app.save(WEST, blocks);
    new Views(cluster).buildAll();
    if (onRows) {
      new Operator(cluster).reach("start", "moved");
    }
    settle();

    long[] asked = {0};
    world.setTap((from, _, method, bytes) ->
        asked[0] += from == gateway && method.equals(RestrictionsApi.READ.name()) ? bytes : 0);
    assertEveryListHas(CROWD);
    long first = asked[0];
    app.save(EAST, app.restrict("block", READER, 1, CROWD - 1));
    settle();
    asked[0] = 0;
    assertEveryListHas(CROWD);
    assertThat(asked[0]).isLessThan(first / 5);

    app.save(WEST, joinsEveryList(stranger));
    settle();
    assertEveryListHas(stranger, CROWD);

    app.save(WEST, block("unblock", CROWD + 2001));
    settle();
    assertEveryListHas(CROWD + 2001, stranger, CROWD);

    app.save(EAST, block("unblock", CROWD + 3000));
    assertEveryListHas(CROWD + 3000, CROWD + 2001, stranger, CROWD);
    settle();
    assertEveryListHas(CROWD + 3000, CROWD + 2001, stranger, CROWD);
  }

  /** Slow answers from the store let a short list stand for one of many millions. */
  @Test
  void everyTryComesFurtherThoughTheBlockedUserGoesOnPosting() {
    app.save(EAST, app.review(AUTHOR, 1, "a"), app.restrict("block", READER, 1, CROWD));
    app.save(EAST, App.each(0, 60_000, id -> app.checkin(CROWD, id, App.RESTAURANT)));
    settle();
    for (int each : cluster.nodes(EAST, Role.GATEWAY)) {
      world.setDelay(
          cluster.nodes(EAST, Role.LIST)[0], each, Duration.ofMillis(100), Duration.ZERO);
    }

    List<Integer> statuses = new ArrayList<>();
    while (statuses.size() < 6 && !statuses.contains(200)) {
      app.save(EAST, app.checkin(CROWD, 60_000 + statuses.size(), App.RESTAURANT));
      statuses.add(cluster.call(gateway, App.read(RESTAURANT + AS_READER)).status());
    }

    assertThat(statuses).startsWith(503).endsWith(200);
    assertThat(usersIn(RESTAURANT)).containsExactly(AUTHOR);
  }

  private List<String> joinsEveryList(long member) {
    return List.of(
        app.checkin(member, 1, App.RESTAURANT),
        app.comment(member, 2, AUTHOR, 1, "c"),
        app.like(member, 3, AUTHOR, 1),
        app.follow(member, 4, AUTHOR),
        app.restrict("mute", READER, member, member));
  }

  /** The reader blocks the even users, and the odd ones block the reader. */
  private String block(String type, long user) {
    long id = (type.equals("block") ? 1 : 2) * (CROWD + 2 * USERS) + user;
    return user % 2 == 0
        ? app.restrict(type, READER, id, user)
        : app.restrict(type, user, id, READER);
  }

  private void assertEveryListHas(Long... users) {
    LISTS.forEach(path -> assertThat(usersIn(path)).as(path).containsExactly(users));
  }

  private List<Long> usersIn(String path) {
    Http.Reply reply = cluster.call(gateway, App.read(path + AS_READER));
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
    JsonNode page = reply.json();
    return page.required(page.has("items") ? "items" : "entries")
        .valueStream()
        .map(item -> item.required(item.has("user") ? "user" : "author").asLong())
        .toList();
  }

  private void settle() {
    world.runFor(Duration.ofSeconds(4));
  }
}
