package feedshift.runtime;

import java.util.Arrays;

/** Reads what {@link ByteWriter} wrote. Reading past the end throws {@link DamagedData}. */
public final class ByteReader {
  private byte[] bytes;
  private int position;
  private int end;

  public ByteReader() {
    this(new byte[0]);
  }

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    position = offset;
    end = offset + length;
  }

  /** Points this reader at other bytes. */
  public ByteReader wrap(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    position = offset;
    end = offset + length;
    return this;
  }

  public byte[] array() {
    return bytes;
  }

  /** The index in {@link #array} of the next byte. */
  public int position() {
    return position;
  }

  public int remaining() {
    return end - position;
  }

  public boolean hasRemaining() {
    return position < end;
  }

  /** Passes over bytes, and returns the index of the first. */
  public int skip(int length) {
    if (length < 0 || length > end - position) {
      throw new DamagedData("data ends early");
    }
    position += length;
    return position - length;
  }

  /** Passes over bytes, and returns a reader of just those. */
  ByteReader part(int length) {
    return new ByteReader(bytes, skip(length), length);
  }

  public int getByte() {
    return bytes[skip(1)] & 0xff;
  }

  public int getInt() {
    return Bytes.getInt(bytes, skip(Integer.BYTES));
  }

  public long getLong() {
    return Bytes.getLong(bytes, skip(Long.BYTES));
  }

  public long getLowBytes(int count) {
    int at = skip(count);
    long word =
        at + Long.BYTES <= bytes.length
            ? Bytes.getLong(bytes, at)
            : Bytes.getLong(Arrays.copyOfRange(bytes, at, at + Long.BYTES), 0);
    return word & ((1L << (Byte.SIZE * count)) - 1);
  }

  public long getVarLong() {
    long value = 0;
    for (int shift = 0, at = position; shift < Long.SIZE && at < end; shift += 7) {
      byte next = bytes[at++];
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        position = at;
        return value;
      }
    }
    throw new DamagedData("a number does not end");
  }

  /** The same as {@link #getVarLong}, without its loop, for a number as long as a time. */
  public long getLongVarLong() {
    long word = remaining() < Long.BYTES ? -1 : Bytes.getLong(bytes, position);
    long lastBytes = ~word & 0x8080808080808080L;
    if (lastBytes == 0) {
      return getVarLong();
    }
    position += 1 + (Long.numberOfTrailingZeros(lastBytes) >>> 3);
    long value = word & (lastBytes ^ (lastBytes - 1));
    value = (value & 0x007f007f007f007fL) | (value & 0x7f007f007f007f00L) >>> 1;
    value = (value & 0x00003fff00003fffL) | (value & 0x3fff00003fff0000L) >>> 2;
    return (value & 0x0fffffffL) | (value & 0x0fffffff00000000L) >>> 4;
  }

  public long getSignedVarLong() {
    long folded = getLongVarLong();
    return (folded >>> 1) ^ -(folded & 1);
  }

  /** A count of things that follow, each at least a byte long. */
  public int getSize() {
    long size = getVarLong();
    if (size < 0 || size > remaining()) {
      throw new DamagedData("a length exceeds the data");
    }
    return (int) size;
  }

  /** A number below {@code bound}. */
  public int getIndex(int bound) {
    long index = getVarLong();
    if (index < 0 || index >= bound) {
      throw new DamagedData("a number is out of range");
    }
    return (int) index;
  }

  public byte[] getSized() {
    int length = getSize();
    int start = skip(length);
    return Arrays.copyOfRange(bytes, start, start + length);
  }
}
