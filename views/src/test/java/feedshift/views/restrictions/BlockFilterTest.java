package feedshift.views.restrictions;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.views.changes.BlockMarks;
import feedshift.views.sort.RecordSorter;
import feedshift.views.sort.Workspace;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BlockFilterTest {
  @Test
  void twoCellsMergeIntoTheCellOfAllTheirMarks() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 500; round++) {
      int bound = 1 << random.nextInt(1, BlockMarks.BITS / 2 + 1);
      int[] one = random.ints(random.nextInt(1, 40), 0, bound).toArray();
      int[] other = random.ints(random.nextInt(1, 40), 0, bound).toArray();
      ByteWriter merged = new ByteWriter();

      BlockFilter.merge(new ByteReader(cellOf(one)), new ByteReader(cellOf(other)), merged);

      int[] all = IntStream.concat(Arrays.stream(one), Arrays.stream(other)).toArray();
      assertThat(merged.toArray())
          .isEqualTo(cellOf(all))
          .hasSize(2 * (int) Arrays.stream(all).distinct().count());
    }
  }

  /** Stored filters would miss their users if these changed. */
  @Test
  void marksAreThoseThatWereReleased() {
    assertThat(new int[] {BlockMarks.of(0), BlockMarks.of(42), BlockMarks.of(Long.MAX_VALUE)})
        .containsExactly(151199767, 174244462, 67421514);
  }

  private static byte[] cellOf(int[] marks) {
    ByteWriter cell = new ByteWriter();
    try (RecordSorter sorter = new RecordSorter(2, 1, Workspace.IN_MEMORY)) {
      int half = marks.length / 2;
      Arrays.stream(marks, half, marks.length).forEach(mark -> sorter.add(mark, 0));
      BlockFilter.write(
          sorter.sorted(),
          Arrays.stream(marks, 0, half).sorted().distinct().iterator(),
          (_, _, value, offset, length) -> cell.put(value, offset, length),
          _ -> {});
    }
    return cell.toArray();
  }
}
