package feedshift.views.bits;

import feedshift.runtime.Bytes;

/**
 * Reads what a {@link BitWriter} wrote. A <em>place</em> counts bits from the array's start. It
 * moves whole words, so the array must go on for eight bytes after the string.
 */
public final class BitReader {
  private byte[] bytes = {};
  private long place;

  /** At least 56 bits from a place on. */
  static long peek(byte[] bytes, long place) {
    return Bytes.getLong(bytes, (int) (place >>> 3)) >>> (place & 7);
  }

  public static long get(byte[] bytes, long place, int width) {
    if (width <= BitWriter.MOST_NARROW_BITS) {
      return peek(bytes, place) & ~(-1L << width);
    }
    long ninthByte = bytes[(int) (place >>> 3) + Long.BYTES];
    return (peek(bytes, place) | ninthByte << 1 << (63 - (place & 7))) & (-1L >>> -width);
  }

  public BitReader wrap(byte[] array, int firstByte) {
    bytes = array;
    place = (long) Byte.SIZE * firstByte;
    return this;
  }

  /** Passes over bits, and returns the place of the first. */
  public long skip(long bits) {
    place += bits;
    return place - bits;
  }

  public long get(int width) {
    place += width;
    return get(bytes, place - width, width);
  }

  public int getInt(int width) {
    return (int) get(width);
  }

  public boolean getFlag() {
    return get(1) != 0;
  }

  public long getNumber() {
    int width = getInt(BitWriter.NUMBER_WIDTH_BITS);
    return width == 0 ? 0 : 1L << (width - 1) | get(width - 1);
  }

  /** Reads a list of so many numbers to the start of an array. */
  public void getList(long[] values, int count) {
    int width = getInt(BitWriter.WIDTH_BITS);
    getAll(bytes, skip((long) width * count), width, values, 0, count);
  }

  /** Fills a range of an array with numbers of one width. */
  public static void getAll(byte[] bytes, long place, int width, long[] values, int from, int to) {
    long at = place;
    for (int i = from; i < to; i++, at += width) {
      values[i] = get(bytes, at, width);
    }
  }
}
