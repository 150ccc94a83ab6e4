package feedshift.log;

import static feedshift.core.event.EventType.DELETE;
import static feedshift.core.event.EventType.EDIT;
import static feedshift.core.event.EventType.HIDE;
import static feedshift.core.event.EventType.REVIEW;
import static feedshift.core.event.EventType.UNHIDE;
import static feedshift.log.TestCluster.CLIENT;
import static feedshift.log.TestCluster.EAST_LOG;
import static feedshift.log.TestCluster.WEST_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import feedshift.consensus.RaftGroups;
import feedshift.core.api.ErasureApi;
import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.ChangesQuery;
import feedshift.core.api.LogApi.Place;
import feedshift.core.api.StreamApi;
import feedshift.core.api.ViewApi;
import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Dc;
import feedshift.core.config.Sharding;
import feedshift.core.config.View;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.feed.FeedKey;
import feedshift.core.fence.Fence;
import feedshift.log.partition.Places;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import feedshift.simhost.SimWorld;
import feedshift.views.changes.RangeEvents;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * No call to the log costs more because of what one user has written. It counts the reads, the
 * allocated memory and the answer of each call's costliest task, and times nothing. The heap is as
 * small as a partition's share where a node holds 256, so a short history fills every budget.
 */
class LopsidedHistoriesTest {
  private static final long HEAP_BYTES = 1 << 20;
  private static final long CHUNK_BYTES = HEAP_BYTES / 16;
  private static final int SHORT = 2500;
  private static final int ASKED = EAST_LOG[1];
  private static final long FIRST_TIME = 1_767_225_600_000L;
  private static final long HEAVY_USER = 0;
  private static final int USERS = 33;
  private static final Sharding WIDEST = Sharding.unsplit(Sharding.MOST_SHARDS);
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** For each post, an event of each of these types follows. They may all name the first post. */
  record Shape(List<EventType> types, boolean hasOneTarget) {}

  private record Cost(long reads, long readBytes, long memory, long answer) {
    Cost max(Cost other) {
      return new Cost(
          Math.max(reads, other.reads),
          Math.max(readBytes, other.readBytes),
          Math.max(memory, other.memory),
          Math.max(answer, other.answer));
    }
  }

  static Stream<Shape> shapes() {
    return Stream.concat(
        Arrays.stream(EventType.values()).map(type -> new Shape(List.of(type), false)),
        Stream.of(
            new Shape(List.of(HIDE, UNHIDE, HIDE, UNHIDE), false),
            new Shape(List.of(EDIT, DELETE), false),
            new Shape(List.of(HIDE, UNHIDE, EDIT, DELETE), true)));
  }

  @ParameterizedTest
  @MethodSource("shapes")
  void tenTimesTheHistoryCostsNoCallMore(Shape shape) {
    Map<String, Cost> before = new History(shape, SHORT).costs();
    Map<String, Cost> after = new History(shape, 10 * SHORT).costs();

    assertThat(after).containsOnlyKeys(before.keySet());
    after.forEach((call, cost) -> {
      Cost small = before.get(call);
      String costs = call + " rose from " + small + " to " + cost;
      // A seek reads a block of each file, and a longer history has a few more of those.
      // A replay also looks for the ends of its next 24 chunks, which a short history lacks.
      assertThat(cost.reads).as(costs).isLessThan(3 * small.reads + 100);
      assertThat(cost.readBytes).as(costs).isLessThan(3 * small.readBytes + 32 * CHUNK_BYTES);
      assertThat(cost.memory).as(costs).isLessThan(2 * small.memory + 16 * CHUNK_BYTES);
      assertThat(cost.answer).as(costs).isLessThan(2 * small.answer + CHUNK_BYTES);
      assertThat(cost.answer).as(costs).isLessThan(8 * CHUNK_BYTES);
    });
  }

  @Test
  void aTakedownCostsAboutAsFewSeeksAsADelete() {
    Map<String, Cost> deletes = new History(new Shape(List.of(DELETE), false), SHORT).costs();
    Map<String, Cost> takedowns =
        new History(new Shape(List.of(HIDE, UNHIDE, HIDE), false), SHORT).costs();

    takedowns.forEach((call, cost) ->
        assertThat(cost.reads).as(call).isLessThan(2 * deletes.get(call).reads + 50));
  }

  @Test
  void aBlocksMarksAreSentOnceOrElseEndTheirChunk() {
    History history = new History(new Shape(List.of(EventType.BLOCK), false), SHORT);
    int[] all = IntStream.range(0, WIDEST.count()).toArray();
    var query = new ChangesQuery(0, new Place(SHORT, 0), history.end, all, false).in(WIDEST);
    assertThat(history.ask("a live cut", LogApi.CHANGES, query).reached().east())
        .isGreaterThan(SHORT + 1000);

    history.cluster.layout.startAt(ClusterVersion.V0_12_0);
    history.askForChanges();
    history.costs.forEach(
        (call, cost) -> assertThat(cost.answer).as(call).isLessThan(8 * CHUNK_BYTES));
  }

