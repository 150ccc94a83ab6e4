package feedshift.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Overlapping procedures from fixed seeds. {@code simulation/sweep SEED} shows what one does. */
class OverlapsTest {
  static LongStream seeds() {
    return LongStream.of(5, 6, 14, 19, 39, 55, 73, 91).map(offset -> Overlap.FIRST_SEED + offset);
  }

  /** Each run takes up to a minute, so they run side by side. */
  @Test
  void everyPromiseHolds() {
    assertThat(
            seeds()
                .parallel()
                .mapToObj(seed ->
                    Trial.random(seed).cluster.diary.counts().get("checked: same in the end")))
        .allMatch(answers -> answers > 0);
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
