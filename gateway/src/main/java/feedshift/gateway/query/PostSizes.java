package feedshift.gateway.query;

import feedshift.runtime.Bytes;
import java.util.function.IntPredicate;

/**
 * The sizes that long posts had when they were last fetched, so that a read which lacks them can be
 * admitted by its whole size. A post may lose its place to another. Use it on one loop.
 */
public final class PostSizes {
  private static final int PLACES = 8192;
  private static final int LONG_BYTES = 2048;

  private final long[] hashes = new long[PLACES];
  private final int[] sizes = new int[PLACES];

  /** Takes the sizes of the posts at hand, and says whether any of them was news. */
  public boolean note(Values values) {
    boolean isNews = false;
    for (int post = 0; post < values.postIds.size(); post++) {
      long hash = hashOf(values, post);
      int place = Math.floorMod(hash, PLACES);
      int size = values.state(post).length;
      if (!values.lacksState(post) && (size > LONG_BYTES || hashes[place] == hash)) {
        isNews |= hashes[place] != hash || sizes[place] != size;
        hashes[place] = hash;
        sizes[place] = size;
      }
    }
    return isNews;
  }

  /** The size of the posts that are lacking, as far as they are known. */
  public long ofLacking(Values values) {
    return sum(values, values::lacksState);
  }

  /** The same for all of a read's posts. */
  public long ofAll(Values values) {
    return sum(values, _ -> true);
  }

  private long sum(Values values, IntPredicate counts) {
    long bytes = 0;
    for (int post = 0; post < values.postIds.size(); post++) {
      long hash = hashOf(values, post);
      int place = Math.floorMod(hash, PLACES);
      bytes += counts.test(post) && hashes[place] == hash ? sizes[place] : 0;
    }
    return bytes;
  }

  private static long hashOf(Values values, int post) {
    return Bytes.mix(values.posts.keys.getLong(post), values.postIds.getLong(post));
  }
}
