package feedshift.views.bits;

import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;

/**
 * Writes a string of bits, lowest first. One writer serves many strings in turn. A number must fit
 * its width, which is from 0 to 64.
 */
public final class BitWriter {
  /** Holds any width. */
  public static final int WIDTH_BITS = 7;

  static final int NUMBER_WIDTH_BITS = 6;

  /** The most bits that one move of a word can carry, since it starts within a byte. */
  static final int MOST_NARROW_BITS = 56;

  private byte[] bytes = {};
  private int at;

  /** The bits of the byte that is begun, and their number. */
  private long pending;

  private int pendingBits;

  /** How many bits a number takes, read without a sign. */
  public static int width(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** Starts a string that will take no more than so many bytes. */
  public BitWriter start(int mostBytes) {
    if (bytes.length < mostBytes + Long.BYTES) {
      bytes = new byte[mostBytes + mostBytes / 2 + Long.BYTES];
    }
    at = 0;
    pending = 0;
    pendingBits = 0;
    return this;
  }

  public BitWriter put(long value, int width) {
    if (width > MOST_NARROW_BITS) {
      putNarrow(value & 0xff, Byte.SIZE);
      return putNarrow(value >>> Byte.SIZE, width - Byte.SIZE);
    }
    return putNarrow(value, width);
  }

  private BitWriter putNarrow(long value, int width) {
    long word = pending | value << pendingBits;
    int bits = pendingBits + width;
    Bytes.setLong(bytes, at, word);
    at += bits >>> 3;
    pending = word >>> (bits & ~7);
    pendingBits = bits & 7;
    return this;
  }

  public BitWriter putFlag(boolean flag) {
    return putNarrow(flag ? 1 : 0, 1);
  }

  /** Writes a number that is not negative after its width, and without its highest bit. */
  public BitWriter putNumber(long value) {
    putNarrow(width(value), NUMBER_WIDTH_BITS);
    return put(value ^ Long.highestOneBit(value), width(value >>> 1));
  }

  /** Writes the width that the widest of some numbers needs, and then each in that width. */
  public BitWriter putList(long[] values, int count) {
    return putList(values, 0, count);
  }

  /** The same for a range of an array. */
  public BitWriter putList(long[] values, int from, int to) {
    return putList(values, from, to, 0);
  }

  /** The same in a width that would hold one further number too. */
  BitWriter putList(long[] values, int from, int to, long further) {
    long all = further;
    for (int i = from; i < to; i++) {
      all |= values[i];
    }
    putNarrow(width(all), WIDTH_BITS);
    return width(all) > MOST_NARROW_BITS
        ? putAllWide(values, from, to, width(all))
        : putAllNarrow(values, from, to, width(all));
  }

  /** The loop keeps the writer's state in registers. */
  private BitWriter putAllNarrow(long[] values, int from, int to, int width) {
    byte[] out = bytes;
    int end = at;
    long word = pending;
    int bits = pendingBits;
    for (int i = from; i < to; i++) {
      word |= values[i] << bits;
      bits += width;
      Bytes.setLong(out, end, word);
      end += bits >>> 3;
      word >>>= bits & ~7;
      bits &= 7;
    }
    return standAt(end, word, bits);
  }

  /** Each number fills seven bytes or eight, and what is left of it begins the next word. */
  private BitWriter putAllWide(long[] values, int from, int to, int width) {
    byte[] out = bytes;
    int end = at;
    long word = pending;
    int bits = pendingBits;
    for (int i = from; i < to; i++) {
      long value = values[i];
      Bytes.setLong(out, end, word | value << bits);
      end += (bits + width) >>> 3;
      bits = (bits + width) & 7;
      word = value >>> 1 >>> (width - 1 - bits);
    }
    Bytes.setLong(out, end, word);
    return standAt(end, word, bits);
  }

  private BitWriter standAt(int end, long word, int bits) {
    at = end;
    pending = word;
    pendingBits = bits;
    return this;
  }

  /** Adds the string to the writer, with zeros up to a whole byte. */
  public ByteWriter endIn(ByteWriter out) {
    return out.put(bytes, 0, at + (pendingBits + 7) / Byte.SIZE);
  }
}
