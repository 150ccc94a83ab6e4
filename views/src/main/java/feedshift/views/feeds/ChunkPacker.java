package feedshift.views.feeds;

import feedshift.core.feed.RestaurantTag;
import feedshift.engine.Packing;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.views.bits.BitWriter;
import feedshift.views.bits.IdCode;

/** Rewrites a plain {@link Chunk} as a {@link PackedChunk}, where that is shorter. */
final class ChunkPacker implements Packing.ValuePacker {
  /** A shorter chunk could hardly save what a packed one takes to describe itself. */
  private static final int FEWEST_ENTRIES = 3;

  private static final int SLOT_BITS = 12;

  /** Two flags, two numbers, the widest step with its prefix, and an id. */
  private static final int MOST_ENTRY_BYTES = 18;

  private final long[] times = new long[Chunk.MOST_ENTRIES];
  private final long[] ids = new long[Chunk.MOST_ENTRIES];

  /** An entry's author's number, over whether it is a removal, over whether its tag is a repeat. */
  private final int[] authorsAndFlags = new int[Chunk.MOST_ENTRIES];

  /** An entry's place in {@code tags} if it is a repeat, and else 0. */
  private final int[] repeats = new int[Chunk.MOST_ENTRIES];

  private final int[] tags = new int[Chunk.MOST_ENTRIES];

  /** A hash table of places in {@code tags}. Stale slots do no harm, so it is never cleared. */
  private final byte[] slots = new byte[1 << SLOT_BITS];

  private final BitWriter bits = new BitWriter();
  private final IdCode idCode = new IdCode();
  private final ByteWriter packed = new ByteWriter();
  private int tagCount;
  private int removalWidth;

  @Override
  public void pack(ByteReader cell) {
    int count = Chunk.count(cell);
    if (count < FEWEST_ENTRIES) {
      return;
    }
    byte[] plain = cell.array();
    long head = Bytes.getLong(plain, cell.position());
    if (PackedChunk.isPacked(head)) {
      return;
    }
    int authors = (int) head >>> Byte.SIZE & 0xff;
    int authorsAt = readEntries(plain, cell.position() + Long.BYTES, head, count);
    // Steps are about as spread as the waits between random events, which this code suits.
    int stepOrder = Math.max(0, BitWriter.width((times[0] - times[count - 1]) / count) - 1);
    writeEntries(count, BitWriter.width(authors - 1), stepOrder);

    bits.endIn(packed.clear().putLong(head & ~0xff00));
    int authorBytes = writeAuthors(plain, authorsAt, authors);
    for (int i = 0; i < tagCount; i++) {
      packed.putLowBytes(tags[i], PackedChunk.TAG_BYTES);
    }
    packed.putByte(authors).putByte(tagCount).putByte(stepOrder);
    packed.putByte(removalWidth << PackedChunk.REMOVAL_SHIFT | authorBytes);
    if (packed.size() < cell.remaining()) {
      cell.wrap(packed.array(), 0, packed.size());
    }
  }

  /** Returns where the entries end. */
  private int readEntries(byte[] plain, int start, long head, int count) {
    long time = head >>> Chunk.TIME_SHIFT;
    int at = start;
    int listed = 0;
    int removals = 0;
    for (int i = 0; i < count; i++) {
      long word = Bytes.getLong(plain, at);
      int width = (int) word & Chunk.WIDTH_MASK;
      long step = (word & ~(-1L << (Byte.SIZE * width))) >>> Chunk.WIDTH_BITS;
      int authorAndTag = Bytes.getInt(plain, at + width + Long.BYTES);
      time -= step >>> 1;
      times[i] = time;
      ids[i] = Bytes.getLong(plain, at + width);
      at += width + Chunk.FIXED_ENTRY_BYTES;

      int tag = authorAndTag & Chunk.TAG_MASK;
      int slot = tag * 0x9e3779b9 >>> (Integer.SIZE - SLOT_BITS);
      int earlier = slots[slot] & 0xff;
      int isRepeat = ((earlier - listed) & ((tags[earlier] ^ tag) - 1)) >> 31;
      slots[slot] = (byte) ((earlier & isRepeat) | (listed & ~isRepeat));
      tags[listed] = tag;
      listed += 1 + isRepeat;
      repeats[i] = earlier & isRepeat;
      removals |= (int) step & 1;
      authorsAndFlags[i] =
          authorAndTag >>> RestaurantTag.BITS << 2 | ((int) step & 1) << 1 | -isRepeat;
    }
    tagCount = listed;
    removalWidth = removals;
    return at;
  }

  private void writeEntries(int count, int authorWidth, int stepOrder) {
    int tagWidth = BitWriter.width(tagCount - 1);
    int fixed = 1 + removalWidth + authorWidth;
    idCode.start(times, ids, count, bits.start(IdCode.MOST_HEAD_BYTES + count * MOST_ENTRY_BYTES));
    long lastTime = times[0];
    for (int i = 0; i < count; i++) {
      long step = lastTime - times[i];
      lastTime = times[i];
      int zeros = BitWriter.width(step >>> stepOrder);
      int stepWidth = stepOrder + zeros - (-zeros >>> 31);
      int flags = authorsAndFlags[i] & 3;
      long fields = flags | (long) (authorsAndFlags[i] >>> 2) << (1 + removalWidth);
      fields |= ((long) repeats[i] << 1 | 1) << (fixed + zeros);
      bits.put(fields, fixed + zeros + 1 + (tagWidth & -(flags & 1)));
      bits.put(step & ~(-1L << stepWidth), stepWidth);
      idCode.put(ids[i], -step, bits);
    }
  }

  /** Returns how many bytes each id takes. */
  private int writeAuthors(byte[] plain, int at, int authors) {
    long all = 1;
    for (int i = 0; i < authors; i++) {
      all |= Bytes.getLong(plain, at + Long.BYTES * i);
    }
    int length = Math.ceilDiv(BitWriter.width(all), Byte.SIZE);
    if (length == Long.BYTES) {
      packed.put(plain, at, Long.BYTES * authors);
    } else {
      for (int i = 0; i < authors; i++) {
        packed.putLowBytes(Bytes.getLong(plain, at + Long.BYTES * i), length);
      }
    }
    return length;
  }
}
