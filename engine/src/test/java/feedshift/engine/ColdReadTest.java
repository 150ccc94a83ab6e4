package feedshift.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimDisk;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ColdReadTest {
  private static final Table CELLS = new Table(0, "cells", false, Counting.SUM);
  private static final Table ROWS = new Table(1, "rows", true, Counting.SUM);
  private static final int KEYS = 100_000;
  private static final int FILES = 3;

  private final SimWorld world = new SimWorld(1);
  private Host host = Counting.withCache(world.host(0), 0);
  private final SlowDisk disk = new SlowDisk(world.disk(0), Long.MAX_VALUE);
  private RowStore store = open();

  ColdReadTest() {
    for (Table table : List.of(CELLS, ROWS)) {
      for (int file = 0; file < FILES; file++) {
        Counting.raise(store, table, true, LongStream.range(0, KEYS).map(this::row).sorted());
      }
    }
    world.runFor(Duration.ofSeconds(1));
    store.close();
    disk.forget();
    store = open();
  }

  private RowStore open() {
    return RowStore.open(
        host,
        disk,
        List.of(CELLS, ROWS),
        new RowStore.Options(0, Duration.ofHours(1), () -> Pacer.NONE, _ -> {}));
  }

  /** Opens the store on a node that has a cache, and lets that fill. */
  private void reopenWithCache(Table... hot) {
    store.close();
    host = Counting.withCache(world.host(1), 32 << 20);
    store = open();
    store.cache(Stream.of(hot).map(table -> new HotTable(table, 1)).toList());
    world.runFor(Duration.ofSeconds(1));
    disk.forget();
  }

  private long row(long number) {
    return Bytes.mix(number) >>> 1;
  }

  private long sumOf(Snapshot snapshot, int keys) {
    Lookups lookups = new Lookups(keys);
    IntStream.range(0, keys).forEach(key -> lookups.add(snapshot, CELLS, row(key), 0));
    lookups.prepare();
    return IntStream.range(0, keys).mapToLong(key -> Counting.countIn(lookups.get(key))).sum();
  }

  @Test
  void openingReadsOnlyTheEndsOfFiles() {
    assertThat(disk.bytesRead).isLessThan(store.bytes() / 1000);
  }

  @Test
  void aColdBatchWaitsOnceForItsSummariesAndOnceForItsBlocks() {
    disk.forget();
    try (Snapshot snapshot = store.read(0)) {
      assertThat(sumOf(snapshot, 200)).isEqualTo(200 * FILES);
    }
    assertThat(disk.waits).isEqualTo(2);
  }

  @Test
  void soDoesARowThatManyFilesHave() {
    disk.forget();
    try (Snapshot snapshot = store.read(0)) {
      assertThat(snapshot.row(ROWS, row(5))).hasSize(FILES);
    }
    assertThat(disk.waits).isEqualTo(2);
  }

  @Test
  void andSoDoRowsThatWereExpectedTogether() {
    disk.forget();
    long[] rows = LongStream.range(0, 100).map(this::row).toArray();
    try (Snapshot snapshot = store.read(0)) {
      snapshot.expect(ROWS, rows, rows.length);
      for (long row : rows) {
        assertThat(snapshot.row(ROWS, row)).hasSize(FILES);
      }
    }
    assertThat(disk.waits).isEqualTo(2);
  }

  @Test
  void aReadFromMemoryNeverWaitsAndLeavesItsSnapshotGood() {
    disk.forget();
    try (Snapshot snapshot = store.read(0)) {
      assertThatThrownBy(() -> ColdRead.fromMemory(() -> sumOf(snapshot, 50)))
          .isInstanceOf(ColdRead.class);
      assertThatThrownBy(() -> ColdRead.fromMemory(() -> snapshot.row(ROWS, row(5))))
          .isInstanceOf(ColdRead.class);
      assertThat(disk.waits).isZero();
      assertThat(sumOf(snapshot, 50)).isEqualTo(50 * FILES);
      assertThat(ColdRead.fromMemory(() -> sumOf(snapshot, 50))).isEqualTo(50 * FILES);
    }
  }

  @Test
  void aFilterThatIsCachedAnswersWithoutTheDisk() {
    reopenWithCache();
    try (Snapshot snapshot = store.read(0)) {
      LongStream.range(KEYS, KEYS + 1000).forEach(key -> snapshot.row(ROWS, row(key)));
    }
    assertThat(disk.waits).isLessThan(30);
  }

  @Test
  void screeningKeepsEveryStoredKeyAndFewOthers() {
    long[] rows = LongStream.range(KEYS - 1000, KEYS + 9000).map(this::row).toArray();
    BitSet found = new BitSet();
    try (Snapshot snapshot = store.read(0)) {
      snapshot.screen(CELLS, rows, new long[rows.length], rows.length, found);
      assertThat(found.nextClearBit(0)).as("while the filters are cold").isGreaterThan(999);
    }
    reopenWithCache();
    try (Snapshot snapshot = store.read(0)) {
      found.clear();
      snapshot.screen(CELLS, rows, new long[rows.length], rows.length, found);
    }
    assertThat(found.nextClearBit(0)).isGreaterThan(999);
    assertThat(found.cardinality()).isLessThan(1100);
  }

  @Test
  void aHotTableNeedsNoDiskAndAnotherDoes() {
    reopenWithCache(CELLS);
    try (Snapshot snapshot = store.read(0)) {
      assertThat(ColdRead.fromMemory(() -> sumOf(snapshot, 1000))).isEqualTo(1000 * FILES);
      assertThatThrownBy(() -> ColdRead.fromMemory(() -> snapshot.row(ROWS, row(5))))
          .isInstanceOf(ColdRead.class);
    }
  }

  @Test
  void damageNeverEntersTheCache() {
    SimDisk files = world.disk(0);
    files.files().stream()
        .filter(file -> file.endsWith(".rows"))
        .forEach(file -> files.damage(file, 100, (int) files.size(file) / 2));
    reopenWithCache(CELLS);
    try (Snapshot snapshot = store.read(0)) {
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> sumOf(snapshot, 100)).isInstanceOf(DamagedData.class);
      }
    }
  }

  @Test
  void aScanKeepsTheDiskAhead() {
    disk.forget();
    try (Snapshot snapshot = store.read(0)) {
      snapshot.scan(CELLS, (_, _, _, _, _) -> {}, Pacer.NONE);
    }
    assertThat(disk.waits).isLessThan(40);
  }
}
