package feedshift.store.pace;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WavesTest {
  @ParameterizedTest
  @CsvSource({"1, 3, 1", "6, 3, 6", "7, 3, 4", "16, 2, 4", "3, 1, 2"})
  void noLastWaveIsLeftWithFewShards(int shards, int cores, int atOnce) {
    assertThat(Waves.onIdleMachine(shards, cores)).isEqualTo(atOnce);
  }
}
