package feedshift.engine;

import feedshift.engine.cache.ReadCache;
import feedshift.host.FileDisk;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Bytes;
import feedshift.runtime.Disk;
import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * What a page costs a row node that has less memory than data. It reads pages beside live appends,
 * on a fiftieth of a full-size copy.
 *
 * <p>Arguments: an empty folder; the cache in MiB; the page cache in MiB; whether cells are cached.
 * The page cache is a {@link SlowDisk}, which counts reads. With 0 it is the system's, for timing.
 */
final class MemoryBench {
  private static final int USERS = 140_000;
  private static final int POSTS = 880_000;
  private static final int RESTAURANTS = 40_000;
  private static final int PAGES_PER_CUT = 3;
  private static final int CUTS = Integer.getInteger("cuts", 20_000);

  private static final Table.CellMerger NEWEST =
      (_, newer, out) -> out.put(newer.array(), newer.position(), newer.remaining());
  private static final Table FEEDS = new Table(0, "feeds", true, NEWEST);
  private static final Table FOLLOWS = new Table(1, "follows", true, NEWEST);
  private static final Table BODIES = new Table(2, "posts", false, NEWEST);
  private static final Table USER_COUNTS = new Table(3, "users", false, Counting.SUM);
  private static final Table PLACE_COUNTS = new Table(4, "restaurants", false, Counting.SUM);
  private static final Table LIKES = new Table(5, "likes", false, Counting.SUM);

  private final SplittableRandom random = new SplittableRandom(1);
  private final SimWorld world = new SimWorld(1);
  private final byte[] value = new byte[4096];
  private final RowStore store;
  private long checksum;

  private MemoryBench(Disk disk, long cacheBytes, boolean cachesCells) {
    Host host = Counting.withCache(world.host(0), cacheBytes);
    store =
        RowStore.open(
            host,
            disk,
            List.of(FEEDS, FOLLOWS, BODIES, USER_COUNTS, PLACE_COUNTS, LIKES),
            new RowStore.Options(
                8 << 20, Duration.ofSeconds(30), () -> Pacer.NONE, host::crash, cachesCells));
  }

  public static void main(String[] arguments) {
    Disk files = new FileDisk(Path.of(arguments[0]));
    long pageCache = Long.parseLong(arguments[2]) << 20;
    SlowDisk slow = new SlowDisk(files, pageCache);
    MemoryBench bench =
        new MemoryBench(
            pageCache == 0 ? files : slow,
            Long.parseLong(arguments[1]) << 20,
            Boolean.parseBoolean(arguments[3]));
    bench.load();
    bench.run(slow);
    bench.run(slow);
    bench.store.close();
    files.list().forEach(files::delete);
  }

  private static long rowOf(int number) {
    return Bytes.mix(number) >>> 1;
  }

  private void write(RunBuilder run, Table table, IntStream keys, IntUnaryOperator length) {
    CellSink cells = run.table(table);
    for (long row : keys.mapToLong(MemoryBench::rowOf).sorted().distinct().toArray()) {
      int left = length.applyAsInt((int) (row >>> 40));
      for (int column = 0; left > 0; column++, left -= 1024) {
        cells.add(row, column, value, 0, Math.min(left, 1024));
      }
    }
  }

  /** Half of the posts are check-ins, three in ten photos, and the rest reviews. */
  private static int bodyBytes(int roll) {
    return roll % 10 < 5 ? 70 : roll % 10 < 8 ? 150 : 630;
  }

  private void load() {
    try (RunBuilder run = store.newRun(Long.MAX_VALUE, Pacer.NONE)) {
      write(run, FEEDS, IntStream.range(0, USERS), roll -> 13 * (85 + roll % 400));
      write(run, FOLLOWS, IntStream.range(0, 2 * USERS), roll -> 18 * (1 + roll % 56));
      write(run, BODIES, IntStream.range(0, POSTS), MemoryBench::bodyBytes);
      write(run, USER_COUNTS, IntStream.range(0, 5 * USERS), _ -> Long.BYTES);
      write(run, PLACE_COUNTS, IntStream.range(0, RESTAURANTS), _ -> Long.BYTES);
      write(run, LIKES, IntStream.range(0, POSTS), _ -> Long.BYTES);
      store.append(run.finish(), new byte[0]);
    }
  }

