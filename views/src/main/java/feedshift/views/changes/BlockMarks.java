package feedshift.views.changes;

import feedshift.runtime.Bytes;

/**
 * A user's mark is a short hash of their id, which every shard with feeds keeps once the user has
 * been on either side of a block. Marks are stored, so the hash never changes. A user who shares
 * another's mark only pays one more call for some pages.
 */
public final class BlockMarks {
  public static final int BITS = 28;

  private BlockMarks() {}

  public static int of(long user) {
    return (int) (Bytes.mix(user, BITS) >>> (Long.SIZE - BITS));
  }
}
