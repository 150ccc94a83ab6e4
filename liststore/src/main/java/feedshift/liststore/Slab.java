package feedshift.liststore;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Many narrow rows in one array, with no object for any of them: each is its key, its length and
 * its chunk. A changed row is appended, and a full slab is copied without its dead rows, so bytes
 * that a reader holds never change.
 */
final class Slab {
  private static final int FREE = 0;
  private static final int HEAD_BYTES = Long.BYTES + 2;

  /** Open addressing. A slot has a chunk's offset in its low bits, and hash bits in the others. */
  private final int[] slots;

  private final int offsetMask;
  private final byte[] bytes;
  private int usedSlots;
  private int used;
  private int live;

  Slab() {
    this(0, 0);
  }

  private Slab(int rows, int capacity) {
    slots = new int[rows + rows / 3 + 1];
    bytes = new byte[capacity];
    offsetMask = -1 >>> Integer.numberOfLeadingZeros(capacity | 1);
  }

  /** Points the reader at a row's chunk, which is empty if the row is not here. */
  ByteReader read(long row, ByteReader reader) {
    int offset = slots[find(row)] & offsetMask;
    return reader.wrap(bytes, offset, offset == FREE ? 0 : lengthAt(offset));
  }

  /** Reads the slot where a search for the row starts. */
  int touchSlot(long row) {
    return slots[firstSlot(hash(row))];
  }

  /**
   * Reads the head of the first row nearby that has this one's hash bits, without waiting for it.
   */
  int touchRow(long row) {
    long hash = hash(row);
    for (int at = firstSlot(hash); at < slots.length && slots[at] != FREE; at++) {
      if (((slots[at] ^ (int) hash) & ~offsetMask) == 0) {
        return bytes[(slots[at] & offsetMask) - HEAD_BYTES];
      }
    }
    return 0;
  }

  /** This slab if a chunk of that length fits, and else a copy in which it does. */
  Slab withRoomFor(int length) {
    int needed = HEAD_BYTES + length;
    if (needed <= bytes.length - used && 4L * (usedSlots + 1) < 3L * slots.length) {
      return this;
    }
    Slab copy = new Slab(usedSlots + usedSlots / 4 + 4, Math.addExact(live, live / 4 + 2 * needed));
    for (int slot : slots) {
      int offset = slot & offsetMask;
      if (slot != FREE && lengthAt(offset) > 0) {
        copy.put(rowAt(offset), bytes, offset, lengthAt(offset));
      }
    }
    return copy;
  }

  /** An empty chunk removes the row. */
  void put(long row, ByteWriter chunk) {
    put(row, chunk.array(), 0, chunk.size());
  }

  private void put(long row, byte[] chunk, int start, int length) {
    int at = find(row);
    if (slots[at] == FREE) {
      usedSlots++;
    } else {
      live -= HEAD_BYTES + lengthAt(slots[at] & offsetMask);
    }
    int offset = used + HEAD_BYTES;
    Bytes.setLong(bytes, used, row);
    bytes[offset - 2] = (byte) length;
    bytes[offset - 1] = (byte) (length >>> Byte.SIZE);
    System.arraycopy(chunk, start, bytes, offset, length);
    slots[at] = ((int) hash(row) & ~offsetMask) | offset;
    used = offset + length;
    live += HEAD_BYTES + length;
  }

  void addRowsTo(LongArrayList rows) {
    for (int slot : slots) {
      if (slot != FREE && lengthAt(slot & offsetMask) > 0) {
        rows.add(rowAt(slot & offsetMask));
      }
    }
  }

  long bytes() {
    return bytes.length + (long) Integer.BYTES * (slots.length - 1);
  }

  /** The row's slot, or the free one that it would take. */
  private int find(long row) {
    long hash = hash(row);
    int at = firstSlot(hash);
    for (int slot; (slot = slots[at]) != FREE; at = at + 1 == slots.length ? 0 : at + 1) {
      if (((slot ^ (int) hash) & ~offsetMask) == 0 && rowAt(slot & offsetMask) == row) {
        break;
      }
    }
    return at;
  }

  /** Not the hash that chose the shard and the bucket, in which all rows here are alike. */
  private static long hash(long row) {
    return Bytes.mix(~row);
  }

  private int firstSlot(long hash) {
    return (int) (((hash >>> Integer.SIZE) * slots.length) >>> Integer.SIZE);
  }

  private long rowAt(int offset) {
    return Bytes.getLong(bytes, offset - HEAD_BYTES);
  }

  private int lengthAt(int offset) {
    return (bytes[offset - 2] & 0xff) | (bytes[offset - 1] & 0xff) << Byte.SIZE;
  }
}
