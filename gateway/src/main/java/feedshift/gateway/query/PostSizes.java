package feedshift.gateway.query;

import feedshift.runtime.Bytes;

/**
 * The sizes that long posts had when they were last fetched, so that a read which lacks them can be
 * admitted by its whole size. A post may lose its place to another. Use it on one loop.
 */
public final class PostSizes {
  private static final int PLACES = 8192;
  private static final int LONG_BYTES = 2048;

  private final long[] hashes = new long[PLACES];
  private final int[] sizes = new int[PLACES];

  /** Takes the sizes of the posts at hand. */
  public void note(Values values) {
    for (int post = 0; post < values.postIds.size(); post++) {
      long hash = hashOf(values, post);
      int place = Math.floorMod(hash, PLACES);
      int size = values.state(post).length;
      if (!values.lacksState(post) && (size > LONG_BYTES || hashes[place] == hash)) {
        hashes[place] = hash;
        sizes[place] = size;
      }
    }
  }

  /** The size of the posts that are lacking, as far as they are known. */
  public long ofLacking(Values values) {
    long bytes = 0;
    for (int post = 0; post < values.postIds.size(); post++) {
      long hash = hashOf(values, post);
      int place = Math.floorMod(hash, PLACES);
      bytes += values.lacksState(post) && hashes[place] == hash ? sizes[place] : 0;
    }
    return bytes;
  }

  private static long hashOf(Values values, int post) {
    return Bytes.mix(values.posts.keys.getLong(post), values.postIds.getLong(post));
  }
}
