package feedshift.views.sort;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.Disk;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RecordSorterTest {
  @Property(tries = 200)
  void anyMemoryGivesEveryRecordOnceAndInOrder(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int width = random.nextInt(2, 6);
    int keys = random.nextInt(1, width + 1);
    long[] values = {
      0, 1, 2, 1L << 40, Long.MAX_VALUE - 1, Long.MAX_VALUE, random.nextLong() >>> 1
    };
    Disk folder = new SimWorld(seed).host(0).disk();
    Workspace space = new Workspace(1L << random.nextInt(20), new Scratch(folder), Pacer.NONE);
    List<long[]> added = new ArrayList<>();
    List<long[]> sorted = new ArrayList<>();
    try (RecordSorter sorter = new RecordSorter(width, keys, space)) {
      for (int left = random.nextInt(2000); left > 0; left--) {
        long[] record = random.ints(width, 0, values.length).mapToLong(i -> values[i]).toArray();
        added.add(record);
        sorter.add(record[0], record[1]);
        IntStream.range(2, width).forEach(field -> sorter.set(field, record[field]));
      }
      for (RecordCursor cursor = sorter.sorted(); cursor.hasRecord(); cursor.advance()) {
        sorted.add(IntStream.range(0, width).mapToLong(cursor::get).toArray());
      }
    }
    assertThat(sorted).isSortedAccordingTo((a, b) -> Arrays.compare(a, 0, keys, b, 0, keys));
    added.sort(Arrays::compare);
    sorted.sort(Arrays::compare);
    assertThat(sorted.toArray()).isEqualTo(added.toArray());
    assertThat(folder.list()).isEmpty();
  }
}
