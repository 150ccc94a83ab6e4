package feedshift.views.directory;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.event.EventView;
import feedshift.core.feed.FeedKey;
import feedshift.engine.RowStore;
import feedshift.engine.Snapshot;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One author's posts, with any number of twins, edits, deletes and takedowns in both streams. */
class PostDirectoryTest {
  private static final long AUTHOR = 7;
  private static final int POSTS = 6000;
  private static final long FIRST_TIME = 1_767_225_600_000L;
  private static final Place START = new Place(0, 0);
  private static final Spread SPREAD = new Spread(5, START);
  private static final EventType[] CHANGES = {
    EventType.HIDE, EventType.UNHIDE, EventType.HIDE, EventType.UNHIDE, EventType.EDIT
  };

  private record Logged(Event event, Dc stream, long offset) {
    boolean isInside(Place place) {
      return offset < place.position(stream);
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Logged> log = new ArrayList<>();
  private final long[] ends = new long[2];
  private final Snapshot snapshot = write();
  private final Place end = new Place(ends[0], ends[1]);

  @AfterEach
  void close() {
    snapshot.close();
  }

  @Test
  void sumsAreThoseOfTheShownPostsHoweverTheyAreSlicedAndShared() {
    var known = new OlderPostSums.Known(1 << 20);
    for (Place place : List.of(end, before(end), before(end))) {
      List<Event> shown = shownAt(place);
      for (int round = 0; round < 6; round++) {
        long[] times = random.longs(1 + round, FIRST_TIME, FIRST_TIME + POSTS).sorted().toArray();
        long[] references = LongStream.of(times).flatMap(it -> LongStream.of(AUTHOR, it)).toArray();
        long[] expected = LongStream.of(times).flatMap(time -> sumsOf(shown, time)).toArray();

        assertThat(finish(new OlderPostSums(references, place, known), before(end)))
            .isEqualTo(expected);
      }
    }
  }

  @Test
  void aSecondSumPassesMostPostsWithoutReadingThem() {
    var known = new OlderPostSums.Known(1 << 20);
    long[] reference = {AUTHOR, FIRST_TIME + POSTS};
    PostDirectory first = new PostDirectory(snapshot);
    PostDirectory second = new PostDirectory(snapshot);

    assertThat(new OlderPostSums(reference, end, known).next(first, 1L << 40))
        .isEqualTo(new OlderPostSums(reference, end, known).next(second, 1L << 40));
    assertThat(second.work()).isLessThan(first.work() / 2);
  }

  @Test
  void aRangeKnowsWhatWasShownAtBothOfItsEnds() {
    for (int round = 0; round < 6; round++) {
      Place to = before(end);
      Place from = before(to);
      PostDirectory directory = new PostDirectory(snapshot, SPREAD, before(end));
      List<Long> ids = new ArrayList<>(shownAt(from).stream().map(Event::id).toList());
      var siblings =
          List.of(directory.siblings(Dc.EAST, from, to), directory.siblings(Dc.WEST, from, to));
      for (Logged it : log) {
        if (!it.isInside(to) || it.isInside(from)) {
          continue;
        }
        Long id = it.event.postId();
        List<PostRecord> all = siblings.get(it.stream.ordinal()).get(it.offset);
        if (all == null && it.event.type().isPost()) {
          ids.add(id);
        } else if (all != null && PostRecord.isFirstInRange(all, it.stream, it.offset, from, to)) {
          assertThat(PostRecord.shown(all, id, from) != null).isEqualTo(ids.remove(id));
          if (PostRecord.shown(all, id, to) != null) {
            ids.add(id);
          }
        }
      }
      assertThat(ids.stream().sorted().toList())
          .isEqualTo(shownAt(to).stream().map(Event::id).sorted().toList());
    }
  }

  @Test
  void aRangeThatItsWorkEndsEarlyIsWalkedOnce() {
    Place from = new Place(0, 0);
    PostDirectory bounded = new PostDirectory(snapshot, SPREAD, from);
    RangeSiblings part = bounded.siblingsWithin(from, end, 200);
    PostDirectory plain = new PostDirectory(snapshot, SPREAD, from);

    assertThat(part.to().east()).isBetween(1L, end.east() - 1);
    assertThat(part.byStream())
        .containsExactly(
            plain.siblings(Dc.EAST, from, part.to()), plain.siblings(Dc.WEST, from, part.to()));
    assertThat(bounded.work()).isEqualTo(plain.work());
  }

  @Test
  void deletedTextsCountOnceHoweverLittleMemoryThereIs() {
    long expected =
        byPostAt(end).values().stream()
            .filter(events -> events.stream().anyMatch(it -> it.type() == EventType.DELETE))
            .flatMap(List::stream)
            .filter(event -> event.text() != null)
            .map(Event::id)
            .distinct()
            .count();

    assertThat(expected).isGreaterThan(POSTS / 10);
    for (long bytes : new long[] {1 << 10, 1 << 20}) {
      assertThat(finish(new DeletedTextCount(AUTHOR, START, end, bytes), START))
          .isEqualTo(expected);
    }
  }

  private <T> T finish(SlicedRead<T> read, Place firstTakedownsEnd) {
    while (true) {
      PostDirectory directory = new PostDirectory(snapshot, SPREAD, firstTakedownsEnd);
      T result = read.next(directory, random.nextInt(1000));
      assertThat(directory.work()).isLessThan(1200);
      if (result != null) {
        return result;
      }
    }
  }

  private static LongStream sumsOf(List<Event> shown, long boundary) {
    List<Event> older = shown.stream().filter(post -> post.time() <= boundary).toList();
    return LongStream.of(
        older.stream().mapToLong(post -> FeedKey.hash(post.time(), post.id(), AUTHOR)).sum(),
        older.size());
  }

  private Place before(Place place) {
    return new Place(random.nextLong(place.east() + 1), random.nextLong(place.west() + 1));
  }

  private Map<Long, List<Event>> byPostAt(Place place) {
    return log.stream()
        .filter(it -> it.isInside(place))
        .map(Logged::event)
        .collect(Collectors.groupingBy(Event::postId));
  }

  private List<Event> shownAt(Place place) {
    return byPostAt(place).values().stream()
        .filter(events -> events.stream().noneMatch(it -> it.type() == EventType.DELETE))
        .filter(events ->
            events.stream()
                .filter(it -> it.type().isTakedown())
                .max(Comparator.comparingLong(Event::time))
                .map(last -> last.type() == EventType.UNHIDE)
                .orElse(true))
        .flatMap(events -> events.stream().filter(it -> it.type().isPost()).limit(1))
        .toList();
  }

  private Snapshot write() {
    List<Event> events = new ArrayList<>();
    for (long post = 0; post < POSTS; post++) {
      byte[] text = {'t'};
      events.add(
          new Event(
              AUTHOR, post, FIRST_TIME + post / 3 * 3, EventType.REVIEW, 1, 0, 3, text, null));
      for (int left = random.nextInt(50) == 0 ? 60 : random.nextInt(6); left > 0; left--) {
        EventType type =
            random.nextInt(20) == 0 ? EventType.DELETE : CHANGES[random.nextInt(CHANGES.length)];
        long id = (long) POSTS + events.size();
        events.add(
            new Event(
                AUTHOR,
                id,
                FIRST_TIME + id,
                type,
                AUTHOR,
                post,
                0,
                type == EventType.EDIT ? text : null,
                null));
      }
    }
    // Most events arrive near their turn, so that many takedowns of one post decide in a row.
    for (int at = 0; at < events.size(); at += 5) {
      Collections.swap(events, at, random.nextInt(events.size()));
    }
    Host host = new SimWorld(1).host(0);
    RowStore store =
        RowStore.open(
            host,
            host.disk(),
            DirectoryTables.ALL,
            new RowStore.Options(1 << 30, Duration.ofHours(1), () -> Pacer.NONE, _ -> {}));
    for (int first = 0; first < events.size(); first += 4000) {
      DirectoryUpdate update = new DirectoryUpdate();
      for (Event event : events.subList(first, Math.min(events.size(), first + 4000))) {
        Dc home = Dc.values()[random.nextInt(2)];
        for (Dc stream : random.nextInt(10) == 0 ? Dc.values() : new Dc[] {home}) {
          ByteWriter bytes = new ByteWriter();
          event.write(bytes);
          long offset = ends[stream.ordinal()]++;
          update.add(new EventView().wrap(bytes.array(), 0, bytes.size()), stream, offset);
          log.add(new Logged(event, stream, offset));
        }
      }
      store.append(update.build(store, SPREAD), new byte[0]);
    }
    return store.pin(store.version());
  }
}
