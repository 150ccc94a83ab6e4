package feedshift.views;

import feedshift.runtime.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;

/**
 * One small part of the directory's indexes, for the authors that hash to it. Small parts keep each
 * rehash short. The caller holds its lock.
 */
final class AuthorIndex {
  private static final long[] NONE = {};

  /** Each author's posts as {@link SortKey}s by rising ordinal, followed by zeros. */
  private final Long2ObjectOpenHashMap<long[]> postsByAuthor = new Long2ObjectOpenHashMap<>(2);

  /** Open addressing. A slot has half of an identity's hash above its ordinal plus one. */
  private long[] slots = new long[4];

  private int used;

  long[] postsOf(long author) {
    return postsByAuthor.getOrDefault(author, NONE);
  }

  static int count(long[] posts) {
    return Search.gallop(0, posts.length, i -> posts[i] != 0);
  }

  void addPost(long author, long sortKey) {
    long[] posts = postsOf(author);
    int count = count(posts);
    if (count == posts.length) {
      posts = Arrays.copyOf(posts, count + 2 + count / 2);
      postsByAuthor.put(author, posts);
    }
    posts[count] = sortKey;
  }

  /** Marks a post whose identity other records share. */
  void flag(long author, int ordinal) {
    long[] posts = postsOf(author);
    posts[Search.gallop(0, count(posts), i -> SortKey.ordinal(posts[i]) < ordinal)] |= SortKey.FLAG;
  }

  void addIdentity(long author, long id, int ordinal) {
    if (++used > slots.length / 4 * 3) {
      long[] old = slots;
      slots = new long[2 * old.length];
      for (long slot : old) {
        if (slot != 0) {
          place(slot);
        }
      }
    }
    place((long) hash(author, id) << 32 | (ordinal + 1L));
  }

  /** Adds every ordinal that may have this identity. */
  void candidates(long author, long id, IntArrayList into) {
    int hash = hash(author, id);
    for (int at = hash & (slots.length - 1); slots[at] != 0; at = (at + 1) & (slots.length - 1)) {
      if ((int) (slots[at] >>> 32) == hash) {
        into.add((int) slots[at] - 1);
      }
    }
  }

  private void place(long slot) {
    int at = (int) (slot >>> 32) & (slots.length - 1);
    while (slots[at] != 0) {
      at = (at + 1) & (slots.length - 1);
    }
    slots[at] = slot;
  }

  private static int hash(long author, long id) {
    return (int) Bytes.mix(author, id);
  }
}
