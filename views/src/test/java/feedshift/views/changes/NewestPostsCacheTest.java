package feedshift.views.changes;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.LogApi.Place;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class NewestPostsCacheTest {
  private static final Place START = new Place(10, 10);
  private static final long[] POSTS = new long[30];

  private final NewestPostsCache cache = new NewestPostsCache(START, 1 << 20);

  private boolean has(long author, Place place) {
    return cache.get(new long[] {author}, place)[0] != null;
  }

  @Test
  void postsHoldFromTheirPlaceOnUntilTheirAuthorChanges() {
    cache.put(1, new Place(20, 20), POSTS);
    cache.put(2, new Place(20, 20), POSTS);
    cache.changed(LongList.of(2), new Place(25, 20));

    assertThat(has(1, new Place(30, 20))).isTrue();
    assertThat(has(1, new Place(30, 19))).isFalse();
    assertThat(has(2, new Place(30, 20))).isFalse();
  }

  @Test
  void postsThatWereReadBeforeAChangeOrBeforeTheStartAreNotKept() {
    cache.changed(LongList.of(1), new Place(25, 20));
    cache.changed(LongList.of(1), new Place(15, 15));
    cache.put(1, new Place(20, 20), POSTS);
    cache.put(2, new Place(9, 20), POSTS);

    assertThat(has(1, new Place(30, 30))).isFalse();
    assertThat(has(2, new Place(30, 30))).isFalse();
  }

  @Test
  void theFirstAuthorsMakeRoomForLaterOnes() {
    LongStream.range(0, 10_000).forEach(author -> cache.put(author, START, POSTS));

    long kept = LongStream.range(0, 10_000).filter(author -> has(author, START)).count();
    assertThat(kept * POSTS.length * Long.BYTES).isBetween(1L << 19, 1L << 20);
    assertThat(has(9_999, START)).isTrue();
  }
}
