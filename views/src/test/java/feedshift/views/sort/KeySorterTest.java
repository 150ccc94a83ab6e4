package feedshift.views.sort;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.Pacer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class KeySorterTest {
  @Test
  void sortsSpreadClusteredAndEqualKeysAndLeavesTheRest() {
    SplittableRandom random = new SplittableRandom(1);
    KeySorter sorter = new KeySorter();
    for (int round = 0; round < 2000; round++) {
      int size = random.nextInt(1 << random.nextInt(round % 50 == 0 ? 21 : 17));
      int shift = 1 + random.nextInt(63);
      long[] keys = new long[size + 3];
      int outliers = 1 + random.nextInt(2 * keys.length);
      Arrays.setAll(keys, _ -> random.nextLong() >>> (random.nextInt(outliers) == 0 ? 1 : shift));
      long[] expected = keys.clone();
      Arrays.sort(expected, 0, size);
      sorter.sort(keys, size, Pacer.NONE);
      assertThat(keys).isEqualTo(expected);
    }
  }
}
