package feedshift.views;

import feedshift.runtime.Bytes;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * One small part of the directory's indexes, for the authors that hash to it. It is three primitive
 * arrays, so a collector has nothing to trace, and small parts keep each rehash short. The caller
 * holds its lock.
 */
final class AuthorIndex {
  private static final float MOST_LOAD = 0.8f;
  private static final int FEWEST_SLOTS = 8;

  private final Long2IntOpenHashMap lastPosts = new Long2IntOpenHashMap(2, MOST_LOAD);

  /** Open addressing. A slot has half of an identity's hash above its ordinal plus one. */
  private long[] slots;

  private int used;

  /** Parts start at different sizes, so that they do not all grow at the same moment. */
  AuthorIndex(int part) {
    slots = new long[FEWEST_SLOTS + part % FEWEST_SLOTS];
    lastPosts.defaultReturnValue(PostDirectory.NO_POST);
  }

  /** The author's post with the highest ordinal, or {@link PostDirectory#NO_POST}. */
  int lastPost(long author) {
    return lastPosts.get(author);
  }

  /** Returns what {@link #lastPost} was until now. */
  int addPost(long author, int ordinal) {
    return lastPosts.put(author, ordinal);
  }

  /** Returns whether another record may have this identity. */
  boolean addIdentity(long author, long id, int ordinal) {
    if (++used > slots.length * MOST_LOAD) {
      long[] old = slots;
      slots = new long[old.length + old.length / 4];
      for (long slot : old) {
        if (slot != 0) {
          place(slot);
        }
      }
    }
    return place(hash(author, id) << 32 | (ordinal + 1L));
  }

  /** Adds every ordinal that may have this identity. */
  void candidates(long author, long id, IntArrayList into) {
    long hash = hash(author, id);
    for (int at = home(hash); slots[at] != 0; at = following(at)) {
      if (slots[at] >>> 32 == hash) {
        into.add((int) slots[at] - 1);
      }
    }
  }

  long bytes() {
    long authorSlots = HashCommon.arraySize(lastPosts.size(), MOST_LOAD);
    return (long) Long.BYTES * slots.length + (Long.BYTES + Integer.BYTES) * authorSlots;
  }

  /** Returns whether it passed a slot with the same hash. */
  private boolean place(long slot) {
    long hash = slot >>> 32;
    boolean hasMet = false;
    int at = home(hash);
    for (; slots[at] != 0; at = following(at)) {
      hasMet |= slots[at] >>> 32 == hash;
    }
    slots[at] = slot;
    return hasMet;
  }

  private int home(long hash) {
    return (int) ((hash * slots.length) >>> 32);
  }

  private int following(int at) {
    return at + 1 == slots.length ? 0 : at + 1;
  }

  private static long hash(long author, long id) {
    return Bytes.mix(author, id) >>> 32;
  }
}
