package feedshift.views;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.feed.RestaurantTag;
import feedshift.views.counters.CounterTables;
import feedshift.views.digest.Digest;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TagBucketsTest {
  /** Control cannot see the tables, and must compare two row stores in all the others. */
  @Test
  void aSecondMoveLeavesOutTheBucketsOfTheTagsAndNoOthers() {
    int table = Tables.all().indexOf(CounterTables.TAGS);
    int first = Digest.bucketsOf(Tables.all().subList(0, table));
    int end = Digest.bucketsOf(Tables.all().subList(0, table + 1));
    assertThat(IntStream.range(0, 10_000).filter(RestaurantTag::decidesBucket).toArray())
        .isEqualTo(IntStream.range(first, end).toArray());
  }
}
