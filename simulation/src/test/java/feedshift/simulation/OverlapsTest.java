package feedshift.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Overlapping procedures from fixed seeds. {@code simulation/sweep SEED} shows what one does. */
class OverlapsTest {
  static LongStream seeds() {
    return LongStream.of(5, 31, 55, 132, 168).map(offset -> Overlap.FIRST_SEED + offset);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyPromiseHolds(long seed) {
    assertThat(Trial.random(seed).cluster.diary.counts().get("checked: same in the end"))
        .isPositive();
  }

  @Test
  void theSeedsDrawEveryPairOfProcedures() {
    List<Set<Procedure>> drawn = seeds().mapToObj(Overlap::proceduresOf).toList();
    for (Procedure one : Procedure.values()) {
      for (Procedure other : Procedure.values()) {
        assertThat(drawn)
            .as("%s with %s", one, other)
            .anyMatch(set -> set.contains(one) && set.contains(other));
      }
    }
  }

  @Test
  void oneSeedRepeatsOneRunThoughItsScriptsHaveThreads() {
    long seed = Overlap.FIRST_SEED + 4;
    assertThat(Trial.random(seed).world.traceHash())
        .isEqualTo(Trial.random(seed).world.traceHash());
  }
}
