package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static feedshift.core.config.Dc.WEST;
import static feedshift.simulation.Scenario.AUTHOR;
import static feedshift.simulation.Scenario.CROWD;
import static feedshift.simulation.Scenario.OF_AUTHOR;
import static feedshift.simulation.Scenario.READER;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Dc;
import feedshift.views.comments.CommentTables;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Comments on both stores, at once for their writer and then for everyone. */
class CommentScenariosTest {
  private static final String POST = OF_AUTHOR + "/posts/1";
  private static final String OTHER_POST = OF_AUTHOR + "/posts/2";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWriterSeesCommentsEditsAndDeletesAtOnce(boolean onRows) {
    play(
        onRows,
        s -> {
          s.app.save(EAST, s.app.comment(READER, 1, AUTHOR, 1, "early"));
          assertThat(s.app.get(EAST, POST + "/comments?viewer=" + READER).status()).isEqualTo(404);
          s.app.save(
              WEST, s.app.review(AUTHOR, 1, "good"), s.app.comment(AUTHOR, 3, AUTHOR, 1, "mine"));
          s.inBothOnceFresh(dc -> assertThat(texts(s, dc, POST)).containsExactly("mine", "early"));

          s.app.save(
              EAST,
              s.app.comment(READER, 2, AUTHOR, 1, "second"),
              s.app.edit(READER, 10, 1, "first"),
              s.app.comment(READER, 4, AUTHOR, 1, "gone"),
              s.app.delete(READER, 11, 4),
              s.app.delete(READER, 12, 5));
          assertThat(texts(s, EAST, POST)).containsExactly("mine", "second", "first");
          s.runMillis(3000);
          s.app.save(EAST, s.app.delete(READER, 13, 2), s.app.delete(READER, 14, 2));
          assertThat(texts(s, EAST, POST)).containsExactly("mine", "first");
          s.app.save(EAST, s.app.comment(READER, 5, AUTHOR, 1, "deleted before it came"));
          assertThat(texts(s, EAST, POST)).containsExactly("mine", "first");
          s.inBothOnceFresh(dc -> {
            assertThat(texts(s, dc, POST)).containsExactly("mine", "first");
            assertThat(s.app.feed(dc, Scenario.READERS_FEED)).isEmpty();
            assertThat(s.app.get(dc, "/v1/users/" + READER + "/posts/1").status()).isEqualTo(404);
            assertThat(s.app.get(dc, "/v1/users/" + READER + "/posts/2").status()).isEqualTo(404);
          });

          s.app.save(EAST, s.app.delete(AUTHOR, 9, 1));
          s.inBothOnceFresh(
              dc -> assertThat(s.app.get(dc, POST + "/comments").status()).isEqualTo(410));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRivalPostWinsAndOnlyOneOfTwoRivalCommentsStays(boolean onRows) {
    play(
        onRows,
        s -> {
          s.app.save(EAST, s.app.review(AUTHOR, 1, "one"), s.app.review(AUTHOR, 2, "two"));
          s.runMillis(3000);
          s.clients.excusing(() -> {
            s.cluster.cutLink();
            s.app.save(
                EAST,
                s.app.comment(READER, 1, AUTHOR, 1, "loses"),
                s.app.comment(READER, 2, AUTHOR, 1, "east"));
            s.app.save(
                WEST, s.app.checkin(READER, 1, 1), s.app.comment(READER, 2, AUTHOR, 2, "west"));
            s.runMillis(4000);
            assertThat(texts(s, EAST, POST)).containsExactly("east", "loses");
            assertThat(texts(s, WEST, OTHER_POST)).containsExactly("west");
            s.world.heal();
          });
          s.clients.awaitSettled();
          assertThat(texts(s, EAST, POST).size() + texts(s, EAST, OTHER_POST).size()).isOne();
          for (String post : List.of(POST, OTHER_POST)) {
            assertThat(texts(s, WEST, post))
                .isEqualTo(texts(s, EAST, post))
                .doesNotContain("loses");
          }
          s.inBothOnceFresh(dc -> assertThat(s.app.feed(dc, Scenario.READERS_FEED)).hasSize(1));
        });
  }

  @Test
  void aLongListIsWholeAfterAMoveAndARebuildAndStaysOutOfAPostThatSharesItsRow() {
    play(
        false,
        s -> {
          int count = 3000;
          long neighbour = s.userIn(s.cluster.layout.shardOf(AUTHOR));
          long id =
              (CommentTables.rowOf(AUTHOR, 1) - CommentTables.rowOf(neighbour, 0)) & Long.MAX_VALUE;
          s.app.save(
              EAST,
              s.app.review(AUTHOR, 1, "popular"),
              s.app.review(neighbour, 0, "quiet").replace("\"id\":0", "\"id\":" + id),
              s.app.comment(READER, 1, neighbour, id, "alone"));
          s.app.save(
              WEST, App.each(1, count, n -> s.app.comment(CROWD + n % 7, n, AUTHOR, 1, "c" + n)));
          List<String> all = App.each(1, count, n -> "c" + n).reversed();
          Consumer<Dc> check =
              dc -> {
                assertThat(texts(s, dc, POST)).isEqualTo(all);
                assertThat(texts(s, dc, "/v1/users/" + neighbour + "/posts/" + id))
                    .containsExactly("alone");
              };
          s.inBothOnceFresh(check);
          s.operator.reach("start", "moved");
          s.inBothOnceFresh(check);
          s.operator.reach("finish", "finished");
          s.operator.reach("rollback", "idle");
          s.inBothOnceFresh(check);
        });
  }

  @Test
  void aPurgeTakesADeletedCommentAndItsEdit() {
    play(
        true,
        s -> {
          List<String> events =
              List.of(
                  s.app.review(AUTHOR, 1, "good"),
                  s.app.comment(READER, 1, AUTHOR, 1, Purges.text(1)),
                  s.app.edit(READER, 2, 1, Purges.text(2)),
                  s.app.comment(READER, 3, AUTHOR, 1, Purges.text(3)));
          s.app.save(EAST, events);
          s.runMillis(3000);
          s.app.save(WEST, s.app.delete(READER, 4, 1));
          s.runMillis(3000);
          var status =
              new Http.Call("GET", "/v1/admin/erasures/" + READER, "admin", null, new byte[0]);
          assertThat(s.app.answer(EAST, status).json().get("waiting").asLong()).isOne();
          for (Dc dc : Dc.values()) {
            Purges.purge(s.cluster, s.app, dc);
            assertThat(Purges.search(s.cluster, dc)).containsOnlyKeys(3);
          }
          assertThat(s.app.answer(EAST, status).json().get("waiting").asLong()).isZero();
          assertThat(s.app.answer(WEST, App.write(events)).json().get("saved").asInt()).isZero();
          s.operator.reach("finish", "finished");
          s.operator.reach("rollback", "idle");
          s.inBothOnceFresh(dc -> assertThat(texts(s, dc, POST)).containsExactly(Purges.text(3)));
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {5_000_000, 5_000_001, -1_005_000_002})
  void everyPromiseHoldsAmongRandomFaults(long seed) {
    assertThat(Trial.random(seed).clients.exchanges())
        .anyMatch(read ->
            read.call().path().contains("/comments") && read.reply().body().contains("\"text\""));
  }

  private static void play(boolean onRows, Consumer<Scenario> script) {
    Scenario.play(
        5_000_000,
        64 << 20,
        s -> {
          if (onRows) {
            s.operator.reach("start", "moved");
          }
          script.accept(s);
        });
  }

  /** A post's whole list as the reader sees it. The post's count must agree. */
  private static List<String> texts(Scenario s, Dc dc, String post) {
    JsonNode entry = s.app.get(dc, post + "?include=comments&viewer=" + READER).json();
    List<String> texts = new ArrayList<>();
    for (String cursor = ""; cursor != null; ) {
      JsonNode page =
          s.app.get(dc, post + "/comments?limit=200&viewer=" + READER + "&cursor=" + cursor).json();
      page.required("items").forEach(item -> texts.add(item.required("text").stringValue()));
      cursor = page.required("next").stringValueOpt().orElse(null);
    }
    assertThat(entry.required("comments").asInt()).isEqualTo(texts.size());
    return texts;
  }
}
