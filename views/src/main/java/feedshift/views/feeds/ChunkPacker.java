package feedshift.views.feeds;

import feedshift.core.feed.RestaurantTag;
import feedshift.engine.Packing;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.views.bits.BitWriter;
import feedshift.views.bits.IdCode;

/** Writes {@link PackedChunk}s, from drafts or from plain chunks. */
final class ChunkPacker implements Packing.ValuePacker {
  /** A shorter chunk would not save what a packed one takes to describe itself. */
  static final int FEWEST_ENTRIES = 5;

  private static final int SLOT_BITS = 12;

  /** Two flags, two numbers, the widest step with its prefix, and an id. */
  private static final int MOST_ENTRY_BYTES = 18;

  /** Each entry's fields that come before its step, over their width. Then its step, likewise. */
  private final long[] fields = new long[2 * Chunk.MOST_ENTRIES];

  /** The chunk's tags, with hardly any twice. */
  private final int[] tags = new int[Chunk.MOST_ENTRIES];

  /** A hash table of places in {@code tags}. Stale slots do no harm, so it is never cleared. */
  private final byte[] slots = new byte[1 << SLOT_BITS];

  private final BitWriter bits = new BitWriter();
  private final IdCode ids = new IdCode();
  private final Chunk plain = new Chunk();
  private final ChunkDraft entries = new ChunkDraft();
  private final ByteWriter packed = new ByteWriter();

  @Override
  public void pack(ByteReader cell) {
    if (Chunk.count(cell) < FEWEST_ENTRIES
        || PackedChunk.isPacked(Bytes.getLong(cell.array(), cell.position()))) {
      return;
    }
    entries.clear();
    for (plain.open(cell); plain.next(); ) {
      entries.add(plain.time, plain.id, plain.author, plain.tag, plain.isRemoval);
    }
    write(entries, packed.clear());
    cell.wrap(packed.array(), 0, packed.size());
  }

  void write(ChunkDraft chunk, ByteWriter out) {
    int count = chunk.count;
    int removalWidth = 0;
    for (int i = 0; i < count; i++) {
      removalWidth |= chunk.removals[i];
    }
    // Steps are about as spread as the waits between random events, which this code suits.
    long meanStep = (chunk.times[0] - chunk.times[count - 1]) / count;
    int stepOrder = BitWriter.width(meanStep >>> 1);
    int tagCount = codeFields(chunk, removalWidth, stepOrder);
    bits.start(IdCode.MOST_HEAD_BYTES + count * MOST_ENTRY_BYTES);
    ids.write(chunk.times, chunk.ids, count, bits);
    bits.putEach(fields, 2 * count).endIn(out.putLong(chunk.head()));

    long all = 1;
    for (int i = 0; i < chunk.authorCount; i++) {
      all |= chunk.authors[i];
    }
    int authorBytes = Math.ceilDiv(BitWriter.width(all), Byte.SIZE);
    for (int i = 0; i < chunk.authorCount; i++) {
      out.putLowBytes(chunk.authors[i], authorBytes);
    }
    for (int i = 0; i < tagCount; i++) {
      out.putLowBytes(tags[i], PackedChunk.TAG_BYTES);
    }
    out.putByte(chunk.authorCount).putByte(tagCount).putByte(stepOrder);
    out.putByte(removalWidth << PackedChunk.REMOVAL_SHIFT | authorBytes);
  }

  /** Lists the tags too, and returns their number. Masks stand for branches that would mislead. */
  private int codeFields(ChunkDraft chunk, int removalWidth, int stepOrder) {
    int fixed = 1 + removalWidth + BitWriter.width(chunk.authorCount - 1);
    int listed = 0;
    long lastTime = chunk.times[0];
    for (int i = 0; i < chunk.count; i++) {
      int tag = chunk.authorsAndTags[i] & Chunk.TAG_MASK;
      int slot = tag * 0x9e3779b9 >>> (Integer.SIZE - SLOT_BITS);
      int earlier = slots[slot] & 0xff;
      int isRepeat = ((earlier - listed) & ((tags[earlier] ^ tag) - 1)) >> 31;
      int repeatWidth = PackedChunk.repeatWidth(listed) & isRepeat;
      slots[slot] = (byte) ((earlier & isRepeat) | (listed & ~isRepeat));
      tags[listed] = tag;
      listed += 1 + isRepeat;

      long step = lastTime - chunk.times[i];
      lastTime = chunk.times[i];
      int zeros = BitWriter.width(step >>> stepOrder);
      int stepWidth = stepOrder + zeros - (-zeros >>> 31);
      long author = chunk.authorsAndTags[i] >>> RestaurantTag.BITS;
      long head = (author << removalWidth | chunk.removals[i]) << 1 | -isRepeat;
      head |= ((long) (earlier & isRepeat) << 1 | 1) << (fixed + zeros);
      fields[2 * i] = BitWriter.sized(head, fixed + zeros + 1 + repeatWidth);
      fields[2 * i + 1] = BitWriter.sized(step & ~(-1L << stepWidth), stepWidth);
    }
    return listed;
  }
}
