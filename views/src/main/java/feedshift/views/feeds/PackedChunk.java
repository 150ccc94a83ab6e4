package feedshift.views.feeds;

import feedshift.runtime.ByteReader;
import feedshift.runtime.Bytes;
import feedshift.views.bits.BitReader;
import feedshift.views.bits.BitWriter;
import feedshift.views.bits.IdCode;

/**
 * Reads the entries of a chunk that {@link ChunkPacker} has written, one at a time, so a page pays
 * only for those that it shows. See docs/formats/packing.md.
 */
final class PackedChunk {
  static final int TAG_BYTES = 3;

  /** In the last byte, over the length of an author's id. */
  static final int REMOVAL_SHIFT = 4;

  /** The number of authors, that of tags, the order of the steps' code, and the last byte. */
  private static final int TAIL_BYTES = 4;

  private final BitReader bits = new BitReader();
  private final IdCode ids = new IdCode();
  private byte[] bytes = {};

  /** Where the next entry's fields start in the array, in bits. */
  private long place;

  private int authorsAt;
  private int authorBytes;
  private long authorMask;
  private int tagsAt;
  private int tagsUsed;
  private int removalWidth;
  private int fixedWidth;
  private int stepOrder;

  /** A plain chunk has its number of authors where a packed one has 0. */
  static boolean isPacked(long head) {
    return (head & 0xff00) == 0;
  }

  /** What it takes to name one of the tags that earlier entries have used. */
  static int repeatWidth(int tagsUsed) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(tagsUsed - 1);
  }

  void open(ByteReader cell, int count) {
    bytes = cell.array();
    int tail = cell.position() + cell.remaining() - TAIL_BYTES;
    int authors = bytes[tail] & 0xff;
    stepOrder = bytes[tail + 2];
    removalWidth = bytes[tail + 3] >> REMOVAL_SHIFT;
    fixedWidth = 1 + removalWidth + BitWriter.width(authors - 1);
    authorBytes = bytes[tail + 3] & ((1 << REMOVAL_SHIFT) - 1);
    authorMask = -1L >>> (Long.SIZE - Byte.SIZE * authorBytes);
    tagsAt = tail - TAG_BYTES * (bytes[tail + 1] & 0xff);
    authorsAt = tagsAt - authorBytes * authors;
    tagsUsed = 0;
    ids.open(bits.wrap(bytes, cell.position() + Long.BYTES), count);
    place = bits.place();
  }

  /** Moves the chunk, which has the time of the entry before, to its next entry. */
  void next(Chunk entry) {
    // No field's length can be guessed, so masks take the place of branches.
    long word = BitReader.peek(bytes, place);
    int fixed = (int) word & ~(-1 << fixedWidth);
    int isRepeat = -(fixed & 1);
    int zeros = Long.numberOfTrailingZeros(word >>> fixedWidth);
    int repeatAt = fixedWidth + zeros + 1;
    int repeatWidth = repeatWidth(tagsUsed) & isRepeat;
    int tag = ((int) (word >>> repeatAt) & ~(-1 << repeatWidth)) | (tagsUsed & ~isRepeat);
    tagsUsed += 1 + isRepeat;

    int isLong = -zeros >>> 31;
    int stepWidth = stepOrder + zeros - isLong;
    long stepAt = place + repeatAt + repeatWidth;
    long step = (BitReader.peek(bytes, stepAt) & ~(-1L << stepWidth)) | (long) isLong << stepWidth;
    place = stepAt + stepWidth;

    int author = fixed >>> (1 + removalWidth);
    entry.isRemoval = (fixed >>> 1 & removalWidth) != 0;
    entry.time -= step;
    entry.id = ids.next(bytes, -step);
    entry.tag = Bytes.getInt(bytes, tagsAt + TAG_BYTES * tag) & Chunk.TAG_MASK;
    entry.author = Bytes.getLong(bytes, authorsAt + authorBytes * author) & authorMask;
  }
}
