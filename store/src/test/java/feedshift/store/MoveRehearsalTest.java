package feedshift.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.core.ClusterConfig;
import feedshift.core.Cut;
import feedshift.core.FeedKind;
import feedshift.core.Layout;
import feedshift.core.Role;
import feedshift.core.StoreApi;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MoveRehearsalTest {
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private final SimWorld world = new SimWorld(1);
  private final Layout layout =
      new Layout(new ClusterConfig(1, "app", "admin", "secret", 2, 5, 3, 20, 0, 0, List.of()));
  private final Host host = world.host(0);
  private final Loop loop = host.newLoop("row");
  private final StoreNode node = new StoreNode(host, loop, layout, Role.ROW);
  private final Copies copies = new Copies(loop, layout, () -> new ListStorage(host, layout));
  private final ReadService reads = new ReadService(node, copies);

  @Test
  void itReadsPagesAndLeavesNothingBehind() {
    MoveRehearsal rehearsal = begin(MoveRehearsal.LEAST_EVENTS);
    assertThat(host.disk().list()).containsExactly(MoveRehearsal.FOLDER);
    world.runUntil(() -> host.disk().list().isEmpty(), PATIENCE);
    assertThat(rehearsal.pagesRead()).isGreaterThan(4000);
    assertThat(copies.all()).isEmpty();
  }

  @Test
  void itsCopiesAnswerNoGatewayAndGiveWayToRealOnes() {
    MoveRehearsal rehearsal = begin(MoveRehearsal.LEAST_EVENTS);
    long user = LongStream.range(0, 99).filter(id -> layout.shardOf(id) == 0).max().orElseThrow();
    StoreApi.FeedQuery gone = new StoreApi.FeedQuery(0, 2, FeedKind.HOME, user, null, 10);
    world.runUntil(() -> rehearsal.pagesRead() > 0, PATIENCE);
    while (refusalOfOwnRead(gone).contains("no live copy")) {
      assertThat(host.disk().list()).isNotEmpty();
    }
    assertThat(refusalOfOwnRead(gone)).contains("outside the window");
    assertThatThrownBy(() -> world.call(1, 0, StoreApi.FEED, gone))
        .hasMessageContaining("no live copy");

    loop.execute(() -> rehearsal.follow(false, cutOf(MoveRehearsal.LEAST_EVENTS)));
    world.runFor(Duration.ofSeconds(1));
    assertThat(host.disk().list()).isEmpty();
    assertThat(rehearsal.pagesRead()).isLessThan(3000);
    assertThat(refusalOfOwnRead(gone)).contains("no live copy");

    loop.execute(() -> rehearsal.follow(true, cutOf(MoveRehearsal.LEAST_EVENTS)));
    world.runFor(Duration.ofMillis(1));
    assertThat(host.disk().list()).isEmpty();
  }

  @Test
  void aSmallLogGetsNoneAndACrashsLeftoversAreDeleted() {
    host.disk().folder(MoveRehearsal.FOLDER).open("posts.directory").close();
    begin(MoveRehearsal.LEAST_EVENTS - 1);
    assertThat(host.disk().list()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 100_000, 5_000_000, 12_000_000})
  void aFullDiskEndsItAndGetsItsRoomBack(long capacity) {
    world.disk(0).setCapacity(capacity);
    MoveRehearsal rehearsal = begin(MoveRehearsal.LEAST_EVENTS);
    world.runUntil(() -> host.disk().list().isEmpty(), PATIENCE);
    world.runFor(Duration.ofMinutes(1));
    assertThat(rehearsal.pagesRead()).isZero();
    assertThat(host.disk().list()).isEmpty();
    assertThat(world.disk(0).usedBytes()).isZero();
  }

  private MoveRehearsal begin(long events) {
    MoveRehearsal rehearsal = new MoveRehearsal(node, copies, reads, true);
    loop.execute(() -> rehearsal.follow(true, cutOf(events)));
    world.runFor(Duration.ofMillis(1));
    return rehearsal;
  }

  private Cut cutOf(long events) {
    return new Cut(1, new long[] {events, 0, 0, 0}, Cut.first(layout).epochs());
  }

  private String refusalOfOwnRead(StoreApi.FeedQuery query) {
    try {
      return world.call(0, 0, StoreApi.REHEARSE_FEED, query, Duration.ofSeconds(5)).toString();
    } catch (RuntimeException e) {
      return String.valueOf(e.getMessage());
    }
  }
}
