package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.CROWD;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static feedshift.simulation.Scenario.READER;
import static feedshift.simulation.Scenario.READERS_FEED;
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

/** What the random takedowns leave out: rivals, floods, references and refreshes. */
class TakedownScenariosTest {
  private static final String RESTAURANT = "/v1/restaurants/" + App.RESTAURANT;

  private final SimWorld world = new SimWorld(1);
  private final Shape shape = Shape.plain(16 << 20);
  private final Cluster cluster = Cluster.growing(world, shape, shape.config(), new Diary(world));
  private final App app = new App(cluster);
  private final Operator operator = new Operator(cluster);

  TakedownScenariosTest() {
    cluster.awaitReady(Duration.ofSeconds(30));
    settle();
  }

  @Test
  void ofTwoRivalsTheHideWinsAndAnUnhideBringsThePostBackEverywhere() {
    new Views(cluster).buildAll();
    app.save(EAST, App.each(1, 700, id -> app.review(AUTHOR, id, "a")));
    app.save(EAST, app.follow(READER, 1, AUTHOR));
    settle();
    cluster.cutLink();
    for (long post : List.of(1L, 700L)) {
      app.save(EAST, app.hide(AUTHOR, 1000 + post, post));
      app.save(WEST, app.unhide(AUTHOR, 1000 + post, post));
    }
    settle();
    assertThat(shown(WEST)).isEqualTo(700);
    world.heal();
    world.runFor(Duration.ofSeconds(10));
    app.save(WEST, app.follow(CROWD, 1, AUTHOR));
    inBothOnceSettled(dc -> assertThat(shown(dc)).isEqualTo(698));
    operator.reach("start", "moved");
    assertThat(app.feed(EAST, "/v1/users/" + CROWD + "/feed")).hasSize(698);
    assertThat(app.get(EAST, OF_AUTHOR + "/posts/1").status()).isEqualTo(451);

    app.save(WEST, app.unhide(AUTHOR, 2001, 1), app.unhide(AUTHOR, 2002, 700));
    assertThat(app.feed(WEST, OF_AUTHOR + "/feed")).hasSize(700);
    inBothOnceSettled(dc -> assertThat(shown(dc)).isEqualTo(700));
    assertThat(app.feed(EAST, "/v1/users/" + CROWD + "/feed")).hasSize(700);
    assertThat(app.counter(EAST, OF_AUTHOR, "reviews")).isEqualTo(700);
    operator.verify(EAST);
  }

  @Test
  void theLastOfThousandsOfTakedownsOfOnePostDecidesInEveryCopy() {
    new Views(cluster).buildAll();
    app.save(EAST, app.follow(READER, 1, AUTHOR));
    List<String> toggles =
        App.each(10, 6001, id -> id % 2 == 0 ? app.hide(AUTHOR, id, 1) : app.unhide(AUTHOR, id, 1));
    app.save(EAST, toggles.subList(0, 2000));
    app.save(WEST, app.review(AUTHOR, 1, "late"));
    app.save(WEST, toggles.subList(1000, 4000).reversed());
    app.save(EAST, toggles.subList(4000, toggles.size()));
    inBothOnceSettled(dc -> assertThat(shown(dc)).isZero());

    operator.reach("start", "moved");
    app.save(WEST, app.unhide(AUTHOR, 7000, 1));
    inBothOnceSettled(dc -> assertThat(shown(dc)).isOne());
    app.save(
        EAST, app.hide(AUTHOR, 7001, 1), app.delete(AUTHOR, 7002, 1), app.unhide(AUTHOR, 7003, 1));
    inBothOnceSettled(dc -> assertThat(shown(dc)).isZero());
    assertThat(app.get(EAST, OF_AUTHOR + "/posts/1").status()).isEqualTo(410);
    operator.verify(WEST);
  }

