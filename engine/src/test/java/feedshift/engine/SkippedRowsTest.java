package feedshift.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SkippedRowsTest {
  private static final Table ROWS = new Table(0, "rows", true, (Table.CellMerger) (_, _, _) -> {});

  @ParameterizedTest
  @ValueSource(ints = {3, 300})
  void aRowIsFoundAfterASeekHasPassedOverIt(int valueBytes) {
    try (RunBuilder run = MemoryRun.builder()) {
      CellSink out = run.table(ROWS);
      out.add(5, 7, new byte[valueBytes], 0, valueBytes);
      out.add(5, 9, new byte[valueBytes], 0, valueBytes);
      Cells cells = run.finish().cells(ROWS);

      assertThat(cells.seek(6, 0)).isFalse();
      assertThat(cells.seek(5, 8)).isTrue();
      assertThat(cells.column()).isEqualTo(9);
    }
  }
}
