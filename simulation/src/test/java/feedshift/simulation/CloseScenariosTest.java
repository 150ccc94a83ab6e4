package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.CROWD;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static feedshift.simulation.Scenario.READER;
import static feedshift.simulation.Scenario.READERS_FEED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What the random closes leave out: references, crowds, own writes after a close, and erasure. */
class CloseScenariosTest {
  private static final String RESTAURANT = "/v1/restaurants/" + App.RESTAURANT;
  private static final String OF_READER = "/v1/users/" + READER;
  private static final int FANS = 300;

  private final SimWorld world = new SimWorld(1);
  private final Shape shape = Shape.plain(2 << 20);
  private final Cluster cluster = Cluster.growing(world, shape, shape.config(), new Diary(world));
  private final App app = new App(cluster);
  private final Operator operator = new Operator(cluster);

  CloseScenariosTest() {
    cluster.awaitReady(Duration.ofSeconds(30));
    settle();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCloseCoversEarlierAndLaterEventsOfBothSides(boolean startsOnRows) {
    app.save(
        EAST,
        app.review(READER, 1, "stays"),
        app.follow(READER, 2, AUTHOR),
        app.restrict("mute", CROWD, 2, AUTHOR),
        app.restrict("block", CROWD + 1, 2, AUTHOR),
        app.follow(AUTHOR, 5000, READER),
        app.like(AUTHOR, 5001, READER, 1),
        app.comment(AUTHOR, 5002, READER, 1, "goes"),
        app.hide(AUTHOR, 5003, 7));
    app.save(EAST, App.each(1, 700, id -> app.review(AUTHOR, id, "goes")));
    app.save(WEST, App.each(CROWD, FANS, fan -> app.follow(fan, 1, AUTHOR)));
    new Views(cluster).buildAll();
    if (startsOnRows) {
      operator.reach("start", "moved");
    }
    settle();
    cluster.cutLink();
    app.save(
        WEST,
        app.review(AUTHOR, 6000, "late"),
        app.follow(AUTHOR, 6001, CROWD),
        app.unhide(AUTHOR, 6002, 7),
        app.delete(AUTHOR, 6003, 8));
    app.save(EAST, app.close(AUTHOR, 0));
    assertThat(app.get(EAST, OF_AUTHOR + "/posts/1?viewer=" + AUTHOR).status()).isEqualTo(410);
    world.heal();
    world.runFor(Duration.ofSeconds(10));
    app.save(WEST, app.close(AUTHOR, 7000), app.follow(CROWD + FANS, 1, AUTHOR));

    inBothOnceSettled(this::assertClosed);
    operator.reach("start", "moved");
    inBothOnceSettled(this::assertClosed);
    operator.verify(EAST);
    operator.reach("finish", "finished");
    operator.reach("rollback", "idle");
    inBothOnceSettled(this::assertClosed);
  }

  private void assertClosed(Dc dc) {
    for (long user : List.of(AUTHOR, CROWD + 2, CROWD + FANS)) {
      assertThat(app.feed(dc, "/v1/users/" + user + "/feed")).isEmpty();
    }
    assertThat(app.feed(dc, OF_AUTHOR + "/posts")).isEmpty();
    assertThat(app.feed(dc, READERS_FEED)).hasSize(1);
    assertThat(app.feed(dc, RESTAURANT + "/feed")).hasSize(1);
    assertThat(app.get(dc, RESTAURANT + "/rating").text()).isEqualTo("{\"reviews\":1,\"stars\":5}");
    for (long post : List.of(1, 7, 8, 5002, 6000)) {
      assertThat(app.get(dc, OF_AUTHOR + "/posts/" + post).status()).isEqualTo(410);
    }
    assertThat(app.get(dc, OF_AUTHOR + "/posts/9999").status()).isEqualTo(404);
    assertThat(app.get(dc, OF_AUTHOR + "/follows/" + READER).text()).contains("false");
    assertThat(app.get(dc, OF_READER + "/follows/" + AUTHOR).text()).contains("false");
    for (String list :
        List.of(
            AUTHOR + "/following",
            AUTHOR + "/followers",
            READER + "/following",
            READER + "/followers",
            READER + "/posts/1/likers",
            READER + "/posts/1/comments",
            CROWD + "/followers",
            CROWD + "/mutes",
            (CROWD + 1) + "/blocks")) {
      assertThat(users(dc, "/v1/users/" + list)).as(list).isEmpty();
    }
    JsonNode totals =
        app.get(
                dc,
                "/v1/totals?users="
                    + AUTHOR
                    + ","
                    + READER
                    + ","
                    + CROWD
                    + "&restaurants="
                    + App.RESTAURANT)
            .json();
    assertThat(totals.findValues("reviews")).map(JsonNode::asInt).containsExactly(0, 1, 0, 1);
    assertThat(totals.findValues("followers")).map(JsonNode::asInt).containsOnly(0);
    assertThat(totals.findValues("following")).map(JsonNode::asInt).containsOnly(0);
    JsonNode liked = app.get(dc, OF_READER + "/posts/1?include=likes,comments").json();
    assertThat(liked.get("likers").asInt()).isOne();
    assertThat(liked.get("comments").asInt()).isZero();
    assertThat(app.counter(dc, OF_AUTHOR, "reviews")).isEqualTo(701);
    assertThat(app.counter(dc, OF_AUTHOR, "deletes")).isOne();
  }

  @Test
  void ownWritesReviveNothingOfAClosedAccount() {
    new Views(cluster).buildAll();
    app.save(WEST, app.review(READER, 1, "stays"), app.close(AUTHOR, 1));
    settle();
    String asAuthor = "viewer=" + AUTHOR;
    long id = 10;
    for (String read :
        List.of(
            OF_AUTHOR + "/feed?",
            OF_AUTHOR + "/posts?",
            RESTAURANT + "/feed?include=comments&",
            RESTAURANT + "/rating?",
            OF_READER + "/posts/1/comments?",
            OF_READER + "/posts/1/likers?",
            OF_READER + "/followers?",
            OF_AUTHOR + "/following?",
            OF_AUTHOR + "/follows/" + READER + "?",
            "/v1/totals?users=" + AUTHOR + "," + READER + "&")) {
      app.save(
          EAST,
          app.review(AUTHOR, ++id, "revived"),
          app.comment(AUTHOR, ++id, READER, 1, "revived"),
          app.like(AUTHOR, ++id, READER, 1),
          app.follow(AUTHOR, ++id, READER));
      assertUnchangedOnceSettled(read + asAuthor);
    }
    for (String read :
        List.of(
            OF_READER + "/following?",
            OF_AUTHOR + "/followers?",
            OF_READER + "/follows/" + AUTHOR + "?",
            OF_READER + "/mutes?",
            "/v1/totals?users=" + AUTHOR + "," + READER + "&")) {
      app.save(
          EAST, app.unfollow(READER, ++id, AUTHOR), app.restrict("unmute", READER, ++id, AUTHOR));
      world.runFor(Duration.ofSeconds(1));
      app.save(EAST, app.follow(READER, ++id, AUTHOR), app.restrict("mute", READER, ++id, AUTHOR));
      assertUnchangedOnceSettled(read + "viewer=" + READER);
    }
  }

  /** The first read comes before a cut holds the viewer's last write. A page's top has a time. */
  private void assertUnchangedOnceSettled(String path) {
    String first = app.get(EAST, path).text();
    world.runFor(Duration.ofSeconds(1));
    String top = "\"top\":\"[^\"]*";
    assertThat(first.replaceAll(top, ""))
        .as(path)
        .doesNotContain("revived", "detail")
        .isEqualTo(app.get(EAST, path).text().replaceAll(top, ""));
  }

  /** Their changes are many times what one range may have, on a log node with so small a heap. */
  @Test
  void listsStayFullAndTotalsRightWhenACrowdIsClosedAtOnce() {
    int crowd = 600;
    new Views(cluster).buildAll();
    app.save(EAST, App.each(CROWD, crowd, fan -> app.follow(fan, 100, AUTHOR)));
    app.save(WEST, App.each(0, 20L * crowd, n -> app.review(CROWD + n / 20, n % 20, "spam")));
    settle();
    app.save(EAST, App.each(CROWD + 3, crowd - 4, fan -> app.close(fan, 101)));
    Consumer<Dc> check =
        dc -> {
          assertThat(users(dc, OF_AUTHOR + "/followers?limit=3"))
              .containsExactly(CROWD + crowd - 1, CROWD + 2, CROWD + 1);
          assertThat(app.get(dc, "/v1/totals?users=" + AUTHOR).text()).contains("\"followers\":4,");
          assertThat(app.feed(dc, RESTAURANT + "/feed")).hasSize(80);
        };

    inBothOnceSettled(check);
    operator.reach("start", "moved");
    inBothOnceSettled(check);
  }

  @Test
  void aPurgeTakesAllTextsOfAClosedAccountAndTheLogStillKnowsOfItAfterARestart() {
    List<String> events =
        List.of(
            app.review(AUTHOR, 1, Purges.text(1)),
            app.edit(AUTHOR, 2, 1, Purges.text(2)),
            app.comment(AUTHOR, 3, READER, 1, Purges.text(3)),
            app.edit(AUTHOR, 4, 99, Purges.text(4)),
            app.review(AUTHOR, 5, Purges.text(5)),
            app.hide(AUTHOR, 6, 5),
            app.review(READER, 1, Purges.text(0)));
    app.save(EAST, events);
    operator.reach("start", "moved");
    assertThat(erasures()).isEqualTo("{\"closed\":false,\"waiting\":0}");
    app.save(WEST, app.close(AUTHOR, 7));
    world.runFor(Duration.ofSeconds(40));
    for (int node : cluster.nodes(EAST, Role.LOG)) {
      cluster.kill(node);
      cluster.start(node);
      settle();
    }
    app.save(EAST, app.review(AUTHOR, 8, Purges.text(6)), app.edit(AUTHOR, 9, 98, Purges.text(7)));
    settle();
    assertThat(erasures()).isEqualTo("{\"closed\":true,\"waiting\":7}");

    for (Dc dc : Dc.values()) {
      Purges.purge(cluster, app, dc);
      assertThat(Purges.search(cluster, dc)).containsOnlyKeys(0);
    }
    assertThat(erasures()).isEqualTo("{\"closed\":true,\"waiting\":0}");
    assertThat(app.answer(WEST, App.write(events)).json().get("saved").asInt()).isZero();
    operator.reach("finish", "finished");
    operator.reach("rollback", "idle");
    inBothOnceSettled(dc -> assertThat(app.feed(dc, RESTAURANT + "/feed")).hasSize(1));
    assertThat(app.counter(EAST, OF_AUTHOR, "deletes")).isZero();
  }

  @Test
  void anImportTakesAnErasedPostOnlyWithItsAuthorsClose() {
    String erased =
        app.checkin(AUTHOR, 1, App.RESTAURANT).replace("}", ",\"erased\":\"0123456789abcdef\"}");
    var restore = new Http.Call("POST", "/v1/admin/restore", "admin", null, erased.getBytes(UTF_8));
    assertThat(app.answer(EAST, restore).status()).isEqualTo(400);

    app.save(EAST, app.close(AUTHOR, 2));

    assertThat(app.answer(EAST, restore).status()).isEqualTo(200);
    inBothOnceSettled(
        dc -> assertThat(app.get(dc, OF_AUTHOR + "/posts/1").status()).isEqualTo(410));
    var stream =
        new Http.Call("GET", "/v1/stream?after=start&types=close", "admin", null, new byte[0]);
    assertThat(app.answer(WEST, stream).json().at("/events/0").propertyNames())
        .containsExactly("id", "actor", "time", "type");
  }

  private String erasures() {
    return app.answer(
            EAST, new Http.Call("GET", "/v1/admin/erasures/" + AUTHOR, "admin", null, new byte[0]))
        .text();
  }

  private List<Long> users(Dc dc, String path) {
    return app.get(dc, path)
        .json()
        .required("items")
        .valueStream()
        .map(item -> item.path("user").asLong(-1))
        .toList();
  }

  private void inBothOnceSettled(Consumer<Dc> check) {
    settle();
    Arrays.stream(Dc.values()).forEach(check);
  }

  private void settle() {
    world.runFor(Duration.ofSeconds(4));
  }
}
