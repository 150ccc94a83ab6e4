package feedshift.views.feeds;

import static feedshift.views.feeds.PackedChunk.GROUP;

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

  /** An id, an author, and the widest step with the other fields and a list's width. */
  private static final int MOST_ENTRY_BYTES = 3 * Long.BYTES;

  private final long[] fields = new long[GROUP];
  private final BitWriter bits = new BitWriter();
  private final IdCode ids = new IdCode();
  private final byte[] tags = new byte[PackedChunk.TAG_BYTES * Chunk.MOST_ENTRIES + 1];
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
    int differing = 0;
    int removalWidth = 0;
    for (int i = 0; i < count; i++) {
      Bytes.setInt(tags, PackedChunk.TAG_BYTES * i, chunk.authorsAndTags[i]);
      differing |= chunk.authorsAndTags[i] ^ chunk.authorsAndTags[0];
      removalWidth |= chunk.removals[i];
    }
    boolean hasOneTag = (differing & Chunk.TAG_MASK) == 0;
    bits.start(2 * IdCode.MOST_HEAD_BYTES + count * MOST_ENTRY_BYTES);
    bits.putFlag(hasOneTag).put(removalWidth, 1).put(chunk.authorCount, Byte.SIZE);
    bits.putList(chunk.authors, chunk.authorCount);
    ids.write(chunk.times, chunk.ids, count, bits);
    int authorWidth = BitWriter.width(chunk.authorCount - 1);
    long lastTime = chunk.times[0];
    for (int first = 0; first < count; first += GROUP) {
      int size = Math.min(GROUP, count - first);
      for (int i = 0; i < size; i++) {
        long step = lastTime - chunk.times[first + i];
        int author = chunk.authorsAndTags[first + i] >>> RestaurantTag.BITS;
        fields[i] = (step << authorWidth | author) << removalWidth | chunk.removals[first + i];
        lastTime -= step;
      }
      bits.putList(fields, size);
    }
    bits.endIn(out.putLong(chunk.head()));
    out.put(tags, 0, PackedChunk.TAG_BYTES * (hasOneTag ? 1 : count));
  }
}
