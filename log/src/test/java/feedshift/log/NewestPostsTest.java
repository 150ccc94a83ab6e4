package feedshift.log;

import static feedshift.core.config.Dc.EAST;
import static feedshift.log.TestCluster.CLIENT;
import static feedshift.log.TestCluster.EAST_LOG;
import static org.junit.jupiter.api.Assertions.assertEquals;

import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.runtime.ByteReader;
import feedshift.views.changes.Header;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica keeps the posts that it has listed in memory, which no answer may show. */
class NewestPostsTest {
  private static final int AUTHORS = 5;
  private static final long FIRST_TIME = 1_767_225_600_000L;
  private static final int ASKED = EAST_LOG[1];

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void eachAnswerIsThatOfItsPlaceWhateverWasAskedBefore(long seed) {
    TestCluster cluster = new TestCluster(seed);
    SplittableRandom random = new SplittableRandom(seed);
    List<Event> events = new ArrayList<>();
    List<Place> places = new ArrayList<>();
    long[] ends = new long[2];
    for (int id = 0; id < 60; id++) {
      Dc home = Dc.values()[random.nextInt(2)];
      events.add(nextEvent(id, events, random));
      cluster.append(home, List.of(events.getLast()));
      ends[home.ordinal()]++;
      places.add(new Place(ends[0], ends[1]));
      cluster.awaitReported(EAST, ends[0], ends[1]);
      for (int last : new int[] {random.nextInt(id + 1), id, random.nextInt(id + 1), id}) {
        int most = random.nextInt(4) == 0 ? 2 : 100;
        assertEquals(
            expected(events.subList(0, last + 1), most), listed(cluster, places.get(last), most));
      }
    }
  }

  private static Event nextEvent(int id, List<Event> earlier, SplittableRandom random) {
    long time = FIRST_TIME + id;
    if (id > 0 && random.nextInt(4) == 0) {
      Event post = earlier.get(random.nextInt(id));
      return new Event(
          post.actor(), id, time, EventType.DELETE, post.actor(), post.id(), 0, null, null);
    }
    return new Event(random.nextInt(AUTHORS), id, time, EventType.CHECKIN, 7, 0, 0, null, null);
  }

  private static List<String> expected(List<Event> events, int most) {
    List<Long> deleted =
        events.stream().filter(event -> !event.type().isPost()).map(Event::post).toList();
    List<String> headers = new ArrayList<>();
    int[] counts = new int[AUTHORS];
    events.reversed().stream()
        .filter(event -> event.type().isPost() && !deleted.contains(event.id()))
        .sorted(Comparator.comparingLong(Event::actor))
        .forEachOrdered(post -> {
          int newer = counts[(int) post.actor()]++;
          if (newer <= most) {
            Header.Kind kind = newer < most ? Header.Kind.SHOWN : Header.Kind.BOUNDARY;
            headers.add(kind + " " + post.actor() + " " + post.time());
          }
        });
    return headers;
  }

  private static List<String> listed(TestCluster cluster, Place place, int most) {
    long[] authors = LongStream.range(0, AUTHORS).toArray();
    var query = new LogApi.NewestPostsQuery(0, place, authors, most, 10_000, false);
    ByteReader in =
        new ByteReader(cluster.world.call(CLIENT, ASKED, LogApi.NEWEST_POSTS, query).headers());
    List<String> headers = new ArrayList<>();
    for (Header header = new Header(); header.next(in); ) {
      headers.add(header.kind + " " + header.author + " " + header.time);
    }
    return headers;
  }
}
