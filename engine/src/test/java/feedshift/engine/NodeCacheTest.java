package feedshift.engine;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table of posts, each of which is an hour older than the one with the number before. */
class NodeCacheTest {
  private static final int POSTS = 20_000;
  private static final int POST_BYTES = 100;
  private static final Table TABLE =
      new Table(
          0,
          "posts",
          false,
          (Table.CellMerger)
              (_, newer, out) -> out.put(newer.array(), newer.position(), newer.remaining()));
  private static final List<HotTable> HOT = List.of(new HotTable(TABLE, 1, ByteReader::getLong));

  private final SimWorld world = new SimWorld(1);
  private final long now = world.host(0).wallMillis();
  private Pacer pacer = Pacer.NONE;
  private Host host;
  private NodeCache cache;

  @Test
  void theFirstReadOfACachedStoreNeedsNoFile() {
    RowStore store = open("a", 8 << 20);
    write(store, 0, POSTS);
    store.cache(HOT);
    assertThat(store.isCached()).isFalse();
    world.runUntil(store::isCached, Duration.ofSeconds(1));

    assertThat(fileReads(store, 0, POSTS)).isZero();
  }

  @Test
  void noReadNeedsAFileWhileFilesAreAddedAndMerged() {
    RowStore store = open("a", 8 << 20);
    store.cache(HOT);
    for (int file = 0; file < 40; file++) {
      write(store, 500 * file, 500 * file + 500);
      for (int look = 0; look < 10; look++) {
        assertThat(store.isCached()).isTrue();
        assertThat(fileReads(store, 0, 500) + fileReads(store, 500 * file, 500 * file + 9))
            .isZero();
        world.runFor(Duration.ofMillis(1));
      }
    }
    assertThat(host.disk().folder("a").list()).hasSizeLessThan(12);
  }

