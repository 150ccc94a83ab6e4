package feedshift.views.feeds;

import static feedshift.views.feeds.PackedChunk.GROUP;
import static feedshift.views.feeds.PackedChunk.TAG_BYTES;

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
  private static final int FEWEST_ENTRIES = 5;

  static final int FEWEST_LEAN_ENTRIES = 3;

  /** An id, an author, and the widest step with the other fields and a list's width. */
  private static final int MOST_ENTRY_BYTES = 3 * Long.BYTES;

  private final boolean isLean;
  private final long[] fields = new long[Chunk.MOST_LEAN_ENTRIES];
  private final BitWriter bits = new BitWriter();
  private final IdCode ids = new IdCode();
  private final byte[] tags = new byte[TAG_BYTES * Chunk.MOST_ENTRIES + 1];
  private final Chunk plain = new Chunk();
  private final ChunkDraft entries = new ChunkDraft();
  private final ByteWriter packed = new ByteWriter();

  ChunkPacker(Packing.Level level) {
    isLean = level == Packing.Level.LEAN;
  }

  boolean isLean() {
    return isLean;
  }

  boolean isWorthPacking(int entries) {
    return entries >= (isLean ? FEWEST_LEAN_ENTRIES : FEWEST_ENTRIES);
  }

  @Override
  public void pack(ByteReader cell) {
    if (!isWorthPacking(Chunk.count(cell))
        || (isLean
            ? PackedChunk.isLean(cell)
            : PackedChunk.isPacked(Bytes.getLong(cell.array(), cell.position())))) {
      return;
    }
    entries.clear();
    for (plain.open(cell); plain.next(); ) {
      entries.add(plain.time, plain.id, plain.author, plain.tag, plain.isRemoval);
    }
    write(entries, /* keepsIdsWhole= */ false, packed.clear());
    cell.wrap(packed.array(), 0, packed.size());
  }

  /** One odd id widens all the others of its chunk, unless they are kept whole from the start. */
  void write(ChunkDraft chunk, boolean keepsIdsWhole, ByteWriter out) {
    int count = chunk.count;
    int[] details = chunk.details;
    int differing = 0;
    for (int i = 0; i < count; i++) {
      differing |= details[i] ^ details[0];
    }
    int removalWidth = (differing | details[0]) & ChunkDraft.REMOVAL;
    boolean hasOneTag =
        ChunkDraft.tagOf(differing) == 0
            && !(isLean && ChunkDraft.tagOf(details[0]) == RestaurantTag.NONE);
    bits.start(2 * IdCode.MOST_HEAD_BYTES + count * MOST_ENTRY_BYTES);
    if (isLean) {
      bits.put(count, PackedChunk.LEAN_COUNT_BITS);
    }
    bits.putFlag(hasOneTag).put(removalWidth, 1).put(chunk.authorCount, Byte.SIZE);
    bits.putList(chunk.authors, chunk.authorCount);
    if (keepsIdsWhole) {
      IdCode.writeWhole(chunk.ids, count, bits);
    } else {
      ids.write(chunk.times, chunk.ids, count, bits);
    }
    setFields(chunk, BitWriter.width(chunk.authorCount - 1), removalWidth);
    for (int first = 0, end = PackedChunk.firstGroup(isLean); first < count; end += GROUP) {
      bits.putList(fields, first, Math.min(count, end));
      first = end;
    }
    bits.endIn(out.putLong(chunk.head() | (isLean ? PackedChunk.LEAN : count)));
    int tagCount = hasOneTag ? 1 : isLean ? 0 : count;
    for (int i = 0; i < tagCount; i++) {
      Bytes.setInt(tags, TAG_BYTES * i, ChunkDraft.tagOf(details[i]));
    }
    out.put(tags, 0, TAG_BYTES * tagCount);
  }

  private void setFields(ChunkDraft chunk, int authorWidth, int removalWidth) {
    long[] times = chunk.times;
    int[] numbers = chunk.authorNumbers;
    int[] details = chunk.details;
    long[] all = fields;
    long last = times[0];
    for (int i = 0, count = chunk.count; i < count; i++) {
      long stepAndAuthor = (last - times[i]) << authorWidth | numbers[i];
      all[i] = stepAndAuthor << removalWidth | (details[i] & ChunkDraft.REMOVAL);
      last = times[i];
    }
  }
}
