package feedshift.engine;

import feedshift.runtime.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Times one shard's work on real files. The arguments are {@code rows}, {@code rocksdb} or {@code
 * identity}, and a folder that does not exist yet.
 */
final class Yardstick {
  /** An engine under test. A batch gives each table's rows in rising order. */
  interface Contender extends AutoCloseable {
    void load(Batch batch) throws Exception;

    void write(Batch batch) throws Exception;

    /** Waits until all is in files and no merge is due. */
    void settle() throws Exception;

    /** Gives the feed's and the bodies' bytes plus the counts, which both engines must agree on. */
    long page(long feed, long[] bodies, long[] counters) throws Exception;

    @Override
    void close();
  }

  /** Each feed grows by {@code feedBytes}, each counter by 1, and each body is new. */
  record Batch(long[] feeds, int feedBytes, long[] counters, long[] bodies) {}

  static final byte[] ENTRIES = new byte[1 << 24];
  static final byte[] TEXT = new byte[1 << 24];
  private static final int FEEDS = 220_000;
  private static final int POSTS = 1_400_000;
  private static final int LOADS = 4;
  private static final int WRITES = 4000;
  private static final int PAGES = 10_000;
  private static final SplittableRandom RANDOM = new SplittableRandom(1);

  private Yardstick() {}

  public static void main(String[] arguments) throws Exception {
    Path folder = Files.createDirectory(Path.of(arguments[1]));
    if (arguments[0].equals("identity")) {
      RowContender.timeIdentityIndex(folder);
      return;
    }
    fillValues();
    try (Contender engine =
        arguments[0].equals("rows") ? new RowContender(folder) : new RocksContender(folder)) {
      time("bulk load", engine, loads(), true);
      time("fan-out", engine, writes(), false);
      System.out.printf("files: %d MB%n", diskBytes(folder) / 1_000_000);
      timePages(engine);
      timePages(engine);
    }
  }

  private static void fillValues() {
    RANDOM.nextBytes(ENTRIES);
    for (int at = 0; at < TEXT.length - 10; ) {
      SplittableRandom word = new SplittableRandom((long) Math.pow(5000, RANDOM.nextDouble()));
      for (int letters = word.nextInt(2, 10); letters > 0; letters--) {
        TEXT[at++] = (byte) ('a' + word.nextInt(26));
      }
      TEXT[at++] = ' ';
    }
  }

  static int valueStart(long key) {
    return (int) (key & 0x7fffff);
  }

  static int bodyBytes(long key) {
    return key % 5 == 0 ? 600 : key % 5 < 3 ? 120 : 40;
  }

  static long key(long number) {
    return Bytes.mix(number) >>> 1;
  }

  private static long[] keys(IntStream numbers) {
    return numbers.mapToLong(Yardstick::key).sorted().distinct().toArray();
  }

  private static IntStream skewed(int count) {
    return IntStream.generate(() -> (int) Math.pow(POSTS, Math.sqrt(RANDOM.nextDouble())))
        .limit(count);
  }

  private static List<Batch> loads() {
    List<Batch> batches = new ArrayList<>();
    for (int i = 0; i < LOADS; i++) {
      long[] posts = keys(IntStream.range(i * POSTS / LOADS, (i + 1) * POSTS / LOADS));
      batches.add(new Batch(keys(IntStream.range(0, FEEDS)), 284, posts, posts));
    }
    return batches;
  }

  private static List<Batch> writes() {
    List<Batch> batches = new ArrayList<>();
    for (int i = 0; i < WRITES; i++) {
      long[] posts = keys(IntStream.range(POSTS + 20 * i, POSTS + 20 * i + 20));
      batches.add(new Batch(keys(RANDOM.ints(1400, 0, FEEDS)), 4, keys(skewed(600)), posts));
    }
    return batches;
  }

  private static void time(String what, Contender engine, List<Batch> batches, boolean bulk)
      throws Exception {
    long start = System.nanoTime();
    long startCpu = cpuMillis();
    for (Batch batch : batches) {
      if (bulk) {
        engine.load(batch);
      } else {
        engine.write(batch);
      }
    }
    engine.settle();
    System.out.printf(
        "%s: %d ms, %d ms of CPU%n",
        what, (System.nanoTime() - start) / 1_000_000, cpuMillis() - startCpu);
  }

  private static long cpuMillis() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
  }

  private static void timePages(Contender engine) throws Exception {
    long[] nanos = new long[PAGES];
    long sum = 0;
    for (int i = 0; i < PAGES; i++) {
      long feed = key(RANDOM.nextInt(FEEDS));
      long[] bodies = keys(RANDOM.ints(50, 0, POSTS));
      long[] counters = keys(skewed(150));
      long start = System.nanoTime();
      sum += engine.page(feed, bodies, counters);
      nanos[i] = System.nanoTime() - start;
    }
    Arrays.sort(nanos);
    System.out.printf(
        "page: p50 %d us, p99 %d us, sum %d%n",
        nanos[PAGES / 2] / 1000, nanos[PAGES / 100 * 99] / 1000, sum);
  }

  static long diskBytes(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }
}
