package feedshift.system;

import static feedshift.system.Events.newId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.client.Batcher;
import feedshift.client.Counters;
import feedshift.client.Entry;
import feedshift.client.Event;
import feedshift.client.Feedshift;
import feedshift.client.PostId;
import feedshift.client.Rating;
import feedshift.client.RefusedException;
import feedshift.client.Session;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

@UsesSharedCluster
class ClientIT {
  private static final Instant TIME = Instant.ofEpochMilli(Events.TIME + 123);

  private final Cluster cluster;
  private final Feedshift client;
  private final long user = newId();
  private final long restaurant = newId();

  ClientIT(Cluster cluster) {
    this.cluster = cluster;
    client =
        Feedshift.builder(
                List.of(cluster.east().url(), cluster.gateway("east", 2).url()), cluster.appToken())
            .fallbacks(List.of(cluster.west().url()))
            .build();
  }

  @Test
  void aChainOfRefreshesBringsLatePostsOnce() {
    Session session = client.session().viewer(user);
    Instant now = Instant.now();
    session.save(Event.of(user, 1, now.plusSeconds(3600)).checkin(restaurant, null));
    String top = session.homeFeed(user).page(null).top();
    session.save(
        List.of(
            Event.of(user, 2, now).checkin(restaurant, null),
            Event.of(user, 3, now.minusSeconds(30)).checkin(restaurant, null)));

    var refresh = session.homeFeed(user).newerThan(top).pageSize(1);
    assertThat(refresh.stream().map(Entry::id)).containsExactly(2L, 3L);
    assertThat(refresh.newerThan(refresh.page(null).top())).isEmpty();
  }

  @Test
  void refreshesAFeedAndReadsARatingAndAFollow() {
    long other = newId();
    Session session = client.session().viewer(user);
    assertThat(session.rating(restaurant).average()).isEmpty();
    String ofNothing = session.posts(user).page(null).top();
    assertThat(ofNothing).isNotNull();
    assertThat(session.posts(user).newerThan(ofNothing).page(null).top()).isNull();
    session.save(by(user, 1).review(restaurant, 4, "good"));
    String top = session.posts(user).page(null).top();
    session.save(
        List.of(
            by(user, 2).review(restaurant, 5, "better"),
            by(user, 3).checkin(restaurant, null),
            by(user, 4).follow(other)));

    assertThat(session.posts(user).newerThan(top).pageSize(1).stream().map(Entry::id))
        .containsExactly(3L, 2L);
    assertThat(session.rating(restaurant)).isEqualTo(new Rating(2, 9));
    assertThat(session.rating(restaurant).average()).hasValue(4.5);
    assertThat(session.follows(user, other)).isTrue();
    assertThat(session.follows(other, user)).isFalse();
  }

  @Test
  void writesEveryTypeAndReadsItBack() {
    long fan = newId();
    PostId review = new PostId(user, 1);
    Session session = client.session().viewer(fan);
    session.save(
        List.of(
            by(user, 1).review(restaurant, 4, "good"),
            by(user, 2).photo(restaurant, "/dosa.jpg", null),
            by(user, 3).checkin(restaurant, "here"),
            by(user, 4).edit(1, "very good"),
            by(user, 5).delete(3),
            by(fan, 1).unfollow(user),
            by(fan, 2).follow(user),
            by(fan, 3).like(review),
            by(fan, 4).unlike(review)));

    var posts = new Counters.Posts(1, 1, 1);
    var reactions = new Counters.Reactions(1, 1);
    assertThat(session.post(review))
        .contains(
            new Entry(
                1,
                user,
                TIME,
                "review",
                restaurant,
                4,
                null,
                "very good",
                new Entry.Around(reactions, posts, posts)));
    assertThat(session.post(new PostId(user, 3))).isEmpty();
    assertThat(session.post(new PostId(user, 99))).isEmpty();
    assertThat(session.posts(List.of(new PostId(user, 3), review, new PostId(user, 99), review)))
        .containsExactly(Map.entry(review, session.post(review).orElseThrow()));
    for (var feed :
        List.of(session.homeFeed(fan), session.posts(user), session.restaurantFeed(restaurant))) {
      assertThat(feed.pageSize(1).stream().map(Entry::id)).containsExactly(2L, 1L);
    }
    Counters counters = session.counters(List.of(user), List.of(restaurant), List.of(review));
    assertThat(counters.user(user)).isEqualTo(new Counters.User(1, 1, 1, 0, 0, 1, 1, 0, 0, 1, 1));
    assertThat(counters.restaurant(restaurant)).isEqualTo(posts);
    assertThat(counters.post(review)).isEqualTo(reactions);
  }

  @Test
  void positionsCountFromTheCallersFirstEvent() {
    Session session = client.session();
    List<Event> events = new ArrayList<>(Collections.nCopies(10_002, checkin(1)));
    events.add(by(user, 1).checkin(restaurant, "other content"));
    assertThat(session.save(events).conflicts()).containsExactly(10_002);
    events.add(by(user, 2).review(restaurant, 6, "too good"));
    assertThatThrownBy(() -> session.save(events))
        .hasMessageStartingWith("event 10003: rating")
        .isInstanceOfSatisfying(
            RefusedException.class, e -> assertThat(e.position()).isEqualTo(10_003));
  }

  @Test
  void aBadEventInABatchFailsAlone() throws InterruptedException {
    List<CompletableFuture<String>> outcomes = new ArrayList<>();
    try (Batcher batcher = client.batcher()) {
      for (long id = 0; id < 300; id++) {
        outcomes.add(
            batcher.add(
                id == 100
                    ? by(user, id).follow(user)
                    : id == 200 ? by(user, 7).delete(1) : checkin(id)));
      }
    }
    assertThat(IntStream.range(0, 300).filter(i -> outcomes.get(i).isCompletedExceptionally()))
        .containsExactly(100, 200);
    assertThat(client.resume(outcomes.getLast().join()).posts(user).stream().toList()).hasSize(298);
  }

  @Test
  void aSessionSurvivesTheLossOfItsGateways() {
    Session session = client.session();
    try {
      session.save(List.of(checkin(1), checkin(2)));
      Iterator<Entry> reading = session.homeFeed(user).pageSize(1).iterator();
      assertThat(reading.next().id()).isEqualTo(2);
      cluster.kill("east-gateway-1");
      session.save(checkin(3));
      cluster.kill("east-gateway-2");
      assertThat(reading.next().id()).isEqualTo(1);
      session.save(checkin(4));
      assertThat(session.homeFeed(user).stream().map(Entry::id)).containsExactly(4L, 3L, 2L, 1L);
    } finally {
      cluster.up();
    }
  }

  private Event checkin(long id) {
    return by(user, id).checkin(restaurant, null);
  }

  private static Event.Draft by(long actor, long id) {
    return Event.of(actor, id, TIME);
  }
}