  /** Zipf with an exponent of 0.9. */
  private int skewed(int count) {
    return (int) Math.pow(1 + random.nextDouble() * (Math.pow(count, 0.1) - 1), 10) - 1;
  }

  /** A node with three copies in its data center gets 90 events and 200 entries for each page. */
  private void appendCut() {
    int events = 90 * PAGES_PER_CUT;
    try (RunBuilder run = store.newRun(0, Pacer.NONE)) {
      write(run, FEEDS, random.ints(200L * PAGES_PER_CUT, 0, USERS), _ -> 13);
      write(run, USER_COUNTS, random.ints(events, 0, USERS), _ -> Long.BYTES);
      write(run, PLACE_COUNTS, draws(events / 20, RESTAURANTS), _ -> Long.BYTES);
      write(run, LIKES, draws(events, POSTS), _ -> Long.BYTES);
      store.append(run.finish(), new byte[0]);
    }
    store.forgetBefore(store.version() - 10);
  }

  private IntStream draws(int count, int among) {
    return IntStream.range(0, count).map(_ -> skewed(among));
  }

  /** First pages reach back a quarter of all posts, and show newer ones more often. */
  private void readPage(Snapshot snapshot) {
    for (Cells part : snapshot.row(FEEDS, rowOf(random.nextInt(USERS)))) {
      checksum += part.value().remaining();
    }
    Lookups lookups = new Lookups(200);
    for (int entry = 0; entry < 50; entry++) {
      long post = rowOf((int) (random.nextDouble() * random.nextDouble() * POSTS / 2));
      lookups.add(snapshot, BODIES, post, 0);
      lookups.add(snapshot, LIKES, post, 0);
      lookups.add(snapshot, USER_COUNTS, rowOf(random.nextInt(USERS)), 0);
      lookups.add(snapshot, PLACE_COUNTS, rowOf(skewed(RESTAURANTS)), 0);
    }
    lookups.prepare();
    for (int key = 0; key < 200; key++) {
      ByteReader found = lookups.get(key);
      checksum += found == null ? 0 : found.remaining();
    }
  }

  private void run(SlowDisk disk) {
    ReadCache cache = ReadCache.of(world.host(0));
    cache.cellHits.reset();
    long[] nanos = new long[CUTS * PAGES_PER_CUT];
    long reads = 0;
    long waits = 0;
    long appendNanos = 0;
    for (int cut = 0; cut < CUTS; cut++) {
      appendNanos -= System.nanoTime();
      appendCut();
      appendNanos += System.nanoTime();
      world.runFor(Duration.ofMillis(50));
      reads -= disk.deviceReads;
      waits -= disk.waits;
      try (Snapshot snapshot = store.read(Math.max(1, store.version() - 2))) {
        for (int page = 0; page < PAGES_PER_CUT; page++) {
          long start = System.nanoTime();
          readPage(snapshot);
          nanos[cut * PAGES_PER_CUT + page] = System.nanoTime() - start;
        }
      }
      reads += disk.deviceReads;
      waits += disk.waits;
    }
    long hits = cache.cellHits.sum();
    Arrays.sort(nanos);
    double pages = nanos.length;
    System.out.printf(
        "%d MiB; a page: %.1f disk reads, %.2f waits, %.0f%% hits, p50 %d us, p99 %d us; a cut %d us; sum %d%n",
        store.bytes() >> 20,
        reads / pages,
        waits / pages,
        hits / pages / 2,
        nanos[nanos.length / 2] / 1000,
        nanos[nanos.length * 99 / 100] / 1000,
        appendNanos / CUTS / 1000,
        checksum);
  }
}
