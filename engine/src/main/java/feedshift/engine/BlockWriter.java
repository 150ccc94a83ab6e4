package feedshift.engine;

import feedshift.runtime.Bytes;
import java.util.Arrays;

/**
 * Encodes one block at a time. A cell's first two bytes give the lengths of all its fields, so a
 * search steps from cell to cell without a loop or branch for each byte.
 */
final class BlockWriter {
  /** Keys are moved eight bytes at a time, so buffers have this much room after a block. */
  static final int SLACK = Long.BYTES;

  /** The length byte of a value whose length follows the key, in four bytes. */
  static final int LONG_VALUE = 0xff;

  private static final int MAX_OVERHEAD = 2 + 2 * Long.BYTES + 2 * Integer.BYTES + SLACK;

  private byte[] bytes = new byte[0];
  private int size;

  byte[] array() {
    return bytes;
  }

  int size() {
    return size;
  }

  void add(long rowStep, long columnStep, byte[] value, int offset, int length) {
    if (size + length + MAX_OVERHEAD > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + length + MAX_OVERHEAD, 2 * size + 256));
    }
    byte[] out = bytes;
    int rowWidth = width(rowStep);
    int columnWidth = width(columnStep);
    int at = size;
    out[at] = (byte) (rowWidth << 4 | columnWidth);
    out[at + 1] = (byte) Math.min(length, LONG_VALUE);
    Bytes.setLong(out, at + 2, rowStep);
    Bytes.setLong(out, at + 2 + rowWidth, columnStep);
    at += 2 + rowWidth + columnWidth;
    if (length >= LONG_VALUE) {
      Bytes.setInt(out, at, length);
      at += Integer.BYTES;
    }
    System.arraycopy(value, offset, out, at, length);
    size = at + length;
  }

  /** Starts a new block without sealing this one. */
  void clear() {
    size = 0;
  }

  /** Adds the checksum and returns the block's length. The next cell starts a new block. */
  int seal() {
    Bytes.setInt(bytes, size, Bytes.checksum(bytes, 0, size));
    int length = size + Integer.BYTES;
    size = 0;
    return length;
  }

  private static int width(long value) {
    return (Long.SIZE + 7 - Long.numberOfLeadingZeros(value)) >>> 3;
  }
}
