package feedshift.views.feeds;

import feedshift.core.feed.RestaurantTag;
import feedshift.runtime.ByteWriter;
import java.util.Arrays;

/** The entries of the {@link Chunk} that is being written. One draft serves many in turn. */
final class ChunkDraft {
  /** The bit of an entry's details that makes it a removal. */
  static final int REMOVAL = 1;

  private static final int SLOT_BITS = 12;
  private static final int FIRST_ROOM = 8;

  int count;
  long[] times = new long[FIRST_ROOM];
  long[] ids = new long[FIRST_ROOM];

  /** Each entry's place in {@code authors}. */
  int[] authorNumbers = new int[FIRST_ROOM];

  /** Each entry's {@link #detailsOf details}. */
  int[] details = new int[FIRST_ROOM];

  int authorCount;
  long[] authors = new long[FIRST_ROOM];

  /** A hash table of places in {@code authors}. Stale slots do no harm, so it is never cleared. */
  private final byte[] slots = new byte[1 << SLOT_BITS];

  /** An entry's tag and whether it is a removal, in one number. */
  static int detailsOf(int tag, boolean isRemoval) {
    return tag << 1 | (isRemoval ? REMOVAL : 0);
  }

  static int tagOf(int details) {
    return details >>> 1;
  }

  void clear() {
    count = 0;
    authorCount = 0;
  }

  /** Adds an entry that comes later in the feed than the last, to fewer than a chunk's most. */
  void add(long time, long id, long author, int tag, boolean isRemoval) {
    makeRoom(count + 1);
    int entry = count++;
    times[entry] = time;
    ids[entry] = id;
    authorNumbers[entry] = numberOf(author);
    details[entry] = detailsOf(tag, isRemoval);
  }

  /** Makes the arrays long enough for so many entries and authors. */
  void makeRoom(int entries) {
    if (entries > times.length) {
      int room = entries > Chunk.MOST_ENTRIES ? Chunk.MOST_LEAN_ENTRIES + 1 : Chunk.MOST_ENTRIES;
      times = Arrays.copyOf(times, room);
      ids = Arrays.copyOf(ids, room);
      authorNumbers = Arrays.copyOf(authorNumbers, room);
      details = Arrays.copyOf(details, room);
      authors = Arrays.copyOf(authors, room);
    }
  }

  /**
   * Lists an author who is new. Two authors with one slot may each be listed more than once, which
   * only costs a few bytes.
   */
  int numberOf(long author) {
    int slot = (int) ((author * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - SLOT_BITS));
    int number = slots[slot] & 0xff;
    // Whether an author is new cannot be guessed, so a mask decides and not a branch.
    long differing = authors[number] ^ author;
    int isListed = ((number - authorCount) >> 31) & ~(int) ((differing | -differing) >> 63);
    authors[authorCount] = author;
    number = (number & isListed) | (authorCount & ~isListed);
    authorCount += 1 + isListed;
    slots[slot] = (byte) number;
    return number;
  }

  /** Lets a writer see only the first entries, and then keeps only the others. */
  void splitAt(int first, Runnable writer) {
    int all = count;
    long[] listed = authors.clone();
    count = first;
    authorCount = 1 + Arrays.stream(authorNumbers, 0, first).max().orElseThrow();
    writer.run();
    clear();
    for (int i = first; i < all; i++) {
      add(
          times[i],
          ids[i],
          listed[authorNumbers[i]],
          tagOf(details[i]),
          (details[i] & REMOVAL) != 0);
    }
  }

  /** The chunk's first word, without its numbers of entries and authors. */
  long head() {
    return times[0] << Chunk.TIME_SHIFT;
  }

  /** Writes at least one entry as a chunk that is not packed. */
  void writePlain(ByteWriter out) {
    out.putLong(head() | (long) authorCount << Byte.SIZE | count);
    long lastTime = times[0];
    for (int i = 0; i < count; i++) {
      long step = ((lastTime - times[i]) << 1 | (details[i] & REMOVAL)) << Chunk.WIDTH_BITS;
      int width = Long.BYTES - Long.numberOfLeadingZeros(step | 1) / Byte.SIZE;
      out.putLowBytes(step | width, width).putLong(ids[i]);
      out.putInt(authorNumbers[i] << RestaurantTag.BITS | tagOf(details[i]));
      lastTime = times[i];
    }
    for (int i = 0; i < authorCount; i++) {
      out.putLong(authors[i]);
    }
  }
}
