package feedshift.store;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpoolTest {
  private static final int SHARDS = 16;
  private static final int MIB = 1 << 20;
  private static final long PLENTY = Long.MAX_VALUE;

  private final Spool spool =
      new Spool(
          SHARDS,
          new Spool.Limits(PLENTY, PLENTY, PLENTY, PLENTY, new SortingRoom(2 * MIB, 1, 1)),
          null,
          "step");

  @Test
  void aFewPostsAmongManyEventsLeaveRoom() {
    add(1500, MIB, SHARDS);
    assertThat(spool.isFull()).isFalse();
  }

  @Test
  void theSameBytesOfPostsAloneFillIt() {
    add(MIB / 35, MIB, SHARDS);
    assertThat(spool.isFull()).isTrue();
  }

  @Test
  void postsThatCrowdIntoOneShardFillItSooner() {
    add(15_000, MIB / 16, SHARDS);
    assertThat(spool.isFull()).isFalse();
    add(0, MIB / 4, 1);
    assertThat(spool.isFull()).isTrue();
  }

  @Test
  void aRangeThatFitsAnEmptyNodeDoesNotFitBesideAFullCache() {
    long heap = 300 * MIB;
    long indexes = 40 * MIB;
    for (long live : new long[] {0, heap}) {
      SortingRoom room = new SortingRoom(CacheBudget.sorting(heap, indexes, live), 1.0 / SHARDS, 1);
      assertThat(room.isExceededBy(10 * MIB, 1_500_000, 1)).isEqualTo(live > 0);
      assertThat(room.isExceededBy(MIB, 150_000, 1)).isFalse();
    }
  }

  private void add(int posts, int bytes, int shards) {
    spool.add(
        IntArrayList.wrap(new int[posts]),
        IntStream.range(0, SHARDS)
            .mapToObj(shard -> new byte[shard < shards ? bytes / shards : 0])
            .toList());
  }
}
