package feedshift.gateway.hot;

import feedshift.core.api.Cut;
import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.core.config.Sharding;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.event.EventView;
import feedshift.gateway.query.Values;
import feedshift.host.os.AnonymousMapping;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.views.changes.ChangeWriter;
import feedshift.views.changes.Slice;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * Times a hot set at the benchmark's full scale, without a network: {@code HotSetBenchmark
 * BUDGET_MB FRACTION}. It loads the history's posts, and then takes live cuts and pages in turn.
 */
public final class HotSetBenchmark {
  private static final Sharding SHARDING = new Sharding(9, 8);
  private static final long FIRST_MILLIS = 1_735_689_600_000L;
  private static final int CUTS_PER_SECOND = 10;
  private static final int EVENTS_PER_CUT = 300_000 / CUTS_PER_SECOND;
  private static final int PAGES_PER_CUT = 1700 / CUTS_PER_SECOND;
  private static final int LIVE_SECONDS = 20;
  private static final int CUTS_HELD = 3;
  private static final int PAGE = 50;
  private static final int FOLLOWED_AUTHORS = 40;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Contents set;
  private final long authors;
  private final long restaurants;
  private long posts;
  private long events;
  private long cuts;
  private int usualSize;
  private long changeBytes;
  private long decodeNanos;
  private long foldNanos;

  private HotSetBenchmark(long bytes, double fraction) {
    set = new Contents(AnonymousMapping::new, System::currentTimeMillis, bytes);
    set.startAt(History.cut(0), 0);
    authors = (long) (7e6 * fraction);
    restaurants = (long) (2e6 * fraction);
  }

  public static void main(String[] args) {
    double fraction = Double.parseDouble(args[1]);
    HotSetBenchmark run = new HotSetBenchmark(Long.parseLong(args[0]) << 20, fraction);
    run.load((long) (44e6 * fraction));
    run.serve();
    run.serve();
    run.copy();
  }

  private void load(long history) {
    while (posts < history) {
      advance(100);
    }
    System.out.printf(
        "%,d posts took %.1f CPU s; it holds %,d items in %,d MB%n",
        posts, (decodeNanos + foldNanos) / 1e9, set.table.items(), set.bytes() >> 20);
  }

  private void serve() {
    changeBytes = 0;
    decodeNanos = 0;
    foldNanos = 0;
    long readNanos = 0;
    long whole = 0;
    int pages = LIVE_SECONDS * CUTS_PER_SECOND * PAGES_PER_CUT;
    for (int page = 0; page < pages; page++) {
      if (page % PAGES_PER_CUT == 0) {
        advance(5);
      }
      Values values = drawPage();
      long start = cpuNanos();
      Lookup lookup = new Lookup(set, Objects.requireNonNull(set.window()), CUTS_HELD, values);
      lookup.run(Long.MAX_VALUE);
      readNanos += cpuNanos() - start;
      whole += lookup.misses == 0 ? 1 : 0;
    }
    System.out.printf(
        "%.1f MB/s of changes: %.3f cores to decode, %.3f to fold; a page %.0f us, %.2f%% whole%n",
        changeBytes / 1e6 / LIVE_SECONDS,
        decodeNanos / 1e9 / LIVE_SECONDS,
        foldNanos / 1e9 / LIVE_SECONDS,
        readNanos / 1e3 / pages,
        100.0 * whole / pages);
  }

  private void copy() {
    Window window = Objects.requireNonNull(set.window());
    ByteWriter part = new ByteWriter();
    long bytes = 0;
    long start = cpuNanos();
    for (long position = 0; position < set.table.end(); bytes += part.size()) {
      position = set.writeItems(window, CUTS_HELD, position, part.clear(), 512 * 1024);
    }
    System.out.printf(
        "a copy is %,d MB, read in %.1f CPU s%n", bytes >> 20, (cpuNanos() - start) / 1e9);
  }

  /** One page in ten is a next page. */
  private Values drawPage() {
    double gap = (double) authors / FOLLOWED_AUTHORS;
    double age = 0;
    while (random.nextInt(10) == 0) {
      age += PAGE * gap;
    }
    Values values = new Values(PAGE, true);
    for (int i = 0; i < PAGE && (age += random.nextExponential() * gap) < posts; i++) {
      long post = posts - 1 - (long) age;
      values.addPost(authorOf(post), id(post));
      values.users.add(authorOf(post));
    }
    return values;
  }

  private void advance(int postPercent) {
    Place start = new Place(0, 0);
    ChangeWriter writer =
        new ChangeWriter(
            SHARDING,
            List.of(Long2ObjectMaps.emptyMap(), Long2ObjectMaps.emptyMap()),
            start,
            start);
    ByteWriter sized = new ByteWriter();
    for (int i = 0; i < EVENTS_PER_CUT; i++) {
      draw(postPercent).writeSized(sized.clear());
      writer.add(new EventView().wrapNext(new ByteReader(sized.array())), Dc.EAST, events++, true);
    }
    byte[][] slices = writer.finish().shards();
    Cut from = History.cut(cuts++);
    long began = cpuNanos();
    CutChanges changes = new CutChanges(from, History.cut(cuts), usualSize);
    for (byte[] slice : Arrays.copyOfRange(slices, SHARDING.feedShards(), slices.length)) {
      changes.add(new Slice(slice));
      changeBytes += slice.length;
    }
    usualSize = changes.size();
    set.append(changes);
    long decoded = cpuNanos();
    if (cuts > CUTS_HELD) {
      set.foldOldest();
    }
    decodeNanos += decoded - began;
    foldNanos += cpuNanos() - decoded;
  }

  private Event draw(int postPercent) {
    long time = FIRST_MILLIS + 700 * posts;
    if (random.nextInt(100) < postPercent) {
      long post = posts++;
      byte[] text = new byte[post % 10 < 2 ? 600 : post % 10 < 5 ? 120 : 40];
      return new Event(
          authorOf(post),
          id(post),
          time,
          EventType.CHECKIN,
          id(zipf(restaurants)),
          0,
          0,
          text,
          null);
    }
    long post = posts - 1 - zipf(posts);
    long author = authorOf(post);
    return random.nextInt(100) == 0
        ? new Event(author, events, time, EventType.EDIT, author, id(post), 0, new byte[200], null)
        : new Event(
            authorOf(events), events, time, EventType.LIKE, author, id(post), 0, null, null);
  }

  /** A rank below a count, with the skew 0.9. */
  private long zipf(long count) {
    double root = 1 + random.nextDouble() * (Math.pow((double) count, 0.1) - 1);
    return (long) Math.pow(root, 10) - 1;
  }

  private long authorOf(long post) {
    return id(id(post) % authors);
  }

  private static long id(long number) {
    return Bytes.mix(number) >>> 1;
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
