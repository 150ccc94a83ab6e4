package feedshift.engine;

import java.util.Arrays;

/** A growing array of values that a reader has copied for itself. */
final class Values {
  private byte[] bytes;
  private int size;

  Values(int capacity) {
    bytes = new byte[capacity];
  }

  /** The backing array, good until the next value is added. */
  byte[] array() {
    return bytes;
  }

  int size() {
    return size;
  }

  void truncate(int newSize) {
    size = newSize;
  }

  void add(byte[] value, int offset, int length) {
    int at = extend(length);
    System.arraycopy(value, offset, bytes, at, length);
  }

  /** Makes room for a value, and returns where it starts. */
  int extend(int length) {
    if (size + length + Long.BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size + length + Long.BYTES, 2 * bytes.length));
    }
    size += length;
    return size - length;
  }
}
