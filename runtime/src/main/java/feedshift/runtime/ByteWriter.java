package feedshift.runtime;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A growing byte array. */
public final class ByteWriter {
  /** A smaller array is quicker to copy than to pass on by itself. */
  private static final int LEAST_BORROWED_BYTES = 16 << 10;

  /** An array that belongs before the writer's own byte at an offset. */
  private record Borrowed(int offset, byte[] array) {}

  private byte[] bytes;
  private int size;
  private @Nullable List<Borrowed> borrowed;
  private long borrowedBytes;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int capacity) {
    bytes = new byte[capacity];
  }

  /**
   * A writer for one large message, to which a {@link Codec} lends the large arrays instead of
   * copying them. Only {@link #parts} and {@link #length} include those.
   */
  public static ByteWriter borrowing() {
    ByteWriter out = new ByteWriter();
    out.borrowed = new ArrayList<>();
    return out;
  }

  /** All that was written, in order. */
  public List<ByteBuffer> parts() {
    List<ByteBuffer> parts = new ArrayList<>();
    int done = 0;
    for (Borrowed each : borrowed == null ? List.<Borrowed>of() : borrowed) {
      parts.add(ByteBuffer.wrap(bytes, done, each.offset() - done));
      parts.add(ByteBuffer.wrap(each.array()));
      done = each.offset();
    }
    parts.add(ByteBuffer.wrap(bytes, done, size - done));
    return parts;
  }

  /** The size of all the {@link #parts}. */
  public long length() {
    return size + borrowedBytes;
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

  /** The same bytes as {@link #putVarLong}, without its loop, for a number as long as a time. */
  public ByteWriter putLongVarLong(long value) {
    if (value >>> 49 != 0) {
      return putVarLong(value);
    }
    int length = (70 - Long.numberOfLeadingZeros(value | 1)) / 7;
    long spread = (value & 0x0fffffffL) | (value & 0x00fffffff0000000L) << 4;
    spread = (spread & 0x00003fff00003fffL) | (spread & 0x0fffc0000fffc000L) << 2;
    spread = (spread & 0x007f007f007f007fL) | (spread & 0x3f803f803f803f80L) << 1;
    return putLowBytes(spread | 0x0000808080808080L >>> (Byte.SIZE * (7 - length)), length);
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

  void putSizedOrBorrow(byte[] from) {
    if (borrowed == null || from.length < LEAST_BORROWED_BYTES) {
      putSized(from);
    } else {
      borrowed.add(new Borrowed(putVarLong(from.length).size, from));
      borrowedBytes += from.length;
    }
  }

  /** Makes room in one step, where doubling would leave as much again in garbage. */
  void expect(long more) {
    if (borrowed != null) {
      return;
    }
    // A little extra, or the small fields that follow would double it after all.
    ensure((int) Math.min(more + more / 16, Integer.MAX_VALUE / 2));
  }

  private void ensure(int more) {
    if (more > bytes.length - size) {
      bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(size, more), bytes.length * 2));
    }
  }
}
