package feedshift.views.bits;

import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;

/** Writes a string of bits, lowest first. One writer serves many strings in turn. */
public final class BitWriter {
  /** The most bits that one move of a word can carry, since it starts within a byte. */
  public static final int MOST_NARROW_BITS = 56;

  /** Holds any width from 0 to 64. */
  public static final int WIDTH_BITS = 7;

  static final int NUMBER_WIDTH_BITS = 6;

  private byte[] bytes = {};
  private int at;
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

  /** Takes a number that fits its width, of up to {@link #MOST_NARROW_BITS}. */
  public BitWriter put(long value, int width) {
    long word = pending | value << pendingBits;
    int bits = pendingBits + width;
    Bytes.setLong(bytes, at, word);
    at += bits >>> 3;
    pending = word >>> (bits & ~7);
    pendingBits = bits & 7;
    return this;
  }

  /** The same for a width of up to 64. */
  public BitWriter putWide(long value, int width) {
    if (width <= MOST_NARROW_BITS) {
      return put(value, width);
    }
    return put(value & 0xffffffffL, Integer.SIZE).put(value >>> Integer.SIZE, width - Integer.SIZE);
  }

  /** Writes a number that is not negative after its width, and without its highest bit. */
  public BitWriter putNumber(long value) {
    put(width(value), NUMBER_WIDTH_BITS);
    return putWide(value ^ Long.highestOneBit(value), width(value >>> 1));
  }

  public BitWriter putFlag(boolean flag) {
    return put(flag ? 1 : 0, 1);
  }

  /** The bytes that the string takes so far. */
  public int size() {
    return at + (pendingBits + 7) / Byte.SIZE;
  }

  /** Adds the string to the writer, with zeros up to a whole byte. */
  public ByteWriter endIn(ByteWriter out) {
    return out.put(bytes, 0, size());
  }
}