  @Test
  void theRepeatOfASlowCallReadsNothing() {
    History history = new History(new Shape(List.of(EDIT, DELETE), false), SHORT);
    history.purge();
    history.world.setBackgroundDelay(ASKED, Duration.ofMillis(300));
    Place end = history.end;
    var range = new LogApi.EventsQuery(0, new Place(SHORT, 0), end);
    var page = new StreamApi.ReadQuery(range, new StreamApi.Filter(-1, 0, 1), 300, 1 << 20);
    var chunk = new ChangesQuery(0, Places.START, new Place(100, 0), new int[0], true);
    var sum = new LogApi.PostSumsQuery(0, end, new long[] {HEAVY_USER, FIRST_TIME + SHORT});

    history.assertRepeatIsFree(LogApi.CHANGES, chunk.takingEvents());
    history.assertRepeatIsFree(LogApi.POST_SUMS, sum);
    history.assertRepeatIsFree(
        ErasureApi.WAITING, new ErasureApi.WaitingQuery(0, HEAVY_USER, Places.START, 1));
    history.assertRepeatIsFree(LogApi.EVENTS, range);
    history.assertRepeatIsFree(StreamApi.READ, page);
  }

  /** One partition's log. Half of its events are one user's. */
  private static final class History {
    private final TestCluster cluster;
    private final SimWorld world = new SimWorld(1);
    private final CountedHost disk = new CountedHost();
    private final Map<String, Cost> costs = new TreeMap<>();
    private final Shape shape;
    private final int posts;
    private final Place end;

    History(Shape shape, int posts) {
      this.shape = shape;
      this.posts = posts;
      world.setMachine(2, HEAP_BYTES);
      cluster = new TestCluster(world, UnaryOperator.identity());
      world.boot(
          ASKED,
          host -> {
            var counted = disk.around(host);
            LogRole.start(
                counted,
                cluster.layout,
                new RaftGroups(counted),
                new Fence(counted, cluster.layout, _ -> {}),
                null);
          });
      world.runFor(Duration.ofSeconds(3));
      Arrays.stream(WEST_LOG).forEach(world::kill);
      List<EventType> rounds = Stream.concat(Stream.of(REVIEW), shape.types.stream()).toList();
      SplittableRandom random = new SplittableRandom(world.seed());
      for (int round = 0; round < rounds.size(); round++) {
        List<Event> batch = new ArrayList<>();
        for (int post = 0; post < posts; post++) {
          int target = shape.hasOneTarget && round > 0 ? 0 : post;
          batch.add(event(rounds.get(round), (long) round * posts + post, target, random));
          if (batch.size() == 100) {
            cluster.append(Dc.EAST, batch);
            batch.clear();
          }
        }
      }
      end = new Place((long) rounds.size() * posts, 0);
      cluster.awaitReported(Dc.EAST, end.east(), 0);
      // The directory's newest part goes to a file.
      world.runFor(Duration.ofSeconds(35));
    }

    private static Event event(EventType type, long id, int post, SplittableRandom random) {
      long actor = post % 2 == 0 ? HEAVY_USER : post % (USERS - 1) / 2 * 2 + 1;
      return new Event(
          actor,
          id,
          FIRST_TIME + id,
          type,
          type.changesPost() ? actor : USERS + random.nextInt(1_000_000),
          type.namesPost() ? post : 0,
          type == REVIEW ? 4 : 0,
          type == REVIEW || type == EDIT || type == EventType.COMMENT
              ? ("words " + id).getBytes(StandardCharsets.UTF_8)
              : null,
          type == EventType.PHOTO ? new byte[] {'u'} : null);
    }

    Map<String, Cost> costs() {
      askForChanges();
      askAboutAuthors();
      purge();
      askForEvents();
      return costs;
    }

    private void askForChanges() {
      int[] all = IntStream.range(0, WIDEST.count()).toArray();
      Function<Place, ChangesQuery> replay =
          from -> new ChangesQuery(0, from, end, all, true).in(WIDEST);
      follow(from ->
          ask("a live cut", LogApi.CHANGES, new ChangesQuery(0, from, end, all, false).in(WIDEST))
              .reached());
      follow(from -> ask("a replay", LogApi.CHANGES, replay.apply(from)).reached());
      follow(from -> {
        var packed = ask("a move", LogApi.CHANGES, replay.apply(from).takingEvents());
        var derived = RangeEvents.unpack(packed.events(), WIDEST, from, packed.reached()).finish();
        long bytes = Arrays.stream(derived.shards()).mapToLong(slice -> slice.length).sum();
        costs.merge("a relay", new Cost(0, 0, 0, derived.headers().length + bytes), Cost::max);
        return packed.reached();
      });
      for (View view : View.values()) {
        var method = ViewApi.forView(view, LogApi.CHANGES);
        follow(from -> ask("a view", method, replay.apply(from).keyedBy(1)).reached());
      }
    }