  /** The blocks take 2.7 MB, and the index as much again. */
  @ParameterizedTest
  @ValueSource(ints = {3000, 4000, 8000})
  void aTableInBothFormsNeedsNoFileHoweverMuchOfItsIndexFits(int cacheKib) {
    RowStore store = open("a", cacheKib << 10);
    store.cache(List.of(HotTable.inBlocks(TABLE, 1), new HotTable(TABLE, 2)));
    write(store, 0, POSTS);

    assertThat(fileReads(store, 0, POSTS)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aShortCacheLeavesOutTheOldestCells(int quarters) {
    long slotsAndSummaries = 22L * POSTS;
    RowStore store = open("a", slotsAndSummaries + (20L + POST_BYTES) * POSTS * quarters / 4);
    store.cache(HOT);
    write(store, 0, POSTS);

    assertThat(fileReads(store, 0, POSTS * quarters / 4 * 85 / 100)).isZero();
    assertThat(fileReads(store, POSTS * quarters / 4 * 115 / 100, POSTS)).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {100_000, 100_000_000})
  void aRoundOfOffersCostsInProportionToTheParts(long limit) {
    open("a", limit);
    List<CachePart> parts =
        Stream.generate(() ->
                new CachePart(
                    cache, host.reserve(1000), 1, new long[] {0, 1000}, (_, _, _, _) -> {}))
            .limit(1000)
            .toList();
    parts.forEach(cache::add);
    for (int round = 0; round < 3; round++) {
      assertThat(parts).allMatch(part -> cache.fill(part, Pacer.NONE));
    }

    assertThat(cache.sum(part -> part.taken)).isBetween(Math.min(limit, 1_000_000) * 9 / 10, limit);
    assertThat(cache.sharesWorkedOut()).isLessThan(50L * parts.size());
  }

  @Test
  void anOldFileGivesWayToNewOnesAndGrowsBackWhenTheyHaveGone() {
    int limit = 3_400_000;
    RowStore old = open("a", limit);
    old.cache(HOT);
    write(old, 0, POSTS);
    assertThat(fileReads(old, 0, POSTS)).isZero();

    RowStore young = open("b", limit);
    young.cache(HOT);
    pacer = () -> assertThat(cache.sum(part -> part.taken)).isLessThanOrEqualTo(limit);
    for (int file = 0; file < 20; file++) {
      write(young, 400 * file, 400 * file + 400);
      world.runFor(Duration.ofMillis(100));
    }
    assertThat(fileReads(young, 0, 8000)).isZero();
    assertThat(fileReads(old, 0, POSTS / 4)).isZero();
    assertThat(fileReads(old, 0, POSTS)).isPositive();

    young.close();
    world.runFor(Duration.ofSeconds(31));
    assertThat(fileReads(old, 0, POSTS)).isZero();
    old.close();
    assertThat(cache.sum(part -> part.size)).isZero();
  }

  @Test
  void aMergesResultGetsTheRoomOfItsInputsThoughADigestStillPinsThem() {
    RowStore store = open("a", 3_400_000);
    store.cache(HOT);
    for (int file = 0; file < 8; file++) {
      write(store, POSTS * file / 8, POSTS * (file + 1) / 8);
    }
    try (Snapshot _ = store.pin(store.version())) {
      world.runFor(Duration.ofSeconds(1));

      assertThat(cache.sum(part -> part.size)).as("both are there").isGreaterThan(5_000_000);
      assertThat(fileReads(store, 0, POSTS)).isZero();
    }
  }

  @Test
  void aSnapshotKnowsOnceAMergeHasTakenItsFilesPlace() {
    RowStore store = open("a", 3_400_000);
    store.cache(HOT);
    for (int file = 0; file < 8; file++) {
      write(store, POSTS * file / 8, POSTS * (file + 1) / 8);
    }
    try (Snapshot before = store.read(store.version())) {
      assertThat(before.isOutdated()).isFalse();
      world.runFor(Duration.ofSeconds(1));

      assertThat(before.isOutdated()).isTrue();
    }
    try (Snapshot after = store.read(store.version())) {
      assertThat(after.isOutdated()).isFalse();
    }
  }

  @Test
  void theNewestCellsStayCachedThroughAMergeOfManySmallFiles() {
    RowStore store = open("a", 2_500_000);
    store.cache(HOT);
    for (int file = 0; file < 10; file++) {
      write(store, IntStream.iterate(file, post -> post < POSTS, post -> post + 10));
    }
    for (int look = 0; look < 100; look++) {
      assertThat(fileReads(store, 0, POSTS / 4)).isZero();
      world.runFor(Duration.ofNanos(100_000));
    }
    assertThat(host.disk().folder("a").list()).hasSizeLessThan(9);
  }

  @Test
  void aBatchStaysRightIfTheCacheGivesWayInItsMiddle() {
    RowStore old = open("a", 3 << 20);
    old.cache(HOT);
    write(old, 0, POSTS);
    try (Snapshot snapshot = old.read(old.version())) {
      Lookups lookups = prepare(snapshot, 0, POSTS);
      for (int other = 0; other < 12; other++) {
        RowStore young = open("b" + other, 3 << 20);
        young.cache(HOT);
        write(young, 0, 2000);
      }
      check(lookups, 0, POSTS);
    }
  }

  private RowStore open(String folder, long cacheBytes) {
    host = Counting.withCache(world.host(0), cacheBytes);
    cache = NodeCache.of(host);
    return RowStore.open(
        host,
        host.disk().folder(folder),
        List.of(TABLE),
        new RowStore.Options(0, Duration.ofSeconds(30), () -> pacer, _ -> {}));
  }

  private static long rowOf(int post) {
    return Bytes.mix(post) >>> 1;
  }

  private long timeOf(int post) {
    return now - Duration.ofHours(post).toMillis();
  }

  private void write(Store store, int from, int to) {
    write(store, IntStream.range(from, to));
  }

  private void write(Store store, IntStream posts) {
    try (RunBuilder run = store.newRun(Long.MAX_VALUE, pacer)) {
      CellSink cells = run.table(TABLE);
      posts
          .boxed()
          .sorted(Comparator.comparingLong(NodeCacheTest::rowOf))
          .forEach(post -> {
            ByteWriter value = new ByteWriter().putLong(timeOf(post));
            value.put(new byte[POST_BYTES], 0, POST_BYTES - Long.BYTES);
            cells.add(rowOf(post), post, value.array(), 0, POST_BYTES);
          });
      store.append(run.finish(), new byte[] {1});
      store.forgetBefore(store.version());
    }
  }

  /** Reads and checks some posts, and says how many reads of files that took. */
  private long fileReads(Store store, int from, int to) {
    long before = cache.fileReads.sum();
    try (Snapshot snapshot = store.read(store.version())) {
      check(prepare(snapshot, from, to), from, to);
      assertThat(snapshot.get(TABLE, rowOf(from), from + 1)).isNull();
    }
    return cache.fileReads.sum() - before;
  }

  private static Lookups prepare(Snapshot snapshot, int from, int to) {
    Lookups lookups = new Lookups(to - from);
    IntStream.range(from, to).forEach(post -> lookups.add(snapshot, TABLE, rowOf(post), post));
    lookups.prepare();
    return lookups;
  }

  private void check(Lookups lookups, int from, int to) {
    for (int post = from; post < to; post++) {
      ByteReader value = lookups.get(post - from);
      assertThat(value.remaining()).isEqualTo(POST_BYTES);
      assertThat(value.getLong()).isEqualTo(timeOf(post));
    }
  }
}
