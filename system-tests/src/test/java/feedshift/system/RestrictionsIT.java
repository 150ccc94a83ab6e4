package feedshift.system;

import static feedshift.system.Events.newId;
import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.client.Entry;
import feedshift.client.Event;
import feedshift.client.Feedshift;
import feedshift.client.PostId;
import feedshift.client.Session;
import feedshift.client.Users;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Mutes and blocks, through the Java client, HTTP and a backup. */
@UsesSharedCluster
class RestrictionsIT {
  private static final Instant TIME = Instant.ofEpochMilli(Events.TIME);

  private final long reader = newId();
  private final long muted = newId();
  private final long blocked = newId();
  private final long forgiven = newId();
  private final long restaurant = newId();

  @Test
  void theyHoldAtOnceAndInARestoredCluster(Cluster cluster, @TempDir Path temp) throws IOException {
    Session session = sessionAt(cluster.east(), cluster.appToken());
    for (long author : List.of(muted, blocked, forgiven)) {
      session.save(Event.of(author, 1, TIME).checkin(restaurant, "here"));
      session.save(Event.of(reader, newId(), TIME).follow(author));
    }
    session.save(
        List.of(
            Event.of(reader, 1, TIME).mute(muted),
            Event.of(reader, 2, TIME).block(blocked),
            Event.of(reader, 3, TIME).block(forgiven),
            Event.of(reader, 4, TIME).mute(forgiven),
            Event.of(reader, 5, TIME).unblock(forgiven),
            Event.of(reader, 6, TIME).unmute(forgiven)));

    check(session);
    for (String list : List.of("mutes", "blocks")) {
      assertThat(cluster.east().read("/v1/users/" + reader + "/" + list).ok().get("items"))
          .hasSize(1);
    }
    cluster.east().write(Events.event("block", reader).put("user", reader)).problem(400);

    Path backup = temp.resolve("backup.ndjson");
    cluster.command("export", "--output", backup).succeeded();
    SharedCluster.makeRoom();
    try (Cluster restored = new Cluster(Shell.LAUNCHER, temp.resolve("restored"))) {
      restored.up().command("import", backup).succeeded();
      eventually(() -> check(sessionAt(restored.west(), restored.appToken())));
    }
  }

  private void check(Session session) {
    assertThat(session.homeFeed(reader)).map(Entry::author).containsExactly(forgiven);
    assertThat(session.restaurantFeed(restaurant))
        .map(Entry::author)
        .containsExactly(forgiven, muted);
    assertThat(session.post(new PostId(blocked, 1))).isEmpty();
    assertThat(session.mutes(reader)).map(Users.Item::user).containsExactly(muted);
    assertThat(session.blocks(reader)).map(Users.Item::user).containsExactly(blocked);
  }

  private Session sessionAt(Gateway gateway, String token) {
    return Feedshift.builder(List.of(gateway.url()), token).build().session().viewer(reader);
  }
}
