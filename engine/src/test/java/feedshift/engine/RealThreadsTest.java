package feedshift.engine;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.Pacer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The simulation has one thread, so it cannot race reads against merges and a shrinking cache. */
class RealThreadsTest {
  private static final int APPENDS = 3000;
  private static final Table COUNTS =
      new Table(
          0,
          "counts",
          false,
          (Table.CellMerger)
              (older, newer, out) -> out.putVarLong(older.getVarLong() + newer.getVarLong()));

  @ParameterizedTest
  @CsvSource({"4000, false", "8000, true"})
  void readersSeeWholeVersionsWhileFilesComeAndGo(
      long memoryBytes, boolean hasMemtable, @TempDir Path folder) {
    try (ThreadedStore threaded =
        new ThreadedStore(folder, List.of(COUNTS), memoryBytes, hasMemtable)) {
      Store store = threaded.store;
      store.cache(List.of(new HotTable(COUNTS, 1)));
      AtomicBoolean done = new AtomicBoolean();
      List<CompletableFuture<Void>> readers = new ArrayList<>();
      for (int i = 0; i < 2; i++) {
        readers.add(
            CompletableFuture.runAsync(
                () -> readUntil(done, store), task -> new Thread(task).start()));
      }
      try {
        for (int i = 0; i < APPENDS; i++) {
          RunBuilder run = store.newRun(i % 100 == 0 ? Long.MAX_VALUE : 0, Pacer.NONE);
          CellSink out = run.table(COUNTS);
          for (int row = 0; row < 50; row++) {
            out.add(row, row == 0 ? 0 : i, new byte[] {1}, 0, 1);
          }
          threaded.append(run.finish(), 2);
        }
      } finally {
        done.set(true);
      }
      readers.forEach(CompletableFuture::join);
      threaded.settle();
      try (Snapshot snapshot = store.read(APPENDS)) {
        assertThat(snapshot.get(COUNTS, 0, 0).getVarLong()).isEqualTo(APPENDS);
      }
      assertThat(folder.toFile().list((_, name) -> name.endsWith(".rows"))).hasSizeBetween(1, 7);
    }
  }

  private static void readUntil(AtomicBoolean done, Store store) {
    while (!done.get()) {
      long version = store.version() - 1;
      try (Snapshot snapshot = store.read(version)) {
        if (snapshot != null && version > 0) {
          assertThat(snapshot.get(COUNTS, 0, 0).getVarLong()).isEqualTo(version);
          assertThat(snapshot.get(COUNTS, 7, version - 1)).isNotNull();
          assertThat(snapshot.get(COUNTS, 7, version)).isNull();
        }
      }
    }
  }
}
