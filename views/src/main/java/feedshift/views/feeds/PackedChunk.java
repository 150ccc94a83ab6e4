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

  /** The number of authors, that of tags, the order of the steps' code, and the last two's byte. */
  static final int TAIL_BYTES = 4;

  /** In the last byte, over the length of an author's id. */
  static final int REMOVAL_SHIFT = 4;

  private final BitReader bits = new BitReader();
  private final IdCode ids = new IdCode();
  private byte[] bytes = {};
  private int authorsAt;
  private int authorBytes;
  private long authorMask;
  private int authorWidth;
  private int tagsAt;
  private int tagWidth;
  private int tagsUsed;
  private int removalWidth;
  private int stepOrder;

  /** A plain chunk has its number of authors where a packed one has 0. */
  static boolean isPacked(long head) {
    return (head & 0xff00) == 0;
  }

  void open(ByteReader cell) {
    bytes = cell.array();
    int tail = cell.position() + cell.remaining() - TAIL_BYTES;
    int authors = bytes[tail] & 0xff;
    int tags = bytes[tail + 1] & 0xff;
    stepOrder = bytes[tail + 2];
    removalWidth = bytes[tail + 3] >> REMOVAL_SHIFT;
    authorBytes = bytes[tail + 3] & ((1 << REMOVAL_SHIFT) - 1);
    authorMask = -1L >>> (Long.SIZE - Byte.SIZE * authorBytes);
    authorWidth = BitWriter.width(authors - 1);
    tagWidth = BitWriter.width(tags - 1);
    tagsAt = tail - TAG_BYTES * tags;
    authorsAt = tagsAt - authorBytes * authors;
    tagsUsed = 0;
    ids.start(bits.wrap(bytes, cell.position() + Long.BYTES));
  }

  /** Moves the chunk, which has the time of the entry before, to its next entry. */
  void next(Chunk entry) {
    // No field's length can be guessed, so masks take the place of branches.
    long word = bits.peek();
    int isRepeat = -((int) word & 1);
    entry.isRemoval = (word >>> 1 & removalWidth) != 0;
    int author = (int) (word >>> (1 + removalWidth)) & ~(-1 << authorWidth);
    int fixed = 1 + removalWidth + authorWidth;
    word >>>= fixed;
    int zeros = Long.numberOfTrailingZeros(word);
    int repeatWidth = tagWidth & isRepeat;
    int tag = ((int) (word >>> (zeros + 1)) & ~(-1 << repeatWidth)) | (tagsUsed & ~isRepeat);
    tagsUsed += 1 + isRepeat;
    bits.skip(fixed + zeros + 1 + repeatWidth);

    int isLong = -zeros >>> 31;
    int stepWidth = stepOrder + zeros - isLong;
    long step = bits.get(stepWidth) | (long) isLong << stepWidth;
    entry.time -= step;
    entry.id = ids.get(-step, bits);
    entry.tag = Bytes.getInt(bytes, tagsAt + TAG_BYTES * tag) & Chunk.TAG_MASK;
    entry.author = Bytes.getLong(bytes, authorsAt + authorBytes * author) & authorMask;
  }
}
