package feedshift.views;

import feedshift.runtime.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * One small part of the directory's indexes, for the authors that hash to it. It is two tables with
 * open addressing, so a collector has nothing to trace, and small parts keep each rehash short. The
 * caller holds its lock, except to touch it.
 */
final class AuthorIndex {
  private static final int FEWEST_SLOTS = 8;

  /** A slot has half of an identity's hash above its ordinal plus one. */
  private long[] identities;

  /** A slot is two longs: an author, and the ordinal of their last record plus one. */
  private long[] authors;

  private int identityCount;
  private int authorCount;

  /** Parts start at different sizes, so that they do not all grow at the same moment. */
  AuthorIndex(int part) {
    identities = new long[FEWEST_SLOTS + part % FEWEST_SLOTS];
    authors = new long[2 * identities.length];
  }

  /** The author's record with the highest ordinal, or {@link PostDirectory#NO_POST}. */
  int lastRecord(long author) {
    return (int) authors[find(author) + 1] - 1;
  }

  /** Returns what {@link #lastRecord} was until now. */
  int addRecord(long author, int ordinal) {
    int previous = lastRecord(author);
    if (previous == PostDirectory.NO_POST && isCrowded(++authorCount, authors.length / 2)) {
      long[] old = authors;
      authors = new long[2 * grown(old.length / 2)];
      for (int at = 0; at < old.length; at += 2) {
        if (old[at + 1] != 0) {
          placeAuthor(old[at], old[at + 1]);
        }
      }
    }
    placeAuthor(author, ordinal + 1L);
    return previous;
  }

  /** Returns whether another record may have this identity. */
  boolean addIdentity(long author, long id, int ordinal) {
    if (isCrowded(++identityCount, identities.length)) {
      long[] old = identities;
      identities = new long[grown(old.length)];
      for (long slot : old) {
        if (slot != 0) {
          placeIdentity(slot);
        }
      }
    }
    return placeIdentity(hash(author, id) << 32 | (ordinal + 1L));
  }

  /** Adds every ordinal that may have this identity. */
  void candidates(long author, long id, IntArrayList into) {
    long hash = hash(author, id);
    int slots = identities.length;
    for (int at = home(hash, slots); identities[at] != 0; at = following(at, slots)) {
      if (identities[at] >>> 32 == hash) {
        into.add((int) identities[at] - 1);
      }
    }
  }

  long touchAuthor(long author) {
    long[] table = authors;
    return table[2 * home(hash(author), table.length / 2)];
  }

  long touchIdentity(long author, long id) {
    long[] table = identities;
    int at = home(hash(author, id), table.length);
    // A search for a free slot often runs into the next cache line.
    return table[at] + table[Math.min(at + 7, table.length - 1)];
  }

  long bytes() {
    return (long) Long.BYTES * (identities.length + authors.length);
  }

  /** Where the author's slot starts, or the free one that they would take. */
  private int find(long author) {
    int slots = authors.length / 2;
    int at = home(hash(author), slots);
    while (authors[2 * at + 1] != 0 && authors[2 * at] != author) {
      at = following(at, slots);
    }
    return 2 * at;
  }

  private void placeAuthor(long author, long value) {
    int at = find(author);
    authors[at] = author;
    authors[at + 1] = value;
  }

  /** Returns whether it passed a slot with the same hash. */
  private boolean placeIdentity(long slot) {
    long hash = slot >>> 32;
    boolean hasMet = false;
    int at = home(hash, identities.length);
    for (; identities[at] != 0; at = following(at, identities.length)) {
      hasMet |= identities[at] >>> 32 == hash;
    }
    identities[at] = slot;
    return hasMet;
  }

  private static boolean isCrowded(int used, int slots) {
    return 5L * used > 4L * slots;
  }

  private static int grown(int slots) {
    return slots + slots / 4;
  }

  private static int home(long hash, int slots) {
    return (int) ((hash * slots) >>> 32);
  }

  private static int following(int at, int slots) {
    return at + 1 == slots ? 0 : at + 1;
  }

  private static long hash(long author) {
    return Bytes.mix(author) >>> 32;
  }

  private static long hash(long author, long id) {
    return Bytes.mix(author, id) >>> 32;
  }
}
