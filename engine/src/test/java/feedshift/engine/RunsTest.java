package feedshift.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.runtime.Pacer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunsTest {
  /** A run that is not the engine's own, and may claim any size. */
  private record Foreign(Run inner, long bytes) implements Run {
    @Override
    public Cells cells(Table table) {
      return inner.cells(table);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 30, 300, 3000, 60_000})
  void cursorsSeekInBothDirections(int size) {
    SplittableRandom random = new SplittableRandom(size);
    Model model = Model.random(random, size).plus(Model.random(random, size));
    Run run = model.build(MemoryRun.builder());
    for (Table table : List.of(Model.JOINED, Model.WIDE)) {
      NavigableMap<Model.Key, String> expected = model.cells(table);
      assertThat(expected.keySet())
          .allMatch(key -> Counting.passesFilter(run, table, key.row(), key.column()));
      Cells cells = run.cells(table);
      for (int i = 0; i < 3000; i++) {
        Model.Key wanted =
            new Model.Key(Model.randomKey(random, size), Model.randomKey(random, size));
        Model.Key key = expected.ceilingKey(wanted);
        assertThat(cells.seek(wanted.row(), wanted.column())).isEqualTo(key != null);
        for (int steps = random.nextInt(4); key != null && steps > 0; steps--) {
          assertThat(new Model.Key(cells.row(), cells.column())).isEqualTo(key);
          assertThat(Model.text(cells.value())).isEqualTo(expected.get(key));
          key = expected.higherKey(key);
          assertThat(cells.next()).isEqualTo(key != null);
        }
      }
    }
  }

  @Test
  void mergingAnyNeighboursKeepsTheSum() {
    for (int seed = 0; seed < 30; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Model sum = new Model();
      List<Run> runs = new ArrayList<>();
      for (int i = 0; i < 8; i++) {
        Model change = Model.random(random, 40);
        Run run = change.build(MemoryRun.builder());
        runs.add(run);
        sum = sum.plus(change);
      }
      while (runs.size() > 1) {
        int from = random.nextInt(runs.size() - 1);
        List<Run> inputs = runs.subList(from, random.nextInt(from + 2, runs.size() + 1));
        RunBuilder merged = MemoryRun.builder();
        Runs.merge(Model.TABLES, inputs, from == 0, merged, Pacer.NONE);
        inputs.clear();
        inputs.add(merged.finish());
        sum.check(new RunsSnapshot(List.copyOf(runs)), random);
      }
    }
  }

  @Test
  void filtersPassFewAbsentKeys() {
    RunBuilder builder = MemoryRun.builder();
    CellSink sink = builder.table(Model.JOINED);
    for (int i = 0; i < 200_000; i++) {
      sink.add(i / 10, 2L * i, new byte[0], 0, 0);
    }
    Run run = builder.finish();
    long passed =
        IntStream.range(0, 200_000)
            .filter(i -> Counting.passesFilter(run, Model.JOINED, i / 10, 2L * i + 1))
            .count();
    assertThat(passed).isLessThan(600);
  }

  @Test
  void aBuilderRefusesKeysAndTablesOutOfOrder() {
    RunBuilder builder = MemoryRun.builder();
    CellSink sink = builder.table(Model.WIDE);
    sink.add(5, 5, new byte[0], 0, 0);
    for (long[] key : new long[][] {{5, 5}, {5, 4}, {4, 9}, {6, -1}}) {
      assertThatThrownBy(() -> sink.add(key[0], key[1], new byte[0], 0, 0))
          .isInstanceOf(IllegalArgumentException.class);
    }
    assertThatThrownBy(() -> builder.table(Model.JOINED)).isInstanceOf(IllegalStateException.class);
  }

  @Test
  void theChosenMergesRewriteEachByteFewTimes() {
    List<Run> runs = new ArrayList<>();
    long rewritten = 0;
    for (int i = 0; i < 500; i++) {
      runs.add(new Foreign(MemoryRun.EMPTY, 1000));
      Runs.Span span = Runs.chooseMerge(runs, Runs.MEMORY_RUNS);
      if (span != null) {
        List<Run> inputs = runs.subList(span.from(), span.to());
        long bytes = inputs.stream().mapToLong(Run::bytes).sum();
        inputs.clear();
        inputs.add(new Foreign(MemoryRun.EMPTY, bytes));
        rewritten += bytes;
      }
      assertThat(runs).hasSizeLessThanOrEqualTo(Runs.MEMORY_RUNS);
    }
    assertThat(rewritten).isLessThan(10 * 500 * 1000);
  }
}
