package feedshift.liststore;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Many narrow rows in one array, with no object for any of them. A changed row is appended, and a
 * full slab is copied without its dead rows, so bytes that a reader holds never change.
 */
final class Slab {
  private static final int ABSENT = -1;
  private static final int LENGTH_BYTES = 2;

  private final Long2IntOpenHashMap offsets;
  private final byte[] bytes;
  private int used;
  private int live;

  Slab() {
    this(new Long2IntOpenHashMap(0), 0);
  }

  private Slab(Long2IntOpenHashMap offsets, int capacity) {
    this.offsets = offsets;
    offsets.defaultReturnValue(ABSENT);
    bytes = new byte[capacity];
  }

  /** Points the reader at a row's chunk, which is empty if the row is not here. */
  ByteReader read(long row, ByteReader reader) {
    int offset = offsets.get(row);
    return offset == ABSENT
        ? reader.wrap(bytes, 0, 0)
        : reader.wrap(bytes, offset + LENGTH_BYTES, lengthAt(offset));
  }

  /** This slab if a chunk of that length fits, and else a copy in which it does. */
  Slab withRoomFor(int length) {
    int needed = LENGTH_BYTES + length;
    if (needed <= bytes.length - used) {
      return this;
    }
    Slab copy = new Slab(offsets.clone(), Math.addExact(live, live / 4 + 2 * needed));
    for (var entries = copy.offsets.long2IntEntrySet().fastIterator(); entries.hasNext(); ) {
      var entry = entries.next();
      int offset = entry.setValue(copy.used);
      int size = LENGTH_BYTES + lengthAt(offset);
      System.arraycopy(bytes, offset, copy.bytes, copy.used, size);
      copy.used += size;
    }
    copy.live = copy.used;
    return copy;
  }

  void put(long row, ByteWriter chunk) {
    bytes[used] = (byte) chunk.size();
    bytes[used + 1] = (byte) (chunk.size() >>> Byte.SIZE);
    System.arraycopy(chunk.array(), 0, bytes, used + LENGTH_BYTES, chunk.size());
    bury(offsets.put(row, used));
    used += LENGTH_BYTES + chunk.size();
    live += LENGTH_BYTES + chunk.size();
  }

  void remove(long row) {
    bury(offsets.remove(row));
  }

  void addRowsTo(LongArrayList rows) {
    rows.addAll(offsets.keySet());
  }

  long bytes() {
    return bytes.length + (long) BaseTable.INDEX_BYTES_PER_ROW * offsets.size();
  }

  private void bury(int offset) {
    live -= offset == ABSENT ? 0 : LENGTH_BYTES + lengthAt(offset);
  }

  private int lengthAt(int offset) {
    return (bytes[offset] & 0xff) | (bytes[offset + 1] & 0xff) << Byte.SIZE;
  }
}