  @Test
  void aFollowerOfManyAccountsThatWereTakenDownGetsWhatIsLeftAndWhatComesBack() {
    int accounts = 40;
    for (long user = CROWD; user < CROWD + accounts; user++) {
      long spammer = user;
      app.save(EAST, App.each(1, 400, id -> app.checkin(spammer, id, App.RESTAURANT)));
      app.save(EAST, App.each(2, 399, id -> app.hide(spammer, 1000 + id, id)));
    }
    settle();
    app.save(WEST, App.each(0, accounts, i -> app.follow(READER, i, CROWD + i)));
    inBothOnceSettled(dc -> assertThat(app.feed(dc, READERS_FEED)).hasSize(accounts));

    app.save(WEST, App.each(0, accounts, i -> app.unhide(CROWD + i, 2000, 400 - 9 * i)));
    operator.reach("start", "moved");
    inBothOnceSettled(dc -> assertThat(app.feed(dc, READERS_FEED)).hasSize(2 * accounts));
  }

  @Test
  void theCountOfErasuresWaitsForReplicasThatAreStillCounting() {
    int posts = 20_000;
    app.save(EAST, App.each(1, posts, id -> app.review(AUTHOR, id, "a")));
    app.save(EAST, App.each(1, posts, id -> app.delete(AUTHOR, posts + id, id)));
    settle();
    Arrays.stream(cluster.nodes(EAST, Role.LOG))
        .forEach(node -> world.setBackgroundDelay(node, Duration.ofMillis(1500)));
    long began = world.nanoTime();

    String path = "/v1/admin/erasures/" + AUTHOR;
    Http.Reply reply = app.once(EAST, new Http.Call("GET", path, "admin", null, new byte[0]));

    assertThat(reply.json().required("waiting").asInt()).isEqualTo(posts);
    assertThat(Duration.ofNanos(world.nanoTime() - began)).isGreaterThan(Duration.ofSeconds(5));
  }

  @ParameterizedTest
  @ValueSource(strings = {READERS_FEED, RESTAURANT + "/feed"})
  void aHideBetweenTwoPagesOfARefreshAsksForAReloadAndADeleteDoesNot(String feed) {
    app.save(EAST, app.follow(READER, 1, AUTHOR), app.hide(CROWD, 1, 2));
    String refresh =
        feed + "?limit=1&newer_than=" + app.get(EAST, feed).json().get("top").asString();
    long now = Duration.ofDays(1).toMillis();
    app.save(EAST, App.each(now, 4, id -> app.review(AUTHOR, id, "new")));
    settle();
    String next = refresh + "&cursor=" + app.get(EAST, refresh).json().get("next").asString();

    app.save(WEST, app.delete(AUTHOR, 1, now + 2));
    settle();
    assertThat(app.get(EAST, next).json().at("/entries/0/id").asLong()).isEqualTo(now + 1);
    app.save(WEST, app.hide(AUTHOR, 2, now + 1));
    settle();
    assertThat(app.get(EAST, next).status()).isEqualTo(410);
  }

  /** How many of the author's reviews are shown. Every feed and figure must agree. */
  private int shown(Dc dc) {
    int posts = app.feed(dc, OF_AUTHOR + "/posts").size();
    assertThat(app.feed(dc, READERS_FEED)).hasSize(posts);
    assertThat(app.feed(dc, RESTAURANT + "/feed")).hasSize(posts);
    assertThat(app.get(dc, RESTAURANT + "/rating").json().get("stars").asInt())
        .isEqualTo(5 * posts);
    JsonNode totals =
        app.get(dc, "/v1/totals?users=" + AUTHOR + "&restaurants=" + App.RESTAURANT).json();
    assertThat(totals.findValues("reviews")).map(JsonNode::asInt).containsExactly(posts, posts);
    return posts;
  }

  private void inBothOnceSettled(Consumer<Dc> check) {
    settle();
    Arrays.stream(Dc.values()).forEach(check);
  }

  private void settle() {
    world.runFor(Duration.ofSeconds(4));
  }
}
