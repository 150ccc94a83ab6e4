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

  @Test
  void aVarintOfAnyLengthIsReadWithoutALoopWhateverFollowsIt() {
    SplittableRandom random = new SplittableRandom(1);
    for (int bit = 0; bit < Long.SIZE; bit++) {
      for (long value : new long[] {1L << bit, (1L << bit) - 1, random.nextLong() >>> bit}) {
        byte[] bytes = new ByteWriter().putVarLong(value).putLong(random.nextLong()).toArray();
        for (int after = 0; after <= Long.BYTES; after++) {
          ByteReader in = new ByteReader(bytes, 0, bytes.length - Long.BYTES + after);
          assertThat(in.getLongVarLong()).isEqualTo(value);
          assertThat(in.remaining()).isEqualTo(after);
        }
      }
    }
  }
}
