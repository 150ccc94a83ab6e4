package feedshift.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.HexFormat;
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

  record OldItem(int length) {}

  record OldMessage(List<OldItem> items, String name) {}

  record NewItem(int length, long[] added, @Nullable Line line) {}

  record NewMessage(List<NewItem> items, String name, double real, OldMessage nested) {}

  @Test
  void aMessageComesBack() {
    Codec<All> codec = Codec.ofMessage(All.class);
    byte[] bytes = codec.encode(SAMPLE);
    assertThat(codec.decode(bytes)).usingRecursiveComparison().isEqualTo(SAMPLE);
    for (int length = 0; length < bytes.length; length++) {
      byte[] cut = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> codec.decode(cut)).isInstanceOf(DamagedData.class);
    }
  }

  @Test
  void addedFieldsAreSkippedByOldReadersAndEmptyFromOldWriters() {
    Codec<OldMessage> older = Codec.ofMessage(OldMessage.class);
    Codec<NewMessage> newer = Codec.ofMessage(NewMessage.class);
    OldMessage old = new OldMessage(List.of(new OldItem(1), new OldItem(2)), "name");
    List<NewItem> items =
        List.of(new NewItem(1, new long[] {7, 8}, new Line(3)), new NewItem(2, new long[1], null));

    assertThat(older.decode(newer.encode(new NewMessage(items, "name", 0.5, old)))).isEqualTo(old);
    assertThat(newer.decode(older.encode(old)))
        .usingRecursiveComparison()
        .isEqualTo(
            new NewMessage(
                List.of(new NewItem(1, new long[0], null), new NewItem(2, new long[0], null)),
                "name",
                0,
                new OldMessage(List.of(), "")));
  }

  sealed interface MoreShapes {
    record Arc() implements MoreShapes {}

    record Dot() implements MoreShapes {}

    record Line(int length) implements MoreShapes {}
  }

  @Test
  void anAddedKindLeavesTheOthersAsTheyWere() {
    Codec<Shape> older = Codec.ofMessage(Shape.class);
    Codec<MoreShapes> newer = Codec.ofMessage(MoreShapes.class);
    assertThat(older.decode(newer.encode(new MoreShapes.Line(4)))).isEqualTo(new Line(4));
    assertThatThrownBy(() -> older.decode(newer.encode(new MoreShapes.Arc())))
        .isInstanceOf(DamagedData.class);
  }

  @Test
  void storedBytesAreAsTheFirstReleaseWroteThem() {
    assertThat(HexFormat.of().formatHex(CODEC.encode(SAMPLE)))
        .isEqualTo(
            "01ffffffff0fffffffffffffffffff01000000000000e03f09636166c3a920e29895080201fe0205feffffff0f"
                + "0280808080808080808001040202000118000000"
                + "0109");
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
