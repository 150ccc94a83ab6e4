package feedshift.gateway.node;

import static feedshift.gateway.Fixtures.GATEWAY;
import static feedshift.gateway.Fixtures.LAYOUT;
import static feedshift.gateway.Fixtures.LIST;
import static feedshift.gateway.Fixtures.QUORUM;
import static feedshift.gateway.Fixtures.ROWS;
import static feedshift.gateway.Fixtures.TIME;
import static feedshift.gateway.Fixtures.checkin;
import static feedshift.gateway.Fixtures.event;
import static feedshift.gateway.Fixtures.json;
import static feedshift.gateway.Fixtures.onPost;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ControlApi;
import feedshift.core.api.LogApi;
import feedshift.core.api.StoreApi;
import feedshift.core.config.Dc;
import feedshift.core.feed.FeedKey;
import feedshift.gateway.FakeCluster;
import feedshift.gateway.FakeStore;
import feedshift.gateway.Fixtures;
import feedshift.gateway.SimulatedGateway;
import feedshift.gateway.SimulatedGateway.Reply;
import feedshift.gateway.token.Coverage;
import feedshift.gateway.token.Cursor;
import feedshift.runtime.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadPathTest {
  private final SimulatedGateway sim = new SimulatedGateway(1);
  private final FakeCluster cluster = sim.cluster;

  @Test
  void aPageHasPostsAndTheirCounters() {
    sim.write(
        event(42, 9, "review", "'restaurant':7,'rating':5,'text':'a\\'\\n\\u0001\u00e9'"),
        event(1, 1, "follow", "'user':42"),
        onPost(2, 1, "like", 42, 9));
    cluster.show();
    Reply page = sim.get("/v1/users/1/feed");
    FeedKey place = new FeedKey(1600000000009L, 9, 42);
    assertThat(page.json())
        .isEqualTo(
            json(
                """
                {'entries':[{'id':'9','author':'42','time':1600000000009,'type':'review','restaurant':'7',
                  'rating':5,'text':'a\\'\\n\\u0001\u00e9','counters':{'post':{'likes':1,'unlikes':0},
                  'author':{'reviews':1,'photos':0,'checkins':0},
                  'restaurant':{'reviews':1,'photos':0,'checkins':0}}}],'top':'%s','next':null}\
                """
                    .formatted(new Cursor(place, new Coverage(place), "").encode())));
    assertThat(page.headers())
        .containsEntry("Feedshift-Store", "list")
        .containsEntry("Feedshift-Epoch", "1")
        .containsEntry("Feedshift-Shard", "" + LAYOUT.shardOf(1));
    assertThat(sim.get("/v1/users/42/posts/9").json()).isEqualTo(page.json().at("/entries/0"));
    assertThat(sim.get("/v1/users/1/feed?gather=unbatched").text()).isEqualTo(page.text());
    assertThat(sim.get("/v1/users/42/posts/9/counters").json())
        .isEqualTo(json("{'likes':1,'unlikes':0}"));
    Reply counters = sim.get("/v1/counters?users=42,1,42&restaurants=8&posts=42%3A9");
    assertThat(counters.json().get("users")).hasSize(2);
    assertThat(
            List.of(
                counters.number("/users/42/followed"),
                counters.number("/restaurants/8/photos"),
                counters.number("/posts/42:9/likes")))
        .containsExactly(1L, 0L, 1L);
  }

  @Test
  void aCursorOutlivesACutoverAndEndsWithTheFeed() {
    sim.write(checkin(1, 1), checkin(2, 2), checkin(3, 3), checkin(4, 4));
    cluster.show();
    Reply first = sim.get("/v1/restaurants/7/feed?limit=2");
    sim.moveToRowStore();
    Reply second =
        sim.get("/v1/restaurants/7/feed?limit=2&cursor=" + first.json().get("next").asString());
    assertThat(first.ids()).containsExactly("4", "3");
    assertThat(second.ids()).containsExactly("2", "1");
    assertThat(second.json().get("next").isNull()).isTrue();
    assertThat(second.headers()).containsEntry("Feedshift-Store", "row");
    assertThat(cluster.calls(StoreApi.GATHER, ROWS)).isOne();
  }

  @Test
  void aPostIsGoneOnlyOnceItHasArrived() {
    sim.write(onPost(1, 2, "delete", 1, 1), onPost(2, 3, "like", 1, 1));
    cluster.show();
    assertThat(sim.get("/v1/users/1/posts/1").status()).isEqualTo(404);
    sim.write(checkin(1, 1));
    cluster.show();
    assertThat(sim.get("/v1/users/1/posts/1").status()).isEqualTo(410);
  }

  /** Whatever a viewer sees early must be exactly what the next cut shows. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void anOverlayEqualsTheCutThatHoldsIt(long seed) {
    Random random = new Random(seed);
    sim.write(
        event(1, 100, "follow", "'user':2"),
        checkin(2, 10),
        checkin(2, 20),
        checkin(1, 15),
        checkin(3, 25));
    cluster.show();
    for (int i = 0; i < 8; i++) {
      long post = 11 + 2L * random.nextInt(8);
      sim.write(
          switch (random.nextInt(6)) {
            case 2 -> onPost(1, 200 + i, "delete", 1, random.nextBoolean() ? 15 : 9);
            case 3 ->
                event(
                    1,
                    200 + i,
                    random.nextBoolean() ? "follow" : "unfollow",
                    "'user':" + (2 + i % 2));
            case 0 -> onPost(1, 200 + i, random.nextBoolean() ? "like" : "unlike", 2, 20);
            case 1 -> onPost(1, 200 + i, "edit", 1, post);
            default -> event(1, post, "photo", "'url':'u','restaurant':" + (7 + post % 3));
          });
    }
    List<String> uris =
        new ArrayList<>(List.of("/v1/counters?users=1,2&restaurants=7,8&posts=2:20&viewer=1"));
    for (int id = 11; id < 27; id += 2) {
      uris.add("/v1/users/1/posts/" + id + "?viewer=1");
      for (String feed :
          List.of("users/1/feed", "users/1/posts", "users/2/posts", "restaurants/7/feed")) {
        uris.add(
            "/v1/%s?viewer=1&limit=%d&cursor=%s"
                .formatted(
                    feed,
                    1 + random.nextInt(5),
                    new Cursor(new FeedKey(TIME + id, id, 1)).encode()));
      }
    }
    List<String> early = uris.stream().map(uri -> sim.get(uri).text()).toList();
    assertThat(sim.get("/v1/users/1/posts").ids()).containsExactly("15");
    cluster.show();
    assertThat(uris.stream().map(uri -> sim.get(uri).text())).containsExactlyElementsOf(early);
  }

  @Test
  void aFollowAnUnfollowAndADeleteShowBeforeTheirCut() {
    sim.write(checkin(2, 1), checkin(1, 2), checkin(3, 3), event(1, 4, "follow", "'user':3"));
    cluster.show();
    sim.write(event(1, 5, "follow", "'user':2"));
    assertThat(sim.get("/v1/users/2/counters?viewer=1").number("/followed")).isOne();
    assertThat(sim.get("/v1/users/1/feed").ids()).containsExactly("3", "2", "1");
    sim.write(event(1, 6, "unfollow", "'user':3"));
    assertThat(sim.get("/v1/users/1/feed?limit=2").ids()).containsExactly("2", "1");
    sim.write(onPost(1, 7, "delete", 1, 2));
    assertThat(sim.get("/v1/users/1/feed").ids()).containsExactly("1");
    assertThat(sim.get("/v1/restaurants/7/feed?viewer=1").ids()).containsExactly("3", "1");
    assertThat(sim.get("/v1/users/1/posts/2?viewer=1").status()).isEqualTo(410);
    assertThat(sim.get("/v1/restaurants/7/feed").ids()).containsExactly("3", "2", "1");
  }

  @Test
  void aReferenceIsMergedIntoEveryPage() {
    long referred = FakeStore.REFERRED_AUTHOR;
    sim.write(checkin(referred, 1), checkin(1, 2), checkin(referred, 3), checkin(referred, 4));
    sim.write(event(1, 5, "follow", "'user':" + referred));
    cluster.show();
    Reply first = sim.get("/v1/users/1/feed?limit=3");
    assertThat(first.ids()).containsExactly("4", "3", "2");
    assertThat(sim.get("/v1/users/1/feed?cursor=" + first.json().get("next").asString()).ids())
        .containsExactly("1");
  }

  @Test
  void aRestaurantWithoutATagIsAskedForByItsId() {
    String restaurant = "'restaurant':" + FakeStore.UNTAGGED_RESTAURANT;
    sim.write(event(1, 1, "checkin", restaurant), event(2, 1, "checkin", restaurant));
    cluster.show();
    assertThat(sim.get("/v1/users/1/posts").number("/entries/0/counters/restaurant/checkins"))
        .isEqualTo(2);
  }

  @Test
  void aRestaurantThatItsTagDoesNotFindIsAskedForByItsId() {
    String restaurant = "'restaurant':" + FakeStore.CROWDED_OUT_RESTAURANT;
    sim.write(event(1, 1, "checkin", restaurant), event(2, 1, "checkin", restaurant));
    cluster.show();
    assertThat(sim.get("/v1/users/1/posts").number("/entries/0/counters/restaurant/checkins"))
        .isEqualTo(2);
  }

  @Test
  void ownWritesThatAreNotAtHandWaitForTheirCut() {
    sim.write(checkin(1, 1));
    cluster.ownWritesWaitFor = 1;
    assertThat(sim.getBeforeCut("/v1/users/1/feed").ids()).containsExactly("1");
  }

  @Test
  void anOwnPostThatTheCutHasDeletedNeverShows() {
    sim.write(onPost(1, 2, "delete", 1, 1));
    cluster.show();
    sim.write(checkin(1, 1));
    assertThat(sim.getBeforeCut("/v1/users/1/feed").ids()).isEmpty();
  }

  @Test
  void anOwnPostWithARivalFromTheOtherSideShowsOnce() {
    cluster.mirror(event(1, 1, "checkin", "'restaurant':8"));
    cluster.show();
    sim.write(checkin(1, 1));
    assertThat(sim.getBeforeCut("/v1/users/1/feed").ids()).containsExactly("1");
  }

  @Test
  void aWriteWhoseTwinIsInTheCutCountsOnce() {
    cluster.mirror(onPost(1, 1, "like", 2, 2));
    cluster.show();
    cluster.twinOffset = 0;
    sim.write(onPost(1, 1, "like", 2, 2));
    assertThat(sim.get("/v1/users/2/posts/2/counters?viewer=1").number("/likes")).isOne();
  }

  @Test
  void aSessionWaitsUnlessTheOverlayServesIt() {
    sim.keepSessionOf(sim.write(checkin(1, 1)));
    Reply own = sim.get("/v1/users/1/feed");
    assertThat(own.ids()).containsExactly("1");
    sim.keepSessionOf(own);
    assertThat(sim.getBeforeCut("/v1/users/1/posts").ids()).containsExactly("1");
    sim.keepSessionOf(sim.write(checkin(1, 2), checkin(2, 3)));
    assertThat(sim.getBeforeCut("/v1/restaurants/7/feed?viewer=1").ids())
        .containsExactly("3", "2", "1");
  }

  @Test
  void aSessionFromTheOtherSideWaitsForTheMirror() {
    Session west = new Session(LAYOUT);
    west.wrote(1, Dc.WEST, 1);
    sim.headers.put("feedshift-session", west.encode());
    Reply cutOff = sim.get("/v1/users/1/feed");
    assertThat(cutOff.status()).isEqualTo(503);
    assertThat(cutOff.headers())
        .containsEntry(Session.HEADER, west.encode())
        .containsKey("Retry-After");
    assertThat(sim.write(checkin(2, 2)).status()).isEqualTo(200);
    cluster.mirror(checkin(1, 1));
    assertThat(sim.getBeforeCut("/v1/users/1/feed").ids()).containsExactly("1");
  }

  @Test
  void aCutIsShownOnlyOnceAMajorityHoldsIt() {
    sim.write(checkin(1, 1));
    sim.world.kill(3);
    cluster.cut(1);
    assertThat(sim.get("/v1/users/1/posts").ids()).containsExactly("1");
    assertThat(cluster.visibleAt[2]).isOne();

    sim.write(checkin(1, 2));
    cluster.cut(1);
    int fetched = cluster.calls(ControlApi.VISIBLE, 2);
    var reply = sim.start("GET", "/v1/users/1/posts", "");
    sim.world.runUntil(() -> cluster.calls(ControlApi.VISIBLE, 2) > fetched, Duration.ofSeconds(1));
    sim.world.pause(2);
    assertThat(sim.await(reply).status()).isEqualTo(503);
    assertThat(cluster.calls(StoreApi.GATHER, LIST))
        .as("it had gathered the page, early and again")
        .isEqualTo(3);
  }

  @Test
  void aReadNeverSharesAFetchThatBeganBeforeIt() {
    sim.write(checkin(1, 1));
    Arrays.stream(QUORUM)
        .forEach(node -> sim.world.setDelay(node, GATEWAY, Duration.ofMillis(20), Duration.ZERO));
    var early = sim.start("GET", "/v1/users/1/counters", "");
    sim.world.runFor(Duration.ofMillis(10));
    cluster.show();
    assertThat(sim.get("/v1/users/1/counters").number("/checkins")).isOne();
    assertThat(sim.await(early).number("/checkins")).isZero();
  }

  @Test
  void manyReadsShareFetchesButALoneCallerDoesNotWaitForOthers() {
    int before = cluster.calls(ControlApi.VISIBLE, QUORUM);
    List<CompletableFuture<Reply>> reads = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      reads.add(sim.start("GET", "/v1/users/1/counters", ""));
      sim.world.runFor(Duration.ofNanos(i < 10 ? 50_000 : 500_000));
    }
    assertThat(reads).allMatch(read -> sim.await(read).status() == 200);
    assertThat(cluster.calls(ControlApi.VISIBLE, QUORUM) - before).isLessThan(3 * 300);

    sim.get("/v1/users/1/counters");
    for (int i = 0; i < 10; i++) {
      assertThat(sim.get("/v1/users/1/counters").millis()).isLessThan(2);
    }
  }

  @Test
  void ownWritesInDoubtAreAskedForAgain() {
    sim.write(checkin(1, 1));
    cluster.doubtsOwnWrites = true;
    assertThat(sim.get("/v1/users/1/feed").ids()).containsExactly("1");
  }

  @Test
  void aRowIsReadAgainOnlyIfItChangedOrItsCutIsGone() {
    sim.write(checkin(2, 1));
    cluster.show();
    sim.get("/v1/users/1/posts");
    assertThat(cluster.calls(StoreApi.FEED, LIST)).isOne();
    sim.write(checkin(1, 2));
    cluster.show();
    cluster.oldestCut = 2;
    assertThat(sim.get("/v1/users/1/posts").ids()).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5})
  void aFrozenReplicaCostsAFewHedgesAndIsUsedAgainOnceItThaws(int frozen) {
    sim.write(checkin(1, 1));
    sim.moveToRowStore();
    readPages(200);
    sim.world.pause(frozen);
    List<Reply> pages = readPages(500);
    assertThat(pages).allMatch(page -> page.status() == 200 && page.millis() < 10);
    // Calls to the log are tied, and so need no hedge.
    assertThat(pages.stream().filter(page -> page.millis() >= 2))
        .hasSizeBetween(frozen < LIST ? 0 : 1, frozen < LIST ? 0 : 4);
    sim.world.resume(frozen);
    readPages(1000);
    Method<?, ?> method = frozen < LIST ? LogApi.OWN_WRITES : StoreApi.GATHER;
    int before = cluster.calls(method, frozen);
    readPages(300);
    assertThat(cluster.calls(method, frozen) - before).isGreaterThan(70);
  }

  @Test
  void replicasThatAreAllSlowGetNoMoreThanTheRationOfHedges() {
    sim.write(checkin(1, 1));
    sim.moveToRowStore();
    for (int row : Fixtures.ROWS) {
      sim.world.setDelay(row, Fixtures.GATEWAY, Duration.ofMillis(300), Duration.ZERO);
    }
    List<CompletableFuture<Reply>> reads = new ArrayList<>();
    Runnable readForASecond =
        () -> {
          for (int i = 0; i < 1000; i++) {
            reads.add(sim.start("GET", "/v1/users/1/counters", ""));
            sim.world.runFor(Duration.ofMillis(1));
          }
        };
    readForASecond.run();
    int before = cluster.calls(StoreApi.GATHER, Fixtures.ROWS);
    readForASecond.run();
    assertThat(cluster.calls(StoreApi.GATHER, Fixtures.ROWS) - before).isBetween(990, 1200);
    assertThat(reads).allMatch(read -> sim.await(read).status() == 200);
  }

  @Test
  void aDeadStoreGives503AndNeverPartOfAPage() {
    sim.write(IntStream.range(0, 20).mapToObj(i -> checkin(i, i)).toArray(String[]::new));
    cluster.epochs[LAYOUT.shardOf(7)] = 2;
    cluster.show();
    assertThat(sim.get("/v1/restaurants/7/feed").ids()).hasSize(20);
    sim.world.kill(LIST);
    assertThat(sim.get("/v1/restaurants/7/feed").status()).isEqualTo(503);
    sim.world.after(Duration.ofMillis(300), sim::moveToRowStore);
    assertThat(sim.get("/v1/restaurants/7/feed").ids()).hasSize(20);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "users/-1/feed",
        "users/9223372036854775808/posts",
        "users/1/posts/x",
        "users//counters",
        "users/1/feed?limit=0",
        "users/1/feed?limit=201",
        "users/1/feed?limit=",
        "users/1/feed?limit=1&limit=2",
        "users/1/feed?cursor=abc",
        "users/1/feed?viewer=me",
        "users/%zz/feed",
        "counters?posts=1",
        "counters?users=1,,2",
        "counters?posts=1:2:3"
      })
  void badReadsGet400(String path) {
    Reply reply = sim.get("/v1/" + path);
    assertThat(reply.status()).isEqualTo(400);
    assertThat(reply.headers())
        .containsEntry("Content-Type", "application/problem+json")
        .containsKey(Session.HEADER);
  }

  @Test
  void aGarbageSessionFailsReadsButNotWrites() {
    sim.headers.put("feedshift-session", "garbage");
    assertThat(sim.get("/v1/users/1/feed").status()).isEqualTo(400);
    assertThat(sim.write(checkin(1, 1)).status()).isEqualTo(200);
  }

  private List<Reply> readPages(int count) {
    return IntStream.range(0, count).mapToObj(_ -> sim.get("/v1/users/1/feed")).toList();
  }
}
