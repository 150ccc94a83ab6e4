package feedshift.views.counters;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TallyTest {
  @Test
  void sumsAsAMapDoesAtEverySize() {
    SplittableRandom random = new SplittableRandom(1);
    for (int keys = 1; keys < 100_000; keys *= 3) {
      Tally tally = new Tally();
      Map<List<Long>, Long> expected = new HashMap<>();
      for (int i = 0; i < 4 * keys; i++) {
        long key = random.nextLong(keys);
        long post = random.nextLong(2);
        long times = 1 + random.nextLong(3);
        tally.raise(key, post, times);
        expected.merge(List.of(key, post), times, Long::sum);
      }
      Map<List<Long>, Long> sums = new HashMap<>();
      tally.forEach((key, post, count) -> assertThat(sums.put(List.of(key, post), count)).isNull());
      assertThat(sums).isEqualTo(expected);
    }
  }
}
