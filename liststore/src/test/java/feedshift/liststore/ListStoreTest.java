package feedshift.liststore;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.engine.CellSink;
import feedshift.engine.RunBuilder;
import feedshift.engine.Snapshot;
import feedshift.engine.Store;
import feedshift.liststore.Model.CellKey;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ListStoreTest {
  private static final byte[] MARK = {1};

  private record Pinned(Snapshot snapshot, Map<CellKey, String> expected) {}

  /** A small allowance makes folds stop part of the way through a run. */
  @Property(tries = 25)
  void everyReadableVersionEqualsTheSortedMap(@ForAll long seed) {
    Random random = new Random(seed);
    Model model = new Model(random);
    ListStore store = new ListStore(2, random.nextBoolean() ? 50 : 100_000, Long.MAX_VALUE);
    TreeMap<Long, Map<CellKey, String>> readable = new TreeMap<>();
    List<Pinned> pins = new ArrayList<>();
    int kept = random.nextInt(30);
    for (long version = 1; version <= 160; version++) {
      store.append(model.change(store), MARK);
      readable.put(version, model.cells());
      store.forgetBefore(version - random.nextInt(kept + 1) - kept);
      readable.headMap(version - kept).clear();
      long chosen = random.nextLong(readable.firstKey(), version + 1);
      Pinned pinned = new Pinned(store.pin(chosen), readable.get(chosen));
      pins.add(pinned);
      if (random.nextInt(25) > 0) {
        check(pins.removeLast(), random.nextInt(4) == 0);
      }
      if (!pins.isEmpty() && random.nextInt(30) == 0) {
        check(pins.removeFirst(), true);
      }
    }
    store.close();
    pins.forEach(pinned -> check(pinned, true));
    assertThat(store.read(160)).isNull();
  }

  @Test
  void aSnapshotStaysRightWhileItsRunsAreFoldedRowByRow() {
    Model model = new Model(new Random(1));
    ListStore store = new ListStore(2, 1, Long.MAX_VALUE);
    for (int round = 0; round < 3; round++) {
      for (int i = 0; i < 23; i++) {
        store.append(model.change(store), MARK);
      }
      store.forgetBefore(0); // spends the allowance that the appends earned
      Pinned pinned = new Pinned(store.pin(store.version()), model.cells());
      int steps = 0;
      for (; store.depth() > 0; steps++) {
        store.forgetBefore(store.version());
        compare(pinned, true);
      }
      assertThat(steps).isGreaterThan(20);
      pinned.snapshot().close();
    }
  }

  @Test
  void aLongPinMergesTheWindowAndItsReleaseDrainsIt() {
    Model model = new Model(new Random(2));
    ListStore store = new ListStore(new SimWorld(1).host(0));
    store.append(model.change(store), MARK);
    Pinned pinned = new Pinned(store.pin(1), model.cells());
    for (int i = 0; i < 1500; i++) {
      store.append(model.change(store), MARK);
      store.forgetBefore(store.version() - 20);
      assertThat(store.depth()).isLessThan(22);
    }
    assertThat(store.read(1)).isNull();
    assertThat(store.read(store.version() + 1)).isNull();
    check(pinned, true);
    for (int i = 0; i < 20; i++) {
      store.forgetBefore(Long.MAX_VALUE);
    }
    assertThat(store.depth()).isZero();
    assertThat(store.position()).isEqualTo(MARK);
    check(new Pinned(store.read(store.version()), model.cells()), true);
  }

  @Test
  void readersOnOtherThreadsSeeEachCellOnce() throws Exception {
    int rows = 300;
    ListStore store = new ListStore(2, 500, Long.MAX_VALUE);
    AtomicBoolean done = new AtomicBoolean();
    try (ExecutorService threads = Executors.newFixedThreadPool(2)) {
      var readers =
          List.of(
              threads.submit(() -> readUntil(done, store, rows, false)),
              threads.submit(() -> readUntil(done, store, rows, true)));
      try {
        for (int version = 1; version <= 2000; version++) {
          try (RunBuilder run = store.newRun(0, Pacer.NONE)) {
            CellSink counters = run.table(Model.COUNTERS);
            for (int row = 0; row < rows; row++) {
              counters.add(row, 5, new byte[] {1, 1}, 0, 2);
            }
            store.append(run.finish(), MARK);
          }
          store.forgetBefore(version - 2);
        }
      } finally {
        done.set(true);
      }
      for (var reader : readers) {
        assertThat(reader.get()).isPositive();
      }
    }
  }

  /** Each version adds one to every counter, so each must equal the version. */
  private static int readUntil(AtomicBoolean done, Store store, int rows, boolean scans) {
    int checked = 0;
    while (!done.get() || checked == 0) {
      long version = store.version();
      try (Snapshot snapshot = store.read(version)) {
        if (snapshot == null || version == 0) {
          continue;
        }
        LongArrayList counts = new LongArrayList();
        Consumer<ByteReader> add = cell -> counts.add(cell.getVarLong() * cell.getVarLong());
        if (scans) {
          snapshot.scan(
              Model.COUNTERS,
              (_, _, value, offset, length) -> add.accept(new ByteReader(value, offset, length)),
              Pacer.NONE);
        } else {
          IntStream.range(0, rows).forEach(row -> add.accept(snapshot.get(Model.COUNTERS, row, 5)));
        }
        assertThat(counts.toLongArray()).hasSize(rows).containsOnly(version);
        checked++;
      }
      LockSupport.parkNanos(scans ? 2_000_000 : 0);
    }
    return checked;
  }

  private static void check(Pinned pinned, boolean pointReads) {
    compare(pinned, pointReads);
    pinned.snapshot().close();
  }

  private static void compare(Pinned pinned, boolean pointReads) {
    Snapshot snapshot = pinned.snapshot();
    Map<CellKey, String> scanned = new LinkedHashMap<>();
    Model.USED.forEach(table -> snapshot.scan(table, Model.collect(table, scanned), Pacer.NONE));
    // Rows may come in any order, but a row's cells come together and in order.
    Map<List<Long>, List<Map.Entry<CellKey, String>>> byRow = new LinkedHashMap<>();
    for (var cell : scanned.entrySet()) {
      List<Long> row = List.of((long) cell.getKey().table(), cell.getKey().row());
      byRow.computeIfAbsent(row, _ -> new ArrayList<>()).add(cell);
    }
    assertThat(byRow.values().stream().flatMap(List::stream).toList())
        .isEqualTo(List.copyOf(scanned.entrySet()));
    assertThat(
            byRow.values().stream()
                .sorted(Comparator.comparing(cells -> cells.getFirst().getKey()))
                .flatMap(List::stream)
                .toList())
        .isEqualTo(List.copyOf(pinned.expected().entrySet()));
    if (!pointReads) {
      return;
    }
    Map<CellKey, String> read = new TreeMap<>();
    for (long row : Model.ROWS) {
      snapshot.scanRow(Model.FEEDS, row, Model.collect(Model.FEEDS, read));
      snapshot.scanRow(Model.FOLLOWS, row, Model.collect(Model.FOLLOWS, read));
      for (int i = -1; i <= 400; i++) {
        long column = i < 0 ? Long.MAX_VALUE : i;
        ByteReader cell = snapshot.get(Model.COUNTERS, row, column);
        if (cell != null) {
          Model.collect(Model.COUNTERS, read)
              .add(row, column, cell.array(), cell.position(), cell.remaining());
        }
      }
    }
    assertThat(read).isEqualTo(pinned.expected());
  }
}
