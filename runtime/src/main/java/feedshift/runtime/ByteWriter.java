package feedshift.runtime;

import java.util.Arrays;

/** A growing byte array. */
public final class ByteWriter {
  private byte[] bytes;
  private int size;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int capacity) {
    bytes = new byte[capacity];
  }

  /** The backing array, good until the next write. */
  public byte[] array() {
    return bytes;
  }

  public int size() {
    return size;
  }

  public ByteWriter clear() {
    size = 0;
    return this;
  }

  public byte[] toArray() {
    return Arrays.copyOf(bytes, size);
  }

  public ByteWriter putByte(int value) {
    ensure(1);
    bytes[size++] = (byte) value;
    return this;
  }

  public ByteWriter putInt(int value) {
    ensure(Integer.BYTES);
    Bytes.setInt(bytes, size, value);
    size += Integer.BYTES;
    return this;
  }

  public ByteWriter putLong(long value) {
    ensure(Long.BYTES);
    Bytes.setLong(bytes, size, value);
    size += Long.BYTES;
    return this;
  }

  /** The lowest {@code count} bytes of a number, fewer than eight. */
  public ByteWriter putLowBytes(long value, int count) {
    putLong(value);
    size -= Long.BYTES - count;
    return this;
  }

  /** Seven bits a byte: short for small non-negative numbers. */
  public ByteWriter putVarLong(long value) {
    ensure(10);
    int at = size;
    while ((value & ~0x7fL) != 0) {
      bytes[at++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    bytes[at++] = (byte) value;
    size = at;
    return this;
  }

  public ByteWriter putSignedVarLong(long value) {
    return putVarLong((value << 1) ^ (value >> 63));
  }

  public ByteWriter put(byte[] from, int offset, int length) {
    ensure(length);
    System.arraycopy(from, offset, bytes, size, length);
    size += length;
    return this;
  }

  /** The length, then the bytes. */
  public ByteWriter putSized(byte[] from, int offset, int length) {
    return putVarLong(length).put(from, offset, length);
  }

  public ByteWriter putSized(byte[] from) {
    return putSized(from, 0, from.length);
  }

  /** Makes room in one step, where doubling would leave as much again in garbage. */
  void expect(long more) {
    // A little extra, or the small fields that follow would double it after all.
    ensure((int) Math.min(more + more / 16, Integer.MAX_VALUE / 2));
  }

  private void ensure(int more) {
    if (more > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, more), bytes.length * 2));
    }
  }
}
