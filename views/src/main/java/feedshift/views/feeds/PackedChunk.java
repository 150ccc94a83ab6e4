package feedshift.views.feeds;

import feedshift.core.feed.RestaurantTag;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Bytes;
import feedshift.views.bits.BitReader;
import feedshift.views.bits.BitWriter;
import feedshift.views.bits.IdCode;

/**
 * Reads the entries of a chunk that {@link ChunkPacker} has written, one at a time, so a page pays
 * only for those that it shows. A <em>lean</em> one may be longer, and has one tag at most. Its
 * array must go on for eight bytes after it, as a block's does. See docs/formats/packing.md.
 */
final class PackedChunk {
  static final int TAG_BYTES = 3;

  /** So many entries' steps share a width. Posts come in bursts, so a whole chunk's would not. */
  static final int GROUP = 16;

  /** A lean chunk has this in the place of its number of entries. Other packed ones have more. */
  static final int LEAN = 4;

  static final int LEAN_COUNT_BITS = 9;

  private final BitReader bits = new BitReader();
  private final IdCode ids = new IdCode();
  private byte[] bytes = {};
  private int count;
  private long firstTime;
  private long fieldsPlace;
  private int authors;
  private long authorsPlace;
  private int authorIdWidth;
  private int authorWidth;
  private int removalWidth;
  private int tagAt;
  private int tagStride;

  /** All ones in a chunk that has no tags, and else 0. */
  private int noTag;

  private int firstGroup;
  private int nextGroup;
  private int leftInGroup;
  private int fieldWidth;

  /** A plain chunk has its number of authors where a packed one has 0. */
  static boolean isPacked(long head) {
    return (head & 0xff00) == 0;
  }

  static boolean isLean(ByteReader cell) {
    return cell.array()[cell.position()] == LEAN && cell.array()[cell.position() + 1] == 0;
  }

  static int leanCount(ByteReader cell) {
    return Bytes.getInt(cell.array(), cell.position() + Long.BYTES) & ~(-1 << LEAN_COUNT_BITS);
  }

  /** Returns the number of its entries. */
  int open(ByteReader cell, long firstTime) {
    this.firstTime = firstTime;
    bytes = cell.array();
    bits.wrap(bytes, cell.position() + Long.BYTES);
    boolean isLean = isLean(cell);
    count = isLean ? bits.getInt(LEAN_COUNT_BITS) : bytes[cell.position()] & 0xff;
    boolean hasOneTag = bits.getFlag();
    tagStride = hasOneTag || isLean ? 0 : TAG_BYTES;
    tagAt = cell.position() + cell.remaining() - TAG_BYTES - tagStride * (count - 1);
    noTag = hasOneTag || !isLean ? 0 : RestaurantTag.NONE;
    firstGroup = firstGroup(isLean);
    nextGroup = firstGroup;
    removalWidth = bits.getInt(1);
    authors = bits.getInt(Byte.SIZE);
    authorWidth = BitWriter.width(authors - 1);
    authorIdWidth = bits.getInt(BitWriter.WIDTH_BITS);
    authorsPlace = bits.skip((long) authors * authorIdWidth);
    ids.open(bits, count);
    fieldsPlace = bits.skip(0);
    leftInGroup = 0;
    return count;
  }

  /** The first entry takes no step, so a lean chunk spares it the width of the others' steps. */
  static int firstGroup(boolean isLean) {
    return isLean ? 1 : GROUP;
  }

  /**
   * Reads all keys at once, wherever it stands. False if they would not show whether the chunk is
   * in order and without removals, which they do if each has a time of its own.
   */
  boolean readKeys(ChunkKeys keys) {
    if (removalWidth > 0) {
      return false;
    }
    long[] times = keys.times;
    long[] listed = keys.listedAuthors;
    long[] ofEntries = keys.authors;
    byte[] in = bytes;
    BitReader.getAll(in, authorsPlace, authorIdWidth, listed, 0, authors);
    long place = fieldsPlace;
    long time = firstTime;
    long ties = 0;
    int numberWidth = authorWidth;
    // One loop, since a loop for each group takes longer to start than its few entries do.
    for (int i = 0, all = count, groupEnd = 0, width = 0; i < all; i++) {
      if (i == groupEnd) {
        groupEnd += i == 0 ? firstGroup : GROUP;
        width = (int) BitReader.get(in, place, BitWriter.WIDTH_BITS);
        place += BitWriter.WIDTH_BITS;
      }
      long fields = BitReader.get(in, place, width);
      place += width;
      long step = fields >>> numberWidth;
      ofEntries[i] = listed[(int) fields & ~(-1 << numberWidth)];
      ties += (step - 1) >>> 63;
      time -= step;
      times[i] = time;
    }
    ids.readAll(bytes, times, keys.ids, count);
    keys.count = count;
    // The first entry takes no step.
    return ties == 1;
  }

  /** Moves the chunk, which has the time of the entry before, to its next entry. */
  void next(Chunk entry) {
    if (leftInGroup-- == 0) {
      leftInGroup = nextGroup - 1;
      nextGroup = GROUP;
      fieldWidth = bits.getInt(BitWriter.WIDTH_BITS);
    }
    long fields = bits.get(fieldWidth);
    long author = fields >>> removalWidth & ~(-1L << authorWidth);
    long step = fields >>> (removalWidth + authorWidth);
    entry.isRemoval = (fields & removalWidth) != 0;
    entry.time -= step;
    entry.id = ids.next(bytes, -step);
    entry.author = BitReader.get(bytes, authorsPlace + author * authorIdWidth, authorIdWidth);
    entry.tag = (Bytes.getInt(bytes, tagAt) & Chunk.TAG_MASK) | noTag;
    tagAt += tagStride;
  }
}
