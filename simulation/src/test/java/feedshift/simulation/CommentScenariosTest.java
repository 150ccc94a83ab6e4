package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.CROWD;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static feedshift.simulation.Scenario.READER;
import static feedshift.simulation.Scenario.READERS_FEED;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.VersionApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** What the random comments leave out: sizes, short texts and the upgrade. */
class CommentScenariosTest {
  private static final String POST = OF_AUTHOR + "/posts/1";
  private static final String AS_READER = "viewer=" + READER;

  private final SimWorld world = new SimWorld(1);
  private final Shape shape = Shape.plain(16 << 20);
  private final Cluster cluster = Cluster.growing(world, shape, shape.config(), new Diary(world));
  private final App app = new App(cluster);
  private final Operator operator = new Operator(cluster);

  CommentScenariosTest() {
    cluster.awaitReady(Duration.ofSeconds(30));
    settle();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriterSeesCommentsRepliesEditsAndDeletesAtOnce(boolean onRows) {
    if (onRows) {
      operator.reach("start", "moved");
    }
    String first = "/v1/users/" + READER + "/posts/1";
    app.save(EAST, app.comment(READER, 1, AUTHOR, 1, "early"));
    assertThat(app.get(EAST, POST + "/comments?" + AS_READER).status()).isEqualTo(404);
    app.save(WEST, app.review(AUTHOR, 1, "good"), app.comment(AUTHOR, 3, AUTHOR, 1, "mine"));
    inBothOnceSettled(dc -> assertThat(texts(dc, POST)).containsExactly("mine", "early"));

    app.save(
        EAST,
        app.comment(READER, 2, READER, 1, "reply"),
        app.edit(READER, 10, 1, "first"),
        app.comment(READER, 4, AUTHOR, 1, "gone"),
        app.delete(READER, 11, 4),
        app.delete(READER, 12, 5));
    assertThat(texts(EAST, POST)).containsExactly("mine", "first");
    assertThat(texts(EAST, first)).containsExactly("reply");
    settle();
    app.save(EAST, app.comment(READER, 5, AUTHOR, 1, "deleted before it came"));
    assertThat(texts(EAST, POST)).containsExactly("mine", "first");

    app.save(EAST, app.delete(AUTHOR, 9, 1));
    inBothOnceSettled(dc -> {
      assertThat(app.get(dc, POST + "/comments").status()).isEqualTo(410);
      assertThat(texts(dc, first)).containsExactly("reply");
      assertThat(app.feed(dc, READERS_FEED)).isEmpty();
    });
  }

  @Test
  void aLongListIsWholeAfterAMoveAndARebuildAndStaysFullPastBlockedUsers() {
    int count = 3000;
    app.save(EAST, app.review(AUTHOR, 1, "popular"));
    app.save(
        WEST,
        App.each(1, count, n -> app.comment(n <= 3 ? AUTHOR + 2 : CROWD, n, AUTHOR, 1, "c" + n)));
    List<String> all = App.each(1, count, n -> "c" + n).reversed();
    inBothOnceSettled(dc -> assertThat(texts(dc, POST)).isEqualTo(all));
    operator.reach("start", "moved");
    inBothOnceSettled(dc -> assertThat(texts(dc, POST)).isEqualTo(all));
    operator.reach("finish", "finished");
    operator.reach("rollback", "idle");
    inBothOnceSettled(dc -> assertThat(texts(dc, POST)).isEqualTo(all));

    app.save(EAST, app.restrict("block", READER, 1, CROWD));
    JsonNode page = app.get(EAST, POST + "/comments?limit=2&" + AS_READER).json();
    assertThat(page.get("items").findValuesAsString("text")).containsExactly("c3", "c2");
    assertThat(page.get("next").isString()).isTrue();
    app.save(EAST, app.restrict("block", READER, 2, AUTHOR));
    assertThat(app.get(EAST, POST + "/comments?" + AS_READER).status()).isEqualTo(404);
  }

  @Test
  void aPurgeTakesADeletedCommentAndItsEditHoweverShortTheyAre() {
    operator.reach("start", "moved");
    long longId = Long.MAX_VALUE;
    List<String> events =
        List.of(
            app.review(AUTHOR, 1, "good"),
            app.comment(READER, 1, AUTHOR, 1, Purges.text(1)),
            app.edit(READER, 2, 1, Purges.text(2)),
            app.comment(READER, 3, AUTHOR, 1, Purges.text(3)),
            app.comment(READER, 4, longId, longId, "no"));
    app.save(EAST, events);
    settle();
    app.save(WEST, app.delete(READER, 5, 1), app.delete(READER, 6, 4));
    settle();
    assertThat(admin("/v1/admin/erasures/" + READER).json().get("waiting").asLong()).isEqualTo(3);

    for (Dc dc : Dc.values()) {
      Purges.purge(cluster, app, dc);
      assertThat(Purges.search(cluster, dc)).containsOnlyKeys(3);
    }

    assertThat(admin("/v1/admin/erasures/" + READER).json().get("waiting").asLong()).isZero();
    assertThat(admin("/v1/admin/export").text().lines().filter(it -> it.contains("erased")))
        .hasSize(3);
    assertThat(app.answer(WEST, App.write(events)).json().get("saved").asInt()).isZero();
    operator.reach("finish", "finished");
    operator.reach("rollback", "idle");
    inBothOnceSettled(dc -> assertThat(texts(dc, POST)).containsExactly(Purges.text(3)));
  }

  @Test
  void untilTheUpgradeEndsCommentsAndTakedownsAreRefusedAndNothingIsSaved() {
    app.save(EAST, app.review(AUTHOR, 1, "a"));
    int old = cluster.nodes(WEST, Role.ROW)[0];
    UpgradeChore.forgetTheVersion(cluster);
    world.withdraw(old, VersionApi.OF_NODE);
    cluster.awaitReady(Duration.ofSeconds(30));
    settle();
    List<String> events =
        List.of(
            app.comment(READER, 2, AUTHOR, 1, "b"),
            app.hide(AUTHOR, 2, 1),
            app.unhide(AUTHOR, 3, 1));

    for (String event : events) {
      Http.Reply refusal = app.answer(EAST, App.write(List.of(app.review(READER, 1, "c"), event)));
      assertThat(refusal.text()).contains("501", "0.12.0");
    }
    List<String> mixed =
        App.each(
            0,
            9,
            user ->
                user % 3 == 1
                    ? app.comment(user, 7, AUTHOR, 1, "d")
                    : app.like(user, 7, AUTHOR, 1));
    assertThat(app.answer(EAST, App.write(mixed)).text())
        .contains("\"position\":1,\"field\":\"type\",\"also\":[4,7]");
    for (String path : List.of(POST + "/comments", POST + "?include=comments")) {
      assertThat(app.get(EAST, path).text()).contains("501", "0.12.0");
    }
    assertThat(app.feed(EAST, READERS_FEED)).isEmpty();

    cluster.kill(old);
    cluster.start(old);
    world.runFor(Duration.ofSeconds(10));
    app.save(EAST, events);
    inBothOnceSettled(dc -> assertThat(texts(dc, POST)).containsExactly("b"));
  }

  /** Slow answers from the store let few comments stand for a million. */
  @Test
  void aViewerWhoHasBlockedEveryWriterOfALongListCanReadIt() {
    int writers = 100;
    app.save(EAST, app.review(AUTHOR, 1, "a"));
    app.save(
        EAST, App.each(0, 25_000, id -> app.comment(CROWD + id % writers, id, AUTHOR, 1, "b")));
    app.save(EAST, App.each(CROWD, writers, user -> app.restrict("block", READER, user, user)));
    settle();
    String list = POST + "/comments?" + AS_READER;
    assertThat(app.get(EAST, list).json().required("items")).isEmpty();
    for (int gateway : cluster.nodes(EAST, Role.GATEWAY)) {
      world.setDelay(
          cluster.nodes(EAST, Role.LIST)[0], gateway, Duration.ofMillis(100), Duration.ZERO);
    }

    assertThat(app.once(EAST, App.read(POST + "/comments?viewer=" + AUTHOR)).status())
        .isEqualTo(200);
    Http.Reply reply = app.once(EAST, App.read(list));
    assertThat(reply.status()).as(reply.text()).isEqualTo(200);
  }

  /** A post's whole list as the reader sees it. The post's count must agree. */
  private List<String> texts(Dc dc, String post) {
    JsonNode entry = app.get(dc, post + "?include=comments&" + AS_READER).json();
    List<String> texts = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page =
          app.get(dc, post + "/comments?limit=200&" + AS_READER + "&cursor=" + cursor).json();
      page.required("items").forEach(item -> texts.add(item.required("text").stringValue()));
      cursor = page.required("next").stringValueOpt().orElse(null);
    }
    assertThat(entry.required("comments").asInt()).isEqualTo(texts.size());
    return texts;
  }

  private Http.Reply admin(String path) {
    return app.answer(EAST, new Http.Call("GET", path, "admin", null, new byte[0]));
  }

  private void inBothOnceSettled(Consumer<Dc> check) {
    settle();
    Arrays.stream(Dc.values()).forEach(check);
  }

  private void settle() {
    world.runFor(Duration.ofSeconds(4));
  }
}
