package feedshift.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
  sealed interface Shape {}

  record Dot() implements Shape {}

  record Line(int length) implements Shape {
    Line {
      if (length == 13) {
        throw new IllegalArgumentException("unlucky");
      }
    }
  }

  record All(
      boolean flag,
      int small,
      long large,
      double real,
      String text,
      Refused.Reason reason,
      byte[] bytes,
      int[] ints,
      long[] longs,
      List<List<Shape>> shapes,
      @Nullable String absent,
      byte @Nullable [] absentBytes,
      @Nullable Line present) {}

  private static final Codec<All> CODEC = Codec.of(All.class);
  private static final All SAMPLE =
      new All(
          true,
          Integer.MIN_VALUE,
          -1,
          0.5,
          "café ☕",
          Refused.Reason.FAILED,
          new byte[] {1, -2},
          new int[] {-3, Integer.MAX_VALUE},
          new long[] {Long.MIN_VALUE, 4},
          List.of(List.of(new Dot(), new Line(12)), List.of()),
          null,
          null,
          new Line(-5));

  @Test
  void everyKindOfComponentComesBack() {
    assertThat(CODEC.decode(CODEC.encode(SAMPLE))).usingRecursiveComparison().isEqualTo(SAMPLE);
  }

  @Test
  void everyTruncationIsDamage() {
    byte[] bytes = CODEC.encode(SAMPLE);
    for (int length = 0; length < bytes.length; length++) {
      byte[] cut = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> CODEC.decode(cut)).isInstanceOf(DamagedData.class);
    }
  }

  @Test
  void mangledBytesDecodeOrAreDamageAndNeverAllocateMuch() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Random random = new Random(1);
    byte[] original = CODEC.encode(SAMPLE);
    int damaged = 0;
    for (int round = 0; round < 50_000; round++) {
      byte[] bytes = original.clone();
      int start = random.nextInt(bytes.length);
      for (int at = start; at < Math.min(bytes.length, start + 1 + round % 6); at++) {
        bytes[at] = (byte) random.nextInt();
      }
      long before = threads.getCurrentThreadAllocatedBytes();
      try {
        CODEC.decode(bytes);
      } catch (DamagedData _) {
        damaged++;
      }
      assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(4 << 20);
    }
    assertThat(damaged).isBetween(1, 49_999);
  }
}
