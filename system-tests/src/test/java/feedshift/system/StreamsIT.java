package feedshift.system;

import static feedshift.system.Events.newId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.client.CounterWatch;
import feedshift.client.Event;
import feedshift.client.EventStream;
import feedshift.client.Feedshift;
import feedshift.client.PostId;
import feedshift.client.RefusedException;
import feedshift.client.SavedEvent;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The stream and the watchers of counters, through HTTP and the Java client. */
@UsesSharedCluster
@Timeout(120)
class StreamsIT {
  private static final Instant TIME = Instant.ofEpochMilli(Events.TIME);

  private final Cluster cluster;
  private final long user = newId();
  private final PostId post = new PostId(user, 1);

  StreamsIT(Cluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void aPositionOfOneDataCenterGoesOnInTheOther() {
    Feedshift east = client(cluster.east(), cluster.adminToken());
    String position = east.stream().after(EventStream.NOW, Duration.ZERO).position();
    String start = position;
    east.session()
        .save(
            List.of(
                Event.of(user, 1, TIME).review(7, 5, "\"good\""),
                Event.of(user, 2, TIME).follow(newId()),
                Event.of(user, 3, TIME).like(post)));

    EventStream west =
        client(cluster.west(), cluster.adminToken()).stream().types("review", "like");
    List<SavedEvent> events = new ArrayList<>();
    while (events.size() < 2) {
      EventStream.Page page = west.after(position, Duration.ofSeconds(20));
      page.events().stream().filter(event -> event.actor() == user).forEach(events::add);
      position = page.position();
    }
    assertThat(events)
        .containsExactly(
            new SavedEvent(1, user, TIME, "review", 7L, 5, null, null, null, "\"good\"", null),
            new SavedEvent(3, user, TIME, "like", null, null, post, null, null, null, null));
    assertThat(cluster.admin("west").read("/v1/stream?limit=3&after=" + start).ok().get("events"))
        .hasSize(3);
  }

  @Test
  void aWatchGivesEachChangeUntilItIsClosed() throws InterruptedException {
    Feedshift west = client(cluster.west(), cluster.appToken());
    CounterWatch watch = watch(cluster.appToken());
    try (watch) {
      for (int likes = 0; likes < 3; likes++) {
        assertThat(watch.next().orElseThrow().post(post).likes()).isEqualTo(likes);
        west.session().save(Event.of(newId(), 1, TIME).like(post));
      }
    }
    assertThat(watch.next()).isEmpty();
  }

  @Test
  void aRefusedWatchThrows() {
    try (CounterWatch watch = watch("wrong")) {
      assertThatThrownBy(watch::next).isInstanceOf(RefusedException.class);
    }
  }

  @Test
  void aClientThatAlsoAcceptsJsonGetsOnePlainAnswer() {
    Gateway either = cluster.east().with("Accept", "application/json, text/event-stream");
    assertThat(either.read("/v1/counters?users=" + user).ok().get("users")).hasSize(1);
  }

  private CounterWatch watch(String token) {
    return client(cluster.east(), token)
        .session()
        .watchCounters(List.of(), List.of(), List.of(post));
  }

  private static Feedshift client(Gateway gateway, String token) {
    return Feedshift.builder(List.of(gateway.url()), token).build();
  }
}
