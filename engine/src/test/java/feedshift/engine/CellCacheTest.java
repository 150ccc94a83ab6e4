package feedshift.engine;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.engine.cache.ReadCache;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CellCacheTest {
  private Runnable duringNextMerge = () -> {};

  private final Table table =
      new Table(
          0,
          "counts",
          false,
          (Table.CellMerger)
              (older, newer, out) -> {
                Runnable hook = duringNextMerge;
                duringNextMerge = () -> {};
                hook.run();
                Counting.SUM.merge(older, newer, out);
              });

  private final SimWorld world = new SimWorld(1);
  private final ReadCache cache = ReadCache.of(Counting.withCache(world.host(0), 16 << 10));
  private final RowStore store =
      RowStore.open(
          world.host(0),
          world.disk(0),
          List.of(table),
          new RowStore.Options(1 << 20, Duration.ofSeconds(1), () -> Pacer.NONE, _ -> {}, true));

  private void raise(long... rows) {
    Counting.raise(store, table, false, LongStream.of(rows));
  }

  private long read(long version, long row) {
    return Counting.read(store, table, version, row);
  }

  @Test
  void aCachedCellAnswersEveryVersionSinceItsFillThroughAppendsAndMerges() {
    assertThat(read(0, 7)).isZero();
    for (int version = 1; version <= 20; version++) {
      raise(7);
      world.runFor(Duration.ofMillis(300));
    }
    for (int version = 20; version >= 0; version--) {
      assertThat(read(version, 7)).isEqualTo(version);
    }
    assertThat(cache.cellMisses.sum()).isOne();
  }

  @Test
  void aFillBehindTheStoreDoesNotHideNewerRuns() {
    raise(7);
    raise(7);
    raise(8);
    raise(7);
    assertThat(read(1, 7)).isEqualTo(1);
    assertThat(LongStream.rangeClosed(1, 4).map(version -> read(version, 7)))
        .containsExactly(1L, 2L, 2L, 3L);
    assertThat(cache.cellMisses.sum()).isOne();
  }

  @Test
  void aReadBypassesANewerCellAndLeavesIt() {
    raise(7);
    raise(7);
    assertThat(read(2, 7)).isEqualTo(2);
    assertThat(read(1, 7)).isEqualTo(1);
    assertThat(read(2, 7)).isEqualTo(2);
    assertThat(cache.cellHits.sum()).isOne();
  }

  @Test
  void aFillFromFarBehindIsNotKept() {
    IntStream.range(0, 50).forEach(_ -> raise(7));
    assertThat(read(1, 7)).isEqualTo(1);
    assertThat(read(50, 7)).isEqualTo(50);
  }

  @Test
  void aFillInTheMiddleOfAnAppendCountsItOnceOnEitherSideOfTheAppender() {
    raise(1, 2, 3);
    read(1, 2);
    duringNextMerge = () -> assertThat(read(1, 1) + read(1, 3)).isEqualTo(2);
    raise(1, 2, 3);
    assertThat(cache.cellMisses.sum()).isEqualTo(3);
    assertThat(LongStream.of(1, 2, 3).map(row -> read(2, row))).containsOnly(2L);
    assertThat(cache.cellMisses.sum()).isEqualTo(3);
  }

  @Test
  void aReadInTheMiddleOfAFillDoesNotSeeItsUnfinishedSum() {
    raise(7);
    raise(7);
    duringNextMerge = () -> assertThat(read(2, 7)).isEqualTo(2);
    assertThat(read(1, 7)).isEqualTo(1);
  }

  @Test
  void anAppendedFileEndsWhatWasCachedEvenIfAnOlderSnapshotFillsAfterIt() {
    raise(7, 8);
    read(1, 7);
    try (Snapshot older = store.read(1)) {
      Counting.raise(store, table, true, LongStream.of(7, 8));
      assertThat(Counting.countIn(older.get(table, 8, 0))).isEqualTo(1);
    }
    assertThat(read(1, 8)).isEqualTo(1);
    assertThat(read(2, 7)).isEqualTo(2);
    assertThat(read(2, 8)).isEqualTo(2);
  }

  @Test
  void aCellThatChangesOftenEvictsNoOther() {
    raise(7, 8);
    read(1, 7);
    read(1, 8);
    IntStream.range(0, 2000).forEach(_ -> raise(7));
    assertThat(read(2000, 7) + read(2000, 8)).isEqualTo(2001);
    assertThat(cache.cellMisses.sum()).isEqualTo(2);
    assertThat(read(100, 7)).as("older than the history").isEqualTo(100);
  }

  @Test
  void aCellInUseOutlivesAStreamOfOthers() {
    raise(0);
    for (int row = 1; row < 5000; row++) {
      read(1, row);
      assertThat(read(1, 0)).isOne();
    }
    assertThat(cache.turnovers()).isGreaterThan(10);
    assertThat(cache.cellHits.sum()).isGreaterThan(4900);
  }

  @Test
  void aBatchOfLargeValuesCopiesOnlyTheFirstFewAhead() {
    try (RunBuilder run = store.newRun(0, Pacer.NONE)) {
      CellSink cells = run.table(table);
      for (int row = 0; row < 200; row++) {
        cells.add(row, 0, new byte[32_000], 0, 32_000 - row);
      }
      store.append(run.finish(), new byte[0]);
    }
    try (Snapshot snapshot = store.read(1)) {
      Lookups lookups = new Lookups(200);
      IntStream.range(0, 200).forEach(row -> lookups.add(snapshot, table, row, 0));
      lookups.prepare();
      assertThat(lookups.get(0).array().length).isLessThan(1 << 20);
      assertThat(IntStream.range(0, 200).map(row -> lookups.get(row).remaining() + row))
          .containsOnly(32_000);
    }
  }

  /** Version v raises every row that divides it, so row r holds v / r. */
  @Test
  void readersOnRealThreadsRaceTheAppenderAndEvictions(@TempDir Path folder) {
    Table counts = new Table(0, "counts", false, Counting.SUM);
    int rows = 400;
    AtomicBoolean isDone = new AtomicBoolean();
    try (ThreadedStore threaded = new ThreadedStore(folder, List.of(counts), 200_000);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      RowStore real = threaded.store;
      Runnable reader =
          () -> {
            SplittableRandom random = new SplittableRandom();
            while (!isDone.get()) {
              long version = real.version() - random.nextInt(4);
              try (Snapshot snapshot = real.read(version)) {
                for (int i = 0; snapshot != null && i < 20; i++) {
                  int row = 1 + random.nextInt(1 + random.nextInt(rows));
                  assertThat(Counting.countIn(snapshot.get(counts, row, 0)))
                      .isEqualTo(version / row);
                }
              }
            }
          };
      List<CompletableFuture<Void>> readers =
          IntStream.range(0, 3).mapToObj(_ -> CompletableFuture.runAsync(reader, threads)).toList();
      try {
        for (int i = 1; i <= 40_000; i++) {
          long version = i;
          Counting.raise(
              real, counts, false, LongStream.rangeClosed(1, rows).filter(r -> version % r == 0));
          real.forgetBefore(version - 4);
          while (real.isBehind()) {
            LockSupport.parkNanos(100_000);
          }
        }
      } finally {
        isDone.set(true);
      }
      readers.forEach(CompletableFuture::join);
    }
  }
}