    private void askAboutAuthors() {
      long[] authors = LongStream.range(0, USERS).toArray();
      ask(
          "a follow",
          LogApi.NEWEST_POSTS,
          new LogApi.NewestPostsQuery(0, end, authors, 256, 1000, false));
      long[] reference = {HEAVY_USER, FIRST_TIME + posts - 1};
      long[] sums =
          ask("a verification", LogApi.POST_SUMS, new LogApi.PostSumsQuery(0, end, reference))
              .sums();
      int changed = shape.hasOneTarget ? 1 : posts / 2;
      boolean deletes = shape.types.contains(DELETE);
      int gone = deletes || shape.types.getLast() == HIDE ? changed : 0;
      assertThat(sums)
          .containsExactly(
              LongStream.range(gone, posts / 2)
                  .map(half -> FeedKey.hash(FIRST_TIME + 2 * half, 2 * half, HEAVY_USER))
                  .sum(),
              posts / 2 - gone);
      var waiting = new ErasureApi.WaitingQuery(0, HEAVY_USER, Places.START, 1);
      int edits = !shape.types.contains(EDIT) ? 0 : shape.hasOneTarget ? posts : changed;
      assertThat(ask("erasures", ErasureApi.WAITING, waiting).posts())
          .isEqualTo(deletes ? changed + edits : 0);
    }

    /** Its pass has no caller that could give up, so only its cost for each event counts. */
    private void purge() {
      long[] positions = {end.east(), 0};
      var orders = new ErasureApi.Orders(1, 1, positions, positions);
      long reads = disk.reads;
      for (int tries = 0;
          !world
              .call(CLIENT, ASKED, ErasureApi.LOG, orders)
              .replicas()
              .getFirst()
              .clean()
              .holds(end);
          tries++) {
        assertThat(tries).isLessThan(100);
        world.runFor(Duration.ofSeconds(1));
      }
      costs.put("a purge", new Cost((disk.reads - reads) * SHORT / posts, 0, 0, 0));
    }

    private void askForEvents() {
      Function<Place, LogApi.EventsQuery> range = from -> new LogApi.EventsQuery(0, from, end);
      follow(from -> ask("an export", LogApi.EVENTS, range.apply(from)).reached());
      var filter = new StreamApi.Filter(-1, 0, 1);
      follow(from ->
          ask(
                  "the stream",
                  StreamApi.READ,
                  new StreamApi.ReadQuery(range.apply(from), filter, 10_000, 1 << 20))
              .reached());
    }

    <Q> void assertRepeatIsFree(Method<Q, ?> method, Q query) {
      long before = disk.reads;
      ask(method.name(), method, query);
      long after = disk.reads;
      ask(method.name(), method, query);

      assertThat(after).as(method.name()).isGreaterThan(before);
      assertThat(disk.reads).as(method.name()).isEqualTo(after);
    }

    /** Makes a few calls in a row in each round of the history. Each must get further. */
    private void follow(UnaryOperator<Place> call) {
      for (long start = 0; start < end.east(); start += posts) {
        Place at = new Place(start, 0);
        for (int calls = 0; calls < 3 && !at.equals(end); calls++) {
          Place reached = call.apply(at);
          assertThat(reached.east()).isGreaterThan(at.east());
          at = reached;
        }
      }
    }

    private <Q, R> R ask(String call, Method<Q, R> method, Q query) {
      CompletableFuture<R> answer = cluster.start(ASKED, method, query);
      Cost[] last = {soFar()};
      world.runUntil(
          () -> {
            Cost now = soFar();
            costs.merge(
                call,
                new Cost(
                    now.reads - last[0].reads,
                    now.readBytes - last[0].readBytes,
                    now.memory - last[0].memory,
                    0),
                Cost::max);
            last[0] = now;
            return answer.isDone();
          },
          TestCluster.LIMIT);
      if (answer.isCompletedExceptionally()
          && ((Refused) answer.exceptionNow()).reason() == Refused.Reason.OVERLOADED) {
        return ask(call, method, query);
      }
      ByteWriter bytes = new ByteWriter();
      method.answer().write(answer.join(), bytes);
      costs.merge(call, new Cost(0, 0, 0, bytes.size()), Cost::max);
      return answer.join();
    }

    private Cost soFar() {
      return new Cost(disk.reads, disk.bytes, THREADS.getCurrentThreadAllocatedBytes(), 0);
    }
  }
}
