package feedshift.system;

import static feedshift.system.Events.newId;
import static feedshift.system.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.client.Entry;
import feedshift.client.Event;
import feedshift.client.Feedshift;
import feedshift.client.PostId;
import feedshift.client.Session;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Closing an account, through the Java client and HTTP. */
@UsesSharedCluster
class CloseIT {
  private static final Instant TIME = Instant.ofEpochMilli(Events.TIME);

  private final long leaver = newId();
  private final long friend = newId();
  private final long restaurant = newId();

  @Test
  void itHoldsAtOnceForItsActorAndSoonAbroad(Cluster cluster) {
    Session session = sessionAt(cluster.east(), cluster);
    session.save(
        List.of(
            Event.of(friend, 1, TIME).review(restaurant, 5, "stays"),
            Event.of(friend, 2, TIME).follow(leaver),
            Event.of(leaver, 1, TIME).review(restaurant, 1, "goes"),
            Event.of(leaver, 2, TIME).comment(new PostId(friend, 1), "goes"),
            Event.of(leaver, 3, TIME).follow(friend)));
    assertThat(session.restaurantFeed(restaurant)).hasSize(2);
    assertThat(
            cluster
                .east()
                .write(Events.event("close", leaver).put("user", friend))
                .problem(400)
                .path("field")
                .asString())
        .isEqualTo("user");

    session.save(List.of(Event.of(leaver, 4, TIME).close()));

    check(session);
    eventually(() -> check(sessionAt(cluster.west(), cluster)));
    cluster.east().read("/v1/users/" + leaver + "/posts/1").problem(410);
  }

  private void check(Session session) {
    assertThat(session.restaurantFeed(restaurant)).map(Entry::author).containsExactly(friend);
    assertThat(session.rating(restaurant).stars()).isEqualTo(5);
    assertThat(session.comments(new PostId(friend, 1))).isEmpty();
    assertThat(session.homeFeed(leaver)).isEmpty();
  }

  private Session sessionAt(Gateway gateway, Cluster cluster) {
    return Feedshift.builder(List.of(gateway.url()), cluster.appToken())
        .build()
        .session()
        .viewer(leaver);
  }
}
