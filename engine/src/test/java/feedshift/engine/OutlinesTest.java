package feedshift.engine;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Outlines are the same from a cache of any size, from files, and from memory. */
class OutlinesTest {
  private static final Table ROWS = new Table(0, "rows", true, Counting.SUM);
  private static final int LONG_ROW = 500;

  private record Entry(long column, int gist) {}

  private final SimWorld world = new SimWorld(1);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<Long, List<Entry>> model = new HashMap<>();

  private static int gistOf(ByteReader value) {
    return (int) value.getLong();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20_000, 60_000, 100_000, 10_000_000})
  void eachRunsEntriesComeInTheOrderOfTheirColumns(int cacheBytes) {
    Store store =
        RowStore.open(
            Counting.withCache(world.host(0), cacheBytes),
            world.disk(0).folder("s"),
            List.of(ROWS),
            new RowStore.Options(1 << 20, Duration.ofHours(1), () -> Pacer.NONE, _ -> {})
                .withMemtable());
    store.cache(List.of(HotTable.outlined(ROWS, 1, OutlinesTest::gistOf)));
    for (int run = 0; run < 7; run++) {
      append(store, run < 3, run == 0 ? OutlineCells.MOST_ENTRIES + 9 : 0);
    }
    world.runFor(Duration.ofMillis(100));

    try (Snapshot snapshot = store.read(7)) {
      assertThat(snapshot.cachesOutlines(ROWS)).isEqualTo(cacheBytes == 10_000_000);
      Outlines outlines = snapshot.outlines(ROWS, OutlinesTest::gistOf);
      for (long first = 0; first <= LONG_ROW; first += Touches.BATCH) {
        long[] rows = LongStream.range(first, first + Touches.BATCH).toArray();
        outlines.find(rows, rows.length);
        for (int i = 0; i < rows.length; i++) {
          assertThat(outlines.read(i)).isEqualTo(rows[i] != LONG_ROW);
          if (rows[i] != LONG_ROW) {
            assertThat(entriesOf(outlines)).isEqualTo(expected(rows[i]));
          }
        }
      }
    }
  }

  private void append(Store store, boolean toFile, int longRowCells) {
    try (RunBuilder run = store.newRun(toFile ? Long.MAX_VALUE : 0, Pacer.NONE)) {
      CellSink out = run.table(ROWS);
      for (long row = random.nextInt(3); row < LONG_ROW; row += random.nextInt(1, 4)) {
        for (int column = random.nextInt(8); column < 20; column += random.nextInt(1, 16)) {
          add(out, row, column);
        }
      }
      for (int column = 0; column < longRowCells; column++) {
        add(out, LONG_ROW, column);
      }
      store.append(run.finish(), new byte[1]);
    }
  }

  private void add(CellSink out, long row, long column) {
    int gist = random.nextInt();
    out.add(row, column, new ByteWriter().putLong(gist).array(), 0, Long.BYTES);
    model.computeIfAbsent(row, _ -> new ArrayList<>()).add(new Entry(column, gist));
  }

  private List<Entry> expected(long row) {
    return model.getOrDefault(row, List.of()).stream()
        .sorted(Comparator.comparingLong(Entry::column))
        .toList();
  }

  private static List<Entry> entriesOf(Outlines outlines) {
    List<Entry> entries = new ArrayList<>();
    for (int i = 0; i < outlines.size(); i++) {
      entries.add(new Entry(outlines.column(i), outlines.gist(i)));
    }
    return entries;
  }
}
