package feedshift.peers;

import com.dynatrace.hash4j.hashing.Hashing;
import feedshift.runtime.Bytes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** What a first page of a home feed says, in a form that is cheap to fill and to compare. */
final class Page {
  static final int LIMIT = 50;

  /** Time, id, author and restaurant. */
  private static final int WIDTH = 4;

  private final long[] entries = new long[LIMIT * WIDTH];
  private final long[] posts = new long[LIMIT];
  private final long[] counts = new long[2 * LIMIT];
  private int size;

  /** Adds an entry, and gives its place. */
  int add(long time, long id, long author, long restaurant) {
    int at = size * WIDTH;
    entries[at] = time;
    entries[at + 1] = id;
    entries[at + 2] = author;
    entries[at + 3] = restaurant;
    return size++;
  }

  /** Adds an entry that {@link Keys#putEntry} wrote. */
  void add(ByteBuffer from, int at) {
    add(from.getLong(at), from.getLong(at + 8), from.getLong(at + 16), from.getLong(at + 24));
  }

  /** The body runs from {@code offset} to the array's end. */
  void setPost(int at, long likes, byte[] body, int offset) {
    posts[at] =
        Bytes.mix(likes, Hashing.xxh3_64().hashBytesToLong(body, offset, body.length - offset));
  }

  void setCounts(int at, long author, long restaurant) {
    counts[2 * at] = author;
    counts[2 * at + 1] = restaurant;
  }

  int size() {
    return size;
  }

  long id(int at) {
    return entries[at * WIDTH + 1];
  }

  long author(int at) {
    return entries[at * WIDTH + 2];
  }

  long restaurant(int at) {
    return entries[at * WIDTH + 3];
  }

  /** Each of the page's authors, once. */
  LongArrayList authors() {
    return distinct(2);
  }

  LongArrayList restaurants() {
    return distinct(3);
  }

  private LongArrayList distinct(int field) {
    LongArrayList ids = new LongArrayList(size);
    for (int at = 0; at < size; at++) {
      long id = entries[at * WIDTH + field];
      if (!ids.contains(id)) {
        ids.add(id);
      }
    }
    return ids;
  }

  /** Whether the entries, bodies and likes are the same. */
  boolean hasPostsOf(Page other) {
    return size == other.size
        && Arrays.equals(entries, other.entries)
        && Arrays.equals(posts, other.posts);
  }

  boolean isSameAs(Page other) {
    return hasPostsOf(other) && Arrays.equals(counts, other.counts);
  }
}
