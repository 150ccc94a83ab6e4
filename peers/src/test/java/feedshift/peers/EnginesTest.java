package feedshift.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The comparison's own checks, on a tiny data set and with no server. */
class EnginesTest {
  private final Dataset data = new Dataset(7, 0.0001);
  private final Readers readers = new Readers(data);
  private final int half = data.posts.length / 2;

  @TempDir Path folder;

  @Test
  void rowEngineGivesTheModelsPages() {
    try (Engine engine = new RowEngine(data, folder)) {
      loadAndRead(engine, data.posts.length);
    }
    assertThat(readers.checked()).isEqualTo(data.history.actives());
    assertThat(readers.wrong()).isZero();
  }

  @Test
  void rocksDbGivesTheModelsPages() {
    try (Engine engine = new RocksEngine(data, folder, RocksTuning.PLAIN)) {
      loadAndRead(engine, data.posts.length);
    }
    assertThat(readers.checked()).isEqualTo(data.history.actives());
    assertThat(readers.wrong()).isZero();
  }

  @Test
  void oneLostPostIsNoticed() {
    try (Engine engine = new RowEngine(data, folder)) {
      loadAndRead(engine, data.posts.length - 1);
    }
    assertThat(readers.wrong()).isPositive();
  }

  @Test
  void batchesHoldEveryEntry() {
    assertThat(Batch.entries(Batch.split(data, 0, half, 40)))
        .isPositive()
        .isEqualTo(data.entries(0, half));
  }

  private void loadAndRead(Engine engine, int posts) {
    engine.bulkLoad(Batch.split(data, 0, half, half).getFirst()).run();
    Batch.split(data, half, posts, 40).forEach(batch -> engine.write(batch).run());
    readers.readAllOnce(engine);
  }
}
