package feedshift.views.feeds;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.core.feed.FeedKey;
import feedshift.engine.CellSink;
import feedshift.engine.Packing;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.DamagedData;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** A digest takes a row's runs a stretch at a time, and must see what a reader sees. */
class RowSumTest {
  /** One run's cells of the row. */
  private static final class Cells implements CellSink, Table.RowPart {
    private final Packing.Level level;
    private final List<byte[]> cells = new ArrayList<>();
    private int at;

    Cells(Packing.Level level, Markers markers, SortedMap<FeedKey, Boolean> entries) {
      this.level = level;
      RowWriter writer = new RowWriter().start(1, markers, this);
      entries.forEach(
          (key, isRemoval) -> writer.add(key.time(), key.id(), key.author(), 5, isRemoval));
      writer.finish();
    }

    @Override
    public void add(long row, long column, byte[] value, int offset, int length) {
      cells.add(Arrays.copyOfRange(value, offset, offset + length + 2 * Long.BYTES));
    }

    @Override
    public Packing.Level packingOfValues() {
      return level;
    }

    @Override
    public ByteReader value() {
      return new ByteReader(cells.get(at), 0, cells.get(at).length - 2 * Long.BYTES);
    }

    @Override
    public boolean next() {
      return ++at < cells.size();
    }
  }

  @Property(tries = 150)
  void theHashIsThatOfTheEntriesThatAReaderGets(@ForAll long seed, @ForAll Packing.Level level) {
    SplittableRandom random = new SplittableRandom(seed);
    RowSum hashed = new RowSum();
    for (int row = 0; row < 5; row++) {
      List<Cells> runs = randomRuns(random, level);
      RowHash expected = new RowHash();
      expected.startRow();
      RowSum read = new RowSum();
      for (read.start(runs); read.next(); ) {
        expected.add(read.entry());
      }
      runs.forEach(run -> run.at = 0);

      RowHash hash = hashOf(runs, hashed);

      assertThat(hash.takeEntries()).isEqualTo(expected.takeEntries());
      assertThat(hash.takeHash()).isEqualTo(expected.takeHash());
    }
  }

  @Example
  void anEntryThatTwoRunsHaveIsFoundInTheMidstOfAStretch() {
    TreeMap<FeedKey, Boolean> old = new TreeMap<>();
    for (int time = 1; time <= 200; time++) {
      old.put(new FeedKey(time, time, 7), false);
    }
    TreeMap<FeedKey, Boolean> again = new TreeMap<>();
    again.put(new FeedKey(100, 100, 7), false);
    List<Cells> runs =
        List.of(
            new Cells(Packing.Level.LEAN, new Markers(), old),
            new Cells(Packing.Level.LEAN, new Markers(), again));

    assertThatThrownBy(() -> hashOf(runs, new RowSum())).isInstanceOf(DamagedData.class);
  }

  private static RowHash hashOf(List<Cells> runs, RowSum sum) {
    RowHash hash = new RowHash();
    hash.startRow();
    sum.start(runs);
    sum.hashInto(hash);
    return hash;
  }

  /** Some runs have markers or removals, and some rows have many entries of one time. */
  private static List<Cells> randomRuns(SplittableRandom random, Packing.Level level) {
    long span = 1L << random.nextInt(10, 32);
    List<FeedKey> shown = new ArrayList<>();
    List<Cells> runs = new ArrayList<>();
    for (int left = random.nextInt(1, 5); left > 0; left--) {
      TreeMap<FeedKey, Boolean> entries = new TreeMap<>();
      for (int gone = random.nextInt(-2, 4); gone > 0 && !shown.isEmpty(); gone--) {
        entries.put(shown.remove(random.nextInt(shown.size())), true);
      }
      for (int more = 1 + random.nextInt(1 << random.nextInt(11)); more > 0; more--) {
        shown.add(
            new FeedKey(1 + random.nextLong(span), random.nextLong() >>> 1, random.nextInt(9)));
        entries.put(shown.getLast(), false);
      }
      Markers markers = new Markers();
      if (random.nextInt(3) == 0) {
        markers.add(
            random.nextInt(9), Math.max(0, random.nextLong(-span, span)), random.nextBoolean());
      }
      runs.add(new Cells(level, markers, entries));
    }
    return runs;
  }
}
