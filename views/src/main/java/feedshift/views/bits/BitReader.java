package feedshift.views.bits;

import feedshift.runtime.Bytes;

/**
 * Reads what a {@link BitWriter} wrote. It moves whole words, so the array must go on for eight
 * bytes after the string.
 */
public final class BitReader {
  private byte[] bytes = {};
  private int start;
  private int position;

  public BitReader wrap(byte[] array, int firstByte) {
    bytes = array;
    start = firstByte;
    position = 0;
    return this;
  }

  /** The next {@link BitWriter#MOST_NARROW_BITS} or more. */
  public long peek() {
    return Bytes.getLong(bytes, start + (position >>> 3)) >>> (position & 7);
  }

  public void skip(int bits) {
    position += bits;
  }

  /** Takes a width of up to {@link BitWriter#MOST_NARROW_BITS}. */
  public long get(int width) {
    long value = peek() & ~(-1L << width);
    position += width;
    return value;
  }

  /** Takes a width of up to 64. */
  public long getWide(int width) {
    if (width <= BitWriter.MOST_NARROW_BITS) {
      return get(width);
    }
    return get(Integer.SIZE) | get(width - Integer.SIZE) << Integer.SIZE;
  }

  public long getNumber() {
    int width = getInt(BitWriter.NUMBER_WIDTH_BITS);
    return width == 0 ? 0 : 1L << (width - 1) | getWide(width - 1);
  }

  public int getInt(int width) {
    return (int) get(width);
  }

  public boolean getFlag() {
    return get(1) != 0;
  }
}
