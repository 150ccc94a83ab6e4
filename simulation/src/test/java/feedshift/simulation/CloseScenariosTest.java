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
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A closed account's posts and follows are gone, whenever they arrive, and its counters stay. */
class CloseScenariosTest {
  private static final long HEAP = 1 << 20;
  private static final int FANS = 200;
  private static final String RESTAURANT = "/v1/restaurants/" + App.RESTAURANT;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCloseCoversEarlierAndLaterEventsOfBothSides(boolean startsOnRows) {
    Scenario.play(
        5_000_001,
        HEAP,
        s -> {
          s.app.save(
              EAST,
              s.app.follow(AUTHOR, 5000, READER),
              s.app.follow(READER, 1, AUTHOR),
              s.app.review(READER, 2, "stays"),
              s.app.comment(AUTHOR, 5001, READER, 2, "goes"));
          s.app.save(EAST, App.each(1, 1000, id -> s.app.review(AUTHOR, id, "goes")));
          s.app.save(WEST, App.each(CROWD, FANS, fan -> s.app.follow(fan, 1, AUTHOR)));
          new Views(s.cluster).buildAll();
          if (startsOnRows) {
            s.operator.reach("start", "moved");
          }
          s.runMillis(3000);
          s.clients.excusing(() -> {
            s.cluster.cutLink();
            s.app.save(WEST, s.app.review(AUTHOR, 6000, "late"), s.app.follow(AUTHOR, 6001, CROWD));
            s.app.save(EAST, s.app.close(AUTHOR, 0));
            assertThat(s.app.get(EAST, OF_AUTHOR + "/posts/1?viewer=" + AUTHOR).status())
                .isEqualTo(410);
            s.world.heal();
          });
          s.clients.awaitSettled();
          s.app.save(WEST, s.app.close(AUTHOR, 7000), s.app.follow(CROWD + FANS, 1, AUTHOR));
          s.inBothOnceFresh(dc -> assertClosed(s, dc));
          s.operator.reach("start", "moved");
          s.inBothOnceFresh(dc -> assertClosed(s, dc));
          s.operator.reach("finish", "finished");
          s.operator.reach("rollback", "idle");
          s.inBothOnceFresh(dc -> assertClosed(s, dc));
        });
  }

  private static void assertClosed(Scenario s, Dc dc) {
    for (String feed :
        List.of(
            OF_AUTHOR + "/feed",
            OF_AUTHOR + "/posts",
            "/v1/users/" + CROWD + "/feed",
            "/v1/users/" + (CROWD + FANS) + "/feed")) {
      assertThat(s.app.feed(dc, feed)).as(feed).isEmpty();
    }
    assertThat(s.app.feed(dc, READERS_FEED)).hasSize(1);
    assertThat(s.app.feed(dc, RESTAURANT + "/feed")).hasSize(1);
    assertThat(s.app.get(dc, RESTAURANT + "/rating").text())
        .isEqualTo("{\"reviews\":1,\"stars\":5}");
    assertThat(s.app.get(dc, OF_AUTHOR + "/posts/6000").status()).isEqualTo(410);
    assertThat(s.app.get(dc, OF_AUTHOR + "/follows/" + READER).text()).contains("false");
    for (String list :
        List.of(
            AUTHOR + "/following",
            READER + "/followers",
            CROWD + "/followers",
            READER + "/posts/2/comments")) {
      assertThat(s.app.get(dc, "/v1/users/" + list).json().required("items")).as(list).isEmpty();
    }
    assertThat(s.app.get(dc, "/v1/totals?users=" + AUTHOR).text())
        .contains("\"reviews\":0", "\"following\":0", "\"followers\":" + (FANS + 2));
    assertThat(s.app.counter(dc, OF_AUTHOR, "reviews")).isEqualTo(1001);
    assertThat(s.app.counter(dc, OF_AUTHOR, "deletes")).isZero();
  }

  @Test
  void aPurgeTakesTheTextsOfAClosedAccount() {
    Scenario.play(
        5_000_002,
        HEAP,
        s -> {
          List<String> events =
              List.of(
                  s.app.review(AUTHOR, 1, Purges.text(1)),
                  s.app.edit(AUTHOR, 2, 1, Purges.text(2)),
                  s.app.comment(AUTHOR, 3, READER, 1, Purges.text(3)),
                  s.app.review(READER, 1, Purges.text(4)));
          s.app.save(EAST, events);
          s.operator.reach("start", "moved");
          s.app.save(WEST, s.app.close(AUTHOR, 4), s.app.review(AUTHOR, 5, Purges.text(5)));
          s.runMillis(3000);
          var status =
              new Http.Call("GET", "/v1/admin/erasures/" + AUTHOR, "admin", null, new byte[0]);
          assertThat(s.app.answer(EAST, status).text())
              .isEqualTo("{\"closed\":true,\"waiting\":3}");
          for (Dc dc : Dc.values()) {
            Purges.purge(s.cluster, s.app, dc);
            assertThat(Purges.search(s.cluster, dc)).containsOnlyKeys(4);
          }
          assertThat(s.app.answer(EAST, status).text())
              .isEqualTo("{\"closed\":true,\"waiting\":0}");
          assertThat(s.app.answer(WEST, App.write(events)).json().get("saved").asInt()).isZero();
          s.operator.reach("finish", "finished");
          s.operator.reach("rollback", "idle");
          s.inBothOnceFresh(dc -> assertThat(s.app.feed(dc, RESTAURANT + "/feed")).hasSize(1));
        });
  }

  @Test
  void severalLargeClosesInOneRangeAreAppliedInPartsAndHoldTheNextOneBack() {
    Scenario.play(
        5_000_003,
        256 << 20,
        s -> {
          long posts = 26_000;
          s.clients.excusing(() ->
              s.app.save(
                  EAST, App.each(0, 4 * posts, n -> s.app.review(CROWD + n / posts, 1 + n, "x"))));
          s.clients.awaitSettled();
          int gateway = s.app.gateway(EAST);
          assertThat(
                  s.cluster
                      .call(gateway, App.write(App.each(CROWD, 3, user -> s.app.close(user, 0))))
                      .status())
              .isEqualTo(200);
          assertThat(
                  s.cluster.call(gateway, App.write(List.of(s.app.close(CROWD + 3, 0)))).status())
              .isEqualTo(429);
          assertThat(s.cluster.call(gateway, App.write(List.of(s.app.close(READER, 0)))).status())
              .isEqualTo(200);
          Consumer<Dc> check =
              dc ->
                  assertThat(s.app.get(dc, RESTAURANT + "/rating").json().get("reviews").asLong())
                      .isEqualTo(posts);
          s.inBothOnceFresh(check);
          s.operator.reach("start", "moved");
          s.inBothOnceFresh(check);
        });
  }
}
