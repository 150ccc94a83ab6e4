package feedshift.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Random faults from a fixed set of seeds. {@code simulation/sweep SEED} shows what one does. */
class SeedsTest {
  static LongStream fixedSeeds() {
    return LongStream.range(0, 10);
  }

  @ParameterizedTest
  @MethodSource("fixedSeeds")
  @CsvFileSource(resources = "/failed-once.csv")
  void everyPromiseHolds(long seed) {
    assertThat(Trial.random(seed).cluster.diary.counts().get("checked: same in the end"))
        .isPositive();
  }

  @Test
  void oneSeedRepeatsOneRun() {
    Set<Long> traces = new HashSet<>();
    for (long seed = 0; seed < 3; seed++) {
      long trace = Trial.random(seed).world.traceHash();
      assertThat(Trial.random(seed).world.traceHash()).isEqualTo(trace);
      traces.add(trace);
    }
    assertThat(traces).hasSize(3);
  }
}
