package feedshift.views.feeds;

import feedshift.core.feed.RestaurantTag;
import feedshift.runtime.ByteWriter;
import java.util.Arrays;

/** The entries of the {@link Chunk} that is being written. One draft serves many in turn. */
final class ChunkDraft {
  private static final int SLOT_BITS = 12;
  private static final int FIRST_ROOM = 8;

  int count;
  long[] times = new long[FIRST_ROOM];
  long[] ids = new long[FIRST_ROOM];

  /** Each entry's place in {@code authors}, over its tag. */
  int[] authorsAndTags = new int[FIRST_ROOM];

  /** For each entry, 1 if it is a removal, and else 0. */
  byte[] removals = new byte[FIRST_ROOM];

  int authorCount;
  long[] authors = new long[FIRST_ROOM];

  /** A hash table of places in {@code authors}. Stale slots do no harm, so it is never cleared. */
  private final byte[] slots = new byte[1 << SLOT_BITS];

  void clear() {
    count = 0;
    authorCount = 0;
  }

  /** Adds an entry that comes later in the feed than the last, to fewer than a chunk's most. */
  void add(long time, long id, long author, int tag, boolean isRemoval) {
    int entry = count++;
    if (entry == times.length) {
      grow();
    }
    times[entry] = time;
    ids[entry] = id;
    authorsAndTags[entry] = numberOf(author) << RestaurantTag.BITS | tag;
    removals[entry] = (byte) (isRemoval ? 1 : 0);
  }

  private void grow() {
    int room = Chunk.MOST_ENTRIES;
    times = Arrays.copyOf(times, room);
    ids = Arrays.copyOf(ids, room);
    authorsAndTags = Arrays.copyOf(authorsAndTags, room);
    removals = Arrays.copyOf(removals, room);
    authors = Arrays.copyOf(authors, room);
  }

  /** Two authors with one slot may each be listed more than once, which only costs a few bytes. */
  private int numberOf(long author) {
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

  /** The chunk's first word, without its number of authors. */
  long head() {
    return times[0] << Chunk.TIME_SHIFT | count;
  }

  /** Writes at least one entry as a chunk that is not packed. */
  void writePlain(ByteWriter out) {
    out.putLong(head() | (long) authorCount << Byte.SIZE);
    long lastTime = times[0];
    for (int i = 0; i < count; i++) {
      long step = ((lastTime - times[i]) << 1 | removals[i]) << Chunk.WIDTH_BITS;
      int width = Long.BYTES - Long.numberOfLeadingZeros(step | 1) / Byte.SIZE;
      out.putLowBytes(step | width, width).putLong(ids[i]).putInt(authorsAndTags[i]);
      lastTime = times[i];
    }
    for (int i = 0; i < authorCount; i++) {
      out.putLong(authors[i]);
    }
  }
}
