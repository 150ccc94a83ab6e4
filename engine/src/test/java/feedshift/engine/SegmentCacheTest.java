package feedshift.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.runtime.ByteWriter;
import feedshift.runtime.DamagedData;
import feedshift.runtime.DiskFile;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SegmentCacheTest {
  private static final int CELLS = 2000;
  private static final Table.CellMerger NEWEST = (_, newer, out) -> out.putLong(newer.getLong());
  private static final Table HOT = new Table(0, "hot", false, NEWEST);
  private static final Table COLD = new Table(1, "cold", false, NEWEST);

  private final SimWorld world = new SimWorld(1);
  private final List<DamagedData> damage = new ArrayList<>();
  private final RowStore store =
      RowStore.open(
          world.host(0),
          world.disk(0),
          List.of(HOT, COLD),
          new RowStore.Options(0, Duration.ofHours(1), () -> Pacer.NONE, damage::add));

  SegmentCacheTest() {
    appendFile(0);
  }

  private void appendFile(long firstRow) {
    try (RunBuilder run = store.newRun(1, Pacer.NONE)) {
      for (Table table : List.of(HOT, COLD)) {
        CellSink cells = run.table(table);
        for (long row = firstRow; row < firstRow + CELLS; row++) {
          cells.add(row, 0, new ByteWriter().putLong(7 * row).array(), 0, Long.BYTES);
        }
      }
      store.append(run.finish(), new byte[0]);
    }
  }

  @Test
  void onlyWhatFitsIsReadFromMemory() {
    store.cache(new Store.Cache(List.of(HOT), List.of(COLD), store.bytes() * 6 / 10));
    world.runFor(Duration.ofSeconds(1));
    overwriteFile("0.rows");
    try (Snapshot snapshot = store.read(store.version())) {
      for (long row = 0; row < CELLS; row++) {
        assertThat(snapshot.get(HOT, row, 0).getLong()).isEqualTo(7 * row);
      }
      assertThatThrownBy(() -> snapshot.get(COLD, 1, 0)).isInstanceOf(DamagedData.class);
    }
  }

  @Test
  void everyTableOfANewerRunGoesBeforeTheOldestRun() {
    long oneRun = store.bytes();
    appendFile(CELLS);
    store.cache(new Store.Cache(List.of(), List.of(HOT, COLD), oneRun * 5 / 4));
    world.runFor(Duration.ofSeconds(1));
    overwriteFile("0.rows");
    overwriteFile("1.rows");
    try (Snapshot snapshot = store.read(store.version())) {
      assertThat(snapshot.get(COLD, CELLS + 1, 0).getLong()).isEqualTo(7L * (CELLS + 1));
      assertThatThrownBy(() -> snapshot.get(HOT, CELLS - 1, 0)).isInstanceOf(DamagedData.class);
    }
  }

  @Test
  void damageNeverEntersTheCache() {
    overwriteFile("0.rows");
    store.cache(new Store.Cache(List.of(), List.of(HOT), Long.MAX_VALUE));
    world.runFor(Duration.ofSeconds(1));
    assertThat(damage).hasSize(1);
    try (Snapshot snapshot = store.read(store.version())) {
      assertThatThrownBy(() -> snapshot.get(HOT, 1, 0)).isInstanceOf(DamagedData.class);
    }
  }

  @Test
  void whatIsNoLongerWantedIsDropped() {
    store.cache(new Store.Cache(List.of(HOT), List.of(), Long.MAX_VALUE));
    world.runFor(Duration.ofSeconds(1));
    store.cache(new Store.Cache(List.of(COLD), List.of(), Long.MAX_VALUE));
    world.runFor(Duration.ofSeconds(1));
    overwriteFile("0.rows");
    try (Snapshot snapshot = store.read(store.version())) {
      assertThat(snapshot.get(COLD, 1, 0).getLong()).isEqualTo(7);
      assertThatThrownBy(() -> snapshot.get(HOT, 1, 0)).isInstanceOf(DamagedData.class);
    }
  }

  private void overwriteFile(String name) {
    try (DiskFile file = world.disk(0).open(name)) {
      byte[] rubbish = new byte[(int) file.size()];
      new SplittableRandom(1).nextBytes(rubbish);
      file.write(0, rubbish, 0, rubbish.length);
    }
  }
}
