package feedshift.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.runtime.ByteWriter;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Pacer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A store that collects its small runs in a memtable reads as one that stacks them. */
class MemtableTest {
  static IntStream seeds() {
    return IntStream.range(0, 12);
  }

  private record Pin(Snapshot snapshot, Model model) {}

  @ParameterizedTest
  @MethodSource("seeds")
  void everyVersionReadsAsItsModelAmongFlushesAndLargerRuns(int seed) {
    Rig rig = Rig.withMemtable(seed, 4000L << (seed % 6));
    List<Pin> pins = new ArrayList<>();
    for (int step = 0; step < 200; step++) {
      switch (rig.random.nextInt(60)) {
        case 0 -> rig.append(12, true);
        case 1 -> rig.append(150, false);
        case 2 -> rig.appendTogether(4);
        default -> rig.append(6, false);
      }
      if (rig.random.nextInt(20) == 0) {
        rig.endStarvation();
        rig.starved = rig.random.nextBoolean();
      }
      rig.world.runFor(Duration.ofNanos(1L << rig.random.nextInt(10, 27)));
      long version = rig.random.nextLong(Math.max(0, step - 30), step + 2);
      switch (rig.random.nextInt(25)) {
        case 0 -> pins.add(new Pin(rig.store.pin(version), rig.modelOf(version)));
        case 1, 2, 3 -> rig.check(version);
        default -> rig.store.forgetBefore(step - 30);
      }
    }
    rig.endStarvation();
    rig.settle();
    for (Pin pin : pins) {
      pin.model().check(pin.snapshot(), rig.random);
      pin.snapshot().close();
    }
    rig.losePowerAndOpen();
    assertThat(rig.appended()).isEqualTo(200);
    rig.check(0);
    assertThat(rig.damage).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void powerLossLeavesAPrefixWithItsPosition(int seed) {
    Rig rig = Rig.withMemtable(seed, 6000);
    for (int life = 0; life < 5; life++) {
      for (int step = rig.random.nextInt(40, 80); step > 0; step--) {
        rig.append(4, false);
        rig.world.runFor(Duration.ofNanos(1L << rig.random.nextInt(10, 29)));
      }
      rig.losePowerAndOpen();
      rig.check(0);
    }
    assertThat(rig.appended()).isPositive();
  }

  @Test
  void aRowThatEveryStepChangesHasFewParts() {
    Rig rig = Rig.withMemtable(1, 1 << 20);
    for (int step = 0; step < 300; step++) {
      Model change = new Model();
      change.cells(Model.CHUNKED).put(new Model.Key(7, 0), "step " + step);
      change.cells(Model.WIDE).put(new Model.Key(7, step % 11), "step " + step);
      rig.append(change, false);
    }
    assertThat(rig.rowFiles()).isEmpty();
    try (Snapshot newest = rig.store.read(300)) {
      assertThat(newest.row(Model.CHUNKED, 7)).hasSize(300 / 16 + 300 % 16);
    }
    IntStream.of(15, 16, 17, 160, 300).forEach(rig::check);
  }

  @Test
  void aRowsStampChangesOnlyWithTheRow() {
    Rig rig = Rig.withMemtable(1, 1 << 20);
    for (long row : new long[] {7, 8, 7}) {
      Model change = new Model();
      change.cells(Model.CHUNKED).put(new Model.Key(row, 0), "x");
      rig.append(change, false);
    }
    assertThat(stampAt(rig, 1)).isEqualTo(stampAt(rig, 2)).isNotEqualTo(stampAt(rig, 3));
  }

  private static Object stampAt(Rig rig, long version) {
    try (Snapshot snapshot = rig.store.read(version)) {
      return snapshot.stamp(Model.CHUNKED, 7);
    }
  }

  @Test
  void valuesLongerThanAPageAreKeptWhole() {
    Rig rig = Rig.withMemtable(1, 8 << 20);
    for (int length : new int[] {10, 131_040, 131_048, 131_072, 3, 300_000, 10}) {
      Model change = new Model();
      change.cells(Model.JOINED).put(new Model.Key(length, 1), "x".repeat(length));
      rig.append(change, false);
    }
    IntStream.rangeClosed(1, 7).forEach(rig::check);
  }

  @Test
  void memoryStaysBoundedWhileTheBackgroundIsStarved() {
    Rig rig = Rig.withMemtable(3, 20_000);
    rig.starved = true;
    for (int step = 0; step < 1000; step++) {
      rig.append(5, false);
      rig.store.forgetBefore(rig.store.version());
      rig.world.runFor(Duration.ofMillis(1));
      assertThat(rig.store.bytes() - rig.disk.usedBytes()).isLessThan(5 * 20_000);
    }
  }

  @Test
  void aFlushForMemoryIsNotFollowedByATinyOneForTime() {
    Rig rig = Rig.withMemtable(1, 10_000);
    Map<String, Integer> flushedAt = new LinkedHashMap<>();
    // The memtable fills in about 0.6 of the longest period, and the shortest is half.
    for (int step = 0; flushedAt.size() < 7; step++) {
      Model change = new Model();
      change.cells(Model.JOINED).put(new Model.Key(step, 0), "x".repeat(400));
      rig.append(change, false);
      rig.world.runFor(Rig.FLUSH_EVERY.dividedBy(100));
      for (String file : rig.rowFiles()) {
        flushedAt.putIfAbsent(file, step);
      }
    }
    List<Integer> steps = List.copyOf(flushedAt.values());
    for (int i = 1; i < steps.size(); i++) {
      assertThat(steps.get(i) - steps.get(i - 1)).isGreaterThan(45);
    }
  }

  @Test
  void aRunThatFailsHalfwayLeavesNoTrace() {
    Rig rig = Rig.withMemtable(1, 1 << 20);
    Table picky =
        new Table(
            0,
            "picky",
            false,
            (Table.CellMerger)
                (_, _, _) -> {
                  throw new DamagedData("a key came twice");
                });
    Store store =
        RowStore.open(rig.world.host(0), rig.disk.folder("p"), List.of(picky), rig.options());
    add(store, picky, 5);
    assertThatThrownBy(() -> add(store, picky, 4, 5)).isInstanceOf(DamagedData.class);
    add(store, picky, 6);

    assertThat(rig.damage).hasSize(1);
    try (Snapshot snapshot = store.read(2)) {
      assertThat(snapshot.get(picky, 4, 0)).isNull();
      assertThat(snapshot.get(picky, 5, 0)).isNotNull();
      assertThat(snapshot.get(picky, 6, 0)).isNotNull();
    }
  }

  private static void add(Store store, Table table, long... rows) {
    try (RunBuilder run = store.newRun(0, Pacer.NONE)) {
      CellSink out = run.table(table);
      for (long row : rows) {
        out.add(row, 0, new byte[1], 0, 1);
      }
      store.append(run.finish(), new ByteWriter().putLong(rows[0]).toArray());
    }
  }
}
