package feedshift.engine;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.Bytes;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FilterTest {
  @Test
  void staysSharpForTheRowsOfOneShard() {
    Table table = new Table(0, "feeds", true, (Table.CellMerger) (_, _, _) -> {});
    long[] rows =
        LongStream.iterate(0, row -> row + 1)
            .filter(row -> Bytes.mix(row) >>> 58 == 0)
            .limit(20_000)
            .toArray();
    try (RunBuilder builder = MemoryRun.builder()) {
      CellSink cells = builder.table(table);
      Arrays.stream(rows, 0, 10_000).forEach(row -> cells.add(row, 0, new byte[1], 0, 1));
      Run run = builder.finish();
      assertThat(
              Arrays.stream(rows, 10_000, 20_000)
                  .filter(row -> Counting.passesFilter(run, table, row, 0))
                  .count())
          .isLessThan(100);
    }
  }
}
