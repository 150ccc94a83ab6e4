package feedshift.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ByteWriterTest {
  @Test
  void bothWaysToWriteAVarintGiveTheSameBytes() {
    SplittableRandom random = new SplittableRandom(1);
    for (int bit = 0; bit < Long.SIZE; bit++) {
      for (long value : new long[] {1L << bit, (1L << bit) - 1, random.nextLong() >>> bit}) {
        assertThat(new ByteWriter().putLongVarLong(value).toArray())
            .isEqualTo(new ByteWriter().putVarLong(value).toArray());
      }
    }
  }
}
