package feedshift.simulation;

import static feedshift.core.config.Dc.EAST;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ControlApi;
import feedshift.core.api.Cut;
import feedshift.core.api.StoreApi;
import feedshift.core.config.Role;
import feedshift.core.feed.FeedKind;
import feedshift.runtime.Refused;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Shard 0 is verified, and its cutover waits for shard 1, whose list node cannot reach the log.
 * Shard 0's own list node is then slow.
 */
class StandInTest {
  private static final Shape SHAPE =
      new Shape(
          1,
          2,
          3,
          3,
          2,
          false,
          2,
          1 << 20,
          25,
          Duration.ofMillis(60),
          Duration.ofMillis(1),
          Duration.ofMillis(40));

  private record Page(boolean isOfStandIn, long millis) {}

  private final SimWorld world = new SimWorld(3);
  private final Cluster cluster = new Cluster(world, SHAPE, new Diary(world));
  private final App app = new App(cluster);
  private final Operator operator = new Operator(cluster);
  private final int list = cluster.layout.listNode(EAST, 0);
  private final long author =
      LongStream.range(1, 99).filter(id -> cluster.layout.shardOf(id) == 0).min().orElseThrow();
  private final List<Page> pages = new ArrayList<>();

  @BeforeEach
  void postAndRead() {
    app.save(EAST, app.review(author, 1, "hello"));
    world.runFor(Duration.ofSeconds(3));
    for (int reader = 0; reader < 10; reader++) {
      world.runFor(Duration.ofMillis(5));
      app.watch(
          EAST,
          "/v1/users/" + author + "/posts",
          (reply, took) -> {
            assertThat(reply.text()).contains("hello");
            String standIn = reply.headerMap().get("Feedshift-Stand-In");
            if (standIn != null) {
              assertThat(standIn).isEqualTo("row");
              assertThat(reply.headerMap()).containsEntry("Feedshift-Store", "list");
            }
            pages.add(new Page(standIn != null, took.toMillis()));
          });
    }
  }

  @Test
  void aVerifiedRowCopyAnswersOnlyWhileTheListNodeIsSlow() {
    verifyOnlyShard0();
    pages.clear();
    world.runFor(Duration.ofMillis(500));
    assertThat(pages).isNotEmpty().noneMatch(Page::isOfStandIn);

    assertThat(pagesWhileStarved()).anyMatch(Page::isOfStandIn).allMatch(it -> it.millis < 15);
    assertThat(operator.shard(EAST, 0).path("serving").asString()).isEqualTo("list");
  }

  @ParameterizedTest
  @ValueSource(strings = {"hold", "pause", "rollback"})
  void aCommandThatHoldsTheShardBackEndsThat(String command) {
    verifyOnlyShard0();
    assertThat(rowNodeAnswers()).isTrue();
    switch (command) {
      case "hold" -> operator.command(EAST, "start", "{\"cutover\":false}");
      default -> operator.command(EAST, command);
    }
    world.runFor(Duration.ofMillis(10));
    assertThat(rowNodeAnswers()).isFalse();
    assertThat(pagesWhileStarved()).noneMatch(Page::isOfStandIn).anyMatch(it -> it.millis > 20);
  }

  /** A copy may have gone wrong during the hold. */
  @Test
  void aVerificationFromBeforeAHoldDoesNotCount() {
    operator.command(EAST, "start", "{\"cutover\":false}");
    operator.awaitAll(EAST, "ready");
    assertThat(pagesWhileStarved()).noneMatch(Page::isOfStandIn);

    world.setThreadDelays(Duration.ofMillis(1), Duration.ofSeconds(10));
    operator.command(EAST, "cutover");
    assertThat(pagesWhileStarved()).noneMatch(Page::isOfStandIn);
  }

  private void verifyOnlyShard0() {
    int other = cluster.layout.listNode(EAST, 1);
    world.partition(new int[] {other}, cluster.nodes(EAST, Role.LOG));
    app.save(EAST, app.review(author, 2, "hello again"));
    world.runFor(Duration.ofSeconds(3));
    operator.command(EAST, "start");
    operator.await(EAST, shards -> shards.get(0).path("state").asString().equals("ready"));
    world.runFor(Duration.ofMillis(700));
  }

  private List<Page> pagesWhileStarved() {
    pages.clear();
    for (int pause = 0; pause < 12; pause++) {
      world.pause(list);
      world.runFor(Duration.ofMillis(40));
      world.resume(list);
      world.runFor(Duration.ofMillis(40));
    }
    return List.copyOf(pages);
  }

  /** Whether it takes a read under the list store's epoch, from a gateway that has old news. */
  private boolean rowNodeAnswers() {
    int gateway = app.gateway(EAST);
    int control = cluster.nodes(EAST, Role.CONTROL)[0];
    Cut cut =
        world
            .call(gateway, control, ControlApi.VISIBLE, new ControlApi.VisibleQuery(-1, null))
            .cut();
    var query =
        new StoreApi.FeedQuery(
            cut.number(), 1, FeedKind.HOME, author, new StoreApi.Stretch(null, 1), List.of());
    try {
      world.call(gateway, cluster.nodes(EAST, Role.ROW)[0], StoreApi.FEED, query);
      return true;
    } catch (Refused _) {
      return false;
    }
  }
}
