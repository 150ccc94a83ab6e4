package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static feedshift.simulation.Scenario.READER;
import static feedshift.simulation.Scenario.READERS_FEED;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Dc;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Mutes and blocks take posts out of home feeds, at once for their actor, and leave follows alone.
 */
class HideScenariosTest {
  private static final long HEAP = 1 << 20;
  private static final String OF_READER = "/v1/users/" + READER;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFeedHasAnAuthorOnlyWhileEverySwitchIsOff(boolean onRows) {
    Scenario.play(
        5_000_001,
        HEAP,
        s -> {
          befriend(s);
          if (onRows) {
            s.operator.reach("start", "moved");
          }
          s.app.save(
              EAST,
              s.app.hide("mute", READER, 20, AUTHOR),
              s.app.hide("unmute", READER, 19, AUTHOR));
          assertThat(s.app.feed(EAST, READERS_FEED)).hasSize(1);
          assertThat(s.app.get(EAST, OF_READER + "/mutes").text()).contains("\"user\":\"" + AUTHOR);
          s.inBothOnceFresh(dc -> assertThat(s.app.feed(dc, OF_AUTHOR + "/feed")).hasSize(2));

          s.app.save(
              WEST, s.app.hide("block", AUTHOR, 21, READER), s.app.review(AUTHOR, 22, "unseen"));
          s.runMillis(3000);
          s.app.save(
              EAST,
              s.app.hide("unmute", READER, 23, AUTHOR),
              s.app.hide("unblock", READER, 24, AUTHOR));
          Consumer<Dc> blocked =
              dc -> {
                assertThat(s.app.feed(dc, READERS_FEED)).hasSize(1);
                assertThat(s.app.feed(dc, OF_AUTHOR + "/feed"))
                    .allMatch(entry -> entry.get("author").asLong() == AUTHOR);
                assertThat(s.app.get(dc, OF_READER + "/follows/" + AUTHOR).text()).contains("true");
                assertThat(s.app.get(dc, OF_READER + "/mutes").json().required("items")).isEmpty();
                assertThat(s.app.get(dc, OF_READER + "/blocks").json().required("items")).isEmpty();
                assertThat(s.app.get(dc, OF_AUTHOR + "/blocks").json().required("items"))
                    .hasSize(1);
              };
          blocked.accept(EAST);
          s.inBothOnceFresh(blocked);

          s.app.save(EAST, s.app.hide("unblock", AUTHOR, 25, READER));
          assertThat(s.app.feed(EAST, OF_AUTHOR + "/feed")).hasSize(3);
          s.inBothOnceFresh(dc -> assertThat(s.app.feed(dc, READERS_FEED)).hasSize(3));
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"mute", "block"})
  void ofTwoRivalsTheOneThatHidesWins(String type) {
    Scenario.play(
        5_000_002,
        HEAP,
        s -> {
          befriend(s);
          s.clients.excusing(() -> {
            s.cluster.cutLink();
            s.app.save(EAST, s.app.hide(type, READER, 20, AUTHOR));
            s.app.save(WEST, s.app.hide("un" + type, READER, 20, AUTHOR));
            s.runMillis(1000);
            s.world.heal();
          });
          s.clients.awaitSettled();
          s.inBothOnceFresh(dc -> {
            assertThat(s.app.feed(dc, READERS_FEED)).hasSize(1);
            assertThat(s.app.get(dc, OF_READER + "/" + type + "s").json().required("items"))
                .hasSize(1);
          });
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefreshMustReloadIfItsPostsAreHiddenBetweenTwoPages(boolean byTheAuthor) {
    Scenario.play(
        5_000_003,
        HEAP,
        s -> {
          befriend(s);
          String refresh =
              READERS_FEED
                  + "?limit=1&newer_than="
                  + s.app.get(EAST, READERS_FEED).json().get("top").asString();
          long now = Duration.ofDays(1).toMillis();
          s.app.save(EAST, App.each(now, 3, id -> s.app.review(AUTHOR, id, "recent")));
          s.runMillis(3000);
          String next =
              refresh + "&cursor=" + s.app.get(EAST, refresh).json().get("next").asString();
          assertThat(s.app.get(EAST, next).status()).isEqualTo(200);
          s.app.save(
              EAST,
              byTheAuthor
                  ? s.app.hide("block", AUTHOR, 20, READER)
                  : s.app.hide("mute", READER, 20, AUTHOR));
          s.runMillis(byTheAuthor ? 3000 : 0);
          assertThat(s.app.get(EAST, next).status()).isEqualTo(410);
        });
  }

  private static void befriend(Scenario s) {
    s.app.save(
        EAST,
        s.app.review(AUTHOR, 1, "one"),
        s.app.review(READER, 1, "two"),
        s.app.follow(AUTHOR, 2, READER),
        s.app.follow(READER, 2, AUTHOR));
    s.runMillis(3000);
  }
}
