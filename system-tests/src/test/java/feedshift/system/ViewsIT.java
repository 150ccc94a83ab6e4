package feedshift.system;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.client.Comments;
import feedshift.client.Entry;
import feedshift.client.Event;
import feedshift.client.Feedshift;
import feedshift.client.PostId;
import feedshift.client.Session;
import feedshift.client.Totals;
import feedshift.client.Users;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The optional views on {@code dev}, through the Java client and against the OpenAPI document. */
class ViewsIT {
  private static final Instant TIME = Instant.ofEpochMilli(Events.TIME);
  private static final PostId POST = new PostId(1, 1);

  @TempDir static Path temp;
  private static DevServer dev;
  private static Session session;

  @BeforeAll
  static void start() throws IOException {
    dev = new DevServer(Shell.LAUNCHER, temp, "--dir", temp.resolve("data"));
    Feedshift client = Feedshift.builder(List.of(dev.east().url()), dev.adminToken()).build();
    session = client.session().viewer(2).includeLikes();
    session.save(
        List.of(
            by(1, 1).review(7, 4, "good"),
            by(1, 2).review(7, 1, "gone"),
            by(1, 3).delete(2),
            by(2, 1).like(POST),
            by(2, 5).like(POST),
            by(3, 1).like(POST),
            by(4, 1).like(POST),
            by(4, 2).unlike(POST),
            by(2, 2).follow(1),
            by(3, 2).follow(1),
            by(3, 3).unfollow(1)));
  }

  @AfterAll
  static void stop() {
    dev.close();
  }

  private static Event.Draft by(long actor, long id) {
    return Event.of(actor, id, TIME.plusSeconds(id));
  }

  @Test
  void aDoubleTapMakesOneLiker() {
    Entry entry = session.homeFeed(2).iterator().next();

    assertThat(entry.counters().post().likes()).isEqualTo(4);
    assertThat(entry.likers()).isEqualTo(2);
    assertThat(entry.liked()).isTrue();
    assertThat(session.post(POST)).contains(entry);
    assertThat(session.posts(List.of(POST))).containsValue(entry);
    assertThat(session.likers(POST).pageSize(1))
        .containsExactly(
            new Users.Item(2, TIME.plusSeconds(5)), new Users.Item(3, TIME.plusSeconds(1)));
  }

  @Test
  void commentsAreListedAndCountedBesideTheLikes() {
    Session writer =
        Feedshift.builder(List.of(dev.east().url()), dev.adminToken())
            .build()
            .resume(session.token())
            .viewer(5)
            .includeLikes()
            .includeComments();
    writer.save(
        List.of(
            by(5, 1).comment(POST, "first"),
            by(5, 2).comment(POST, "gone"),
            by(5, 3).comment(POST, "third"),
            by(5, 4).delete(2),
            by(5, 5).edit(1, "edited")));

    assertThat(writer.comments(POST).pageSize(1))
        .containsExactly(
            new Comments.Item(3, 5, TIME.plusSeconds(3), "third"),
            new Comments.Item(1, 5, TIME.plusSeconds(1), "edited"));
    assertThat(writer.post(POST).orElseThrow())
        .extracting(Entry::comments, Entry::likers)
        .containsExactly(2L, 2L);
    Gateway documented = dev.admin("east").withSession(writer.token());
    documented.read("/v1/users/1/posts/1/comments?limit=1").is(200);
    documented.read("/v1/users/1/posts/2/comments").is(410);
    documented.read("/v1/users/1/posts?include=likes,comments").is(200);
  }

  @Test
  void listsAndTotalsLeaveOutWhatHasEnded() {
    Totals totals = session.totals(List.of(1L, 2L), List.of(7L));

    assertThat(totals.user(1)).isEqualTo(new Totals.User(1, 0, 0, 1, 0));
    assertThat(totals.user(2)).isEqualTo(new Totals.User(0, 0, 0, 0, 1));
    assertThat(totals.restaurant(7)).isEqualTo(new Totals.Restaurant(1, 0, 0, 4));
    assertThat(session.followers(1)).extracting(Users.Item::user).containsExactly(2L);
    assertThat(session.following(2)).extracting(Users.Item::user).containsExactly(1L);
    assertThat(session.following(3)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "users/2/feed?include=likes",
        "posts?ids=1:1&include=likes",
        "users/1/posts/1/likers?limit=1",
        "users/1/followers",
        "users/2/following",
        "totals",
        "totals?users=1&restaurants=7",
        "admin/views"
      })
  void answersAreAsDocumented(String path) {
    dev.admin("east").withSession(session.token()).read("/v1/" + path).is(200);
  }

  @Test
  void namesEachMistake() {
    Gateway app = dev.east().withSession(session.token());
    String ofAList = session.likers(POST).pageSize(1).page(null).next();
    String ofAFeed = session.posts(1).page(null).top();

    assertThat(app.get("/v1/users/1/posts?cursor=" + ofAList).problem(400).toString())
        .contains("cursor");
    assertThat(app.get("/v1/users/1/followers?cursor=" + ofAFeed).problem(400).toString())
        .contains("cursor");
    assertThat(app.get("/v1/users/1/followers?limit=201").problem(400).toString())
        .contains("limit");
    assertThat(app.get("/v1/users/1/feed?include=hearts").problem(400).toString())
        .contains("include");
    assertThat(app.get("/v1/totals?posts=1:1").problem(400).toString()).contains("posts");
    assertThat(app.get("/v1/totals?users=1" + ",1".repeat(500)).problem(400).toString())
        .contains("500");
    Shell.feedshift("views", "enable", "hearts", "--dir", temp.resolve("data")).failed(2, "hearts");
  }

  @Test
  void theCommandsFindBothViewsServing() {
    Path dir = temp.resolve("data");

    assertThat(Shell.feedshift("views", "list", "--dir", dir).succeeded().out().lines())
        .containsExactly("east  likes  serving", "east  graph  serving");
    assertThat(
            Shell.feedshift("views", "enable", "graph", "--wait", "--dir", dir).succeeded().out())
        .contains("graph serves");
    assertThat(dev.admin("east").get("/v1/admin/audit").ok().toString())
        .contains("enable", "graph");
  }
}
