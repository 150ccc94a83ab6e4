package feedshift.store.apply;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.Cut;
import feedshift.store.copies.ShardReplica;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After a crash, each of a node's copies stands at a position of its own. */
class ApplyRangeTest {
  private static final long START = 1_000_000;

  @ParameterizedTest
  @CsvSource({"16, 9, 1", "256, 6, 5", "1024, 7, 6"})
  void theyCatchUpWithFewBuildsAndFewReadsOfTheLog(int count, int buildsEach, int reads) {
    List<ShardReplica> copies =
        IntStream.range(0, count)
            .mapToObj(shard -> new ShardReplica(shard, null, new long[] {START + shard, 0}))
            .toList();
    Cut target = new Cut(1, new long[] {START + count, 0}, new int[count]);
    int builds = 0;
    long events = 0;
    ApplyRange step;
    do {
      step = ApplyRange.next(copies.getFirst(), copies, target);
      builds += step.copies().size();
      long[] end = step.end().positions();
      events += end[0] - step.copies().getFirst().positions[0];
      step.copies().forEach(copy -> copy.positions = end);
    } while (step.joinsOthers());

    assertThat(step.copies()).isEqualTo(copies);
    assertThat(builds).isLessThanOrEqualTo(buildsEach * count);
    assertThat(events).isLessThanOrEqualTo((long) reads * count);
  }
}
