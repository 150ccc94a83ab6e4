package feedshift.gateway.node;

import static feedshift.gateway.Fixtures.LAYOUT;
import static feedshift.gateway.Fixtures.TIME;
import static feedshift.gateway.Fixtures.json;

import feedshift.core.api.Cut;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.feed.FeedEntries;
import feedshift.core.feed.FeedKind;
import feedshift.gateway.FakeStore;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.parse.EventParser;
import feedshift.gateway.query.PageAnswer;
import feedshift.gateway.query.Paging;
import feedshift.gateway.query.Query;
import feedshift.gateway.query.Values;
import feedshift.runtime.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Times the two JSON hot paths on one thread. Run its main method; it is not a test. */
final class JsonBenchmark {
  private JsonBenchmark() {}

  static void main() {
    Random random = new Random(1);
    LongSupplier id = () -> random.nextLong() >>> 1;
    List<String> lines = new ArrayList<>();
    long[] row = new long[50 * FeedEntries.WIDTH];
    for (int i = 0; i < 5000; i++) {
      String fields =
          i % 20 == 0
              ? "'type':'checkin','restaurant':'%d','text':'%s'"
                  .formatted(id.getAsLong(), "word ".repeat(35))
              : "'type':'like','post':{'author':'%d','id':'%d'}"
                  .formatted(id.getAsLong(), id.getAsLong());
      lines.add(
          "{'id':'%d','actor':'%d','time':%d,%s}"
              .formatted(id.getAsLong(), id.getAsLong(), TIME, fields)
              .replace('\'', '"'));
    }
    byte[] body = String.join("\n", lines).getBytes(StandardCharsets.UTF_8);
    time("event parsed", 300, 5000, () -> EventParser.parse(body, true, LAYOUT, TIME).bytes());

    List<byte[]> states = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      Event post =
          new Event(
              id.getAsLong(),
              id.getAsLong(),
              TIME,
              EventType.CHECKIN,
              id.getAsLong(),
              0,
              0,
              "word ".repeat(35).getBytes(StandardCharsets.UTF_8),
              null);
      System.arraycopy(
          new long[] {TIME, post.id(), post.actor(), post.subject()}, 0, row, 4 * i, 4);
      states.add(new ByteWriter().putSized(FakeStore.bytes(post)).toArray());
    }
    JsonOut json = new JsonOut();
    IntArrayList all = new IntArrayList(IntStream.range(0, 50).toArray());
    long[] counters = random.longs(50 * 11, 0, 5000).toArray();
    time(
        "page written",
        20_000,
        1,
        () -> {
          PageAnswer page =
              new PageAnswer(
                  new Query.Page(
                      FeedKind.HOME,
                      1,
                      1,
                      new Paging(
                          50,
                          null,
                          null,
                          new RefreshClock.Reading(TIME, 0, false, false, 0, true),
                          0),
                      false),
                  row,
                  0,
                  Cut.first(LAYOUT),
                  new Session(LAYOUT),
                  true);
          Values values = page.values();
          List.of(values.posts, values.users, values.restaurants)
              .forEach(column -> column.fill(all, counters));
          for (int i = 0; i < 50; i++) {
            values.setState(i, states.get(i));
          }
          return page.toResponse(json.clear()).body().remaining();
        });
  }

  private static void time(String unit, int calls, int unitsPerCall, LongSupplier work) {
    for (int round = 0; round < 5; round++) {
      long start = System.nanoTime();
      long bytes = 0;
      for (int i = 0; i < calls; i++) {
        bytes += work.getAsLong();
      }
      long units = (long) calls * unitsPerCall;
      System.out.printf(
          "%.2f us and %d bytes per %s%n",
          (System.nanoTime() - start) / 1e3 / units, bytes / units, unit);
    }
  }
}
