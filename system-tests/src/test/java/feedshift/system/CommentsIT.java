package feedshift.system;

import static feedshift.system.Events.newId;
import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.client.Comment;
import feedshift.client.Entry;
import feedshift.client.Event;
import feedshift.client.Feedshift;
import feedshift.client.PostId;
import feedshift.client.Session;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/** Comments and takedowns, through the Java client, HTTP and a backup. */
@UsesSharedCluster
class CommentsIT {
  private static final Instant TIME = Instant.ofEpochMilli(Events.TIME);
  private static final long MODERATOR = Long.MAX_VALUE;

  private final long author = newId();
  private final long reader = newId();
  private final long restaurant = newId();
  private final PostId post = new PostId(author, 1);
  private final PostId hidden = new PostId(author, 2);

  @Test
  void theyHoldAtOnceAndInARestoredCluster(Cluster cluster, @TempDir Path temp) throws IOException {
    Session session = sessionAt(cluster.east(), cluster.appToken());
    session.save(
        List.of(
            Event.of(author, 1, TIME).review(restaurant, 5, "good"),
            Event.of(author, 2, TIME).review(restaurant, 1, "rude"),
            Event.of(author, 3, TIME).hide(1, null),
            Event.of(author, 4, TIME).unhide(1, MODERATOR),
            Event.of(author, 5, TIME).hide(2, MODERATOR),
            Event.of(reader, 1, TIME).comment(post, "agred"),
            Event.of(reader, 2, TIME).edit(1, "agreed"),
            Event.of(reader, 3, TIME).comment(new PostId(reader, 1), "still"),
            Event.of(reader, 4, TIME).comment(post, "regretted"),
            Event.of(reader, 5, TIME).delete(4)));

    check(session);
    String posts = "/v1/users/" + author + "/posts/";
    assertThat(cluster.east().read(posts + "1/comments?include=comments").ok().get("items"))
        .hasSize(1);
    assertThat(cluster.east().read("/v1/users/" + reader + "/posts/3").ok().at("/post/id").asLong())
        .isOne();
    cluster.east().read(posts + "2").problem(451);
    cluster.east().read(posts + "2/comments").problem(451);
    cluster.east().read(posts + "9/comments").problem(404);

    ObjectNode hide = Events.event("hide", reader).put("by", reader);
    hide.putObject("post").put("author", author).put("id", 1);
    assertThat(cluster.east().write(hide).problem(400).path("field").asString()).isEqualTo("post");
    assertThat(cluster.east().write(hide.put("type", "like")).problem(400).path("field").asString())
        .isEqualTo("by");

    Path backup = temp.resolve("backup.ndjson");
    cluster.command("export", "--output", backup).succeeded();
    assertThat(backup).content().contains("\"by\":\"" + MODERATOR + "\"");
    SharedCluster.makeRoom();
    try (Cluster restored = new Cluster(Shell.LAUNCHER, temp.resolve("restored"))) {
      restored.up().command("import", backup).succeeded();
      eventually(() -> check(sessionAt(restored.west(), restored.appToken())));
    }
  }

  private void check(Session session) {
    PostId comment = new PostId(reader, 1);
    assertThat(session.restaurantFeed(restaurant)).map(Entry::comments).containsExactly(1L);
    assertThat(session.rating(restaurant).stars()).isEqualTo(5);
    assertThat(session.post(hidden)).isEmpty();
    assertThat(session.posts(List.of(post, hidden, comment))).containsOnlyKeys(post);
    assertThat(session.comments(post))
        .containsExactly(new Comment(1, reader, TIME, "agreed", null, null, null, 1L));
    assertThat(session.comments(comment)).map(Comment::text).containsExactly("still");
    assertThat(session.comment(comment)).map(Comment::post).contains(post);
    assertThat(session.posts(reader)).isEmpty();
  }

  private Session sessionAt(Gateway gateway, String token) {
    return Feedshift.builder(List.of(gateway.url()), token)
        .build()
        .session()
        .viewer(reader)
        .includeComments();
  }
}
