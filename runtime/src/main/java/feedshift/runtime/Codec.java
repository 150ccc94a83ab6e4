package feedshift.runtime;

/** Turns values into bytes and back. */
public interface Codec<T> {
  void write(T value, ByteWriter out);

  /** Reads one value, or throws {@link DamagedData}. */
  T read(ByteReader in);

  /**
   * The codec of a public record, by the order of its components. A component is a boolean, int,
   * long, double, String, enum, byte[], int[], long[], record, sealed interface of records, or a
   * List of any of the object types. One marked Nullable may be null.
   */
  static <T> Codec<T> of(Class<T> type) {
    return RecordCodec.PACKED.create(type);
  }

  /**
   * As {@link #of}, for a message between nodes, whose records may gain fields at their ends. A
   * reader skips the fields that it does not know, and reads missing ones as zero, empty or null.
   */
  static <T> Codec<T> ofMessage(Class<T> type) {
    return RecordCodec.EXTENSIBLE.create(type);
  }

  /**
   * Also reads a record whose older versions lack its last fields, which then read as zero, empty
   * or null. The record must end its input.
   */
  default Codec<T> paddedWithZeros(int fields) {
    Codec<T> whole = this;
    return new Codec<>() {
      @Override
      public void write(T value, ByteWriter out) {
        whole.write(value, out);
      }

      @Override
      public T read(ByteReader in) {
        byte[] padded = new byte[in.remaining() + fields];
        System.arraycopy(in.array(), in.position(), padded, 0, in.remaining());
        return whole.decode(padded);
      }
    };
  }

  default byte[] encode(T value) {
    ByteWriter out = new ByteWriter();
    write(value, out);
    return out.toArray();
  }

  default T decode(byte[] bytes) {
    return read(new ByteReader(bytes));
  }
}
