package feedshift.runtime;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Builds codecs from the declarations of records, so that a message is described only once. */
enum RecordCodec {
  /** Only the values. Files are stored so, and their bytes must never change. */
  PACKED,

  /**
   * Each record also has its length, so that its writer and reader may differ in its last fields.
   */
  EXTENSIBLE;

  /** Enough zero bytes to be read as the empty value of any type. */
  private static final byte[] ZEROS = new byte[Long.BYTES];

  private static final int MOST_TAGS = 1 << 21;

  @SuppressWarnings("unchecked")
  <T> Codec<T> create(Class<T> type) {
    return (Codec<T>) forType(type);
  }

  private Codec<Object> forType(Type type) {
    if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
      Type element = list.getActualTypeArguments()[0];
      return element == byte[].class ? forByteArrays() : forList(forType(element));
    }
    Class<?> raw = (Class<?>) type;
    if (raw.isRecord()) {
      return forRecord(raw);
    }
    if (raw.isEnum()) {
      Object[] constants = raw.getEnumConstants();
      return codec(
          (Enum<?> value, ByteWriter out) -> out.putVarLong(value.ordinal()),
          in -> constants[in.getIndex(constants.length)]);
    }
    if (raw.isSealed()) {
      // By name, since the JDK promises no order.
      return forSealed(
          Arrays.stream(raw.getPermittedSubclasses())
              .sorted(Comparator.comparing(Class::getName))
              .toList());
    }
    return switch (raw.getSimpleName()) {
      case "boolean" ->
          codec(
              (Boolean value, ByteWriter out) -> out.putByte(value ? 1 : 0),
              in -> in.getByte() != 0);
      case "int", "Integer" ->
          codec(
              (Integer value, ByteWriter out) -> out.putSignedVarLong(value),
              in -> (int) in.getSignedVarLong());
      case "long", "Long" ->
          codec((Long value, ByteWriter out) -> out.putVarLong(value), ByteReader::getVarLong);
      case "double" ->
          codec(
              (Double value, ByteWriter out) -> out.putLong(Double.doubleToLongBits(value)),
              in -> Double.longBitsToDouble(in.getLong()));
      case "String" ->
          codec(
              (String value, ByteWriter out) ->
                  out.putSized(value.getBytes(StandardCharsets.UTF_8)),
              in -> new String(in.getSized(), StandardCharsets.UTF_8));
      case "byte[]" ->
          codec(
              (byte[] value, ByteWriter out) -> out.putSizedOrBorrow(value), ByteReader::getSized);
      case "int[]" -> codec(RecordCodec::writeInts, RecordCodec::readInts);
      case "long[]" -> codec(RecordCodec::writeLongs, RecordCodec::readLongs);
      default -> throw new IllegalArgumentException("no codec for " + raw);
    };
  }

  private static void writeInts(int[] values, ByteWriter out) {
    out.putVarLong(values.length);
    for (int value : values) {
      out.putSignedVarLong(value);
    }
  }

  private static int[] readInts(ByteReader in) {
    int[] values = new int[in.getSize()];
    Arrays.setAll(values, _ -> (int) in.getSignedVarLong());
    return values;
  }

  private static void writeLongs(long[] values, ByteWriter out) {
    out.putVarLong(values.length);
    for (long value : values) {
      out.putVarLong(value);
    }
  }

  private static long[] readLongs(ByteReader in) {
    long[] values = new long[in.getSize()];
    for (int i = 0; i < values.length; i++) {
      values[i] = in.getVarLong();
    }
    return values;
  }

  private static Codec<Object> forList(Codec<Object> element) {
    return codec(
        (List<?> values, ByteWriter out) -> {
          out.putVarLong(values.size());
          values.forEach(value -> element.write(value, out));
        },
        in -> {
          List<Object> values = new ArrayList<>();
          for (int left = in.getSize(); left > 0; left--) {
            values.add(element.read(in));
          }
          return values;
        });
  }

  private Codec<Object> forByteArrays() {
    Codec<Object> list = forList(forType(byte[].class));
    return codec(
        (List<byte[]> values, ByteWriter out) -> {
          long bytes = 0;
          for (byte[] value : values) {
            bytes += value.length;
          }
          out.expect(bytes);
          list.write(values, out);
        },
        list::read);
  }

  private Codec<Object> forSealed(List<Class<?>> kinds) {
    List<Codec<Object>> codecs = kinds.stream().map(this::forType).toList();
    // A new kind would renumber the others, so a message names its kind by a hash.
    List<Integer> tags =
        IntStream.range(0, kinds.size())
            .mapToObj(kind ->
                this == PACKED
                    ? kind
                    : Math.floorMod(kinds.get(kind).getSimpleName().hashCode(), MOST_TAGS))
            .toList();
    if (Set.copyOf(tags).size() < tags.size()) {
      throw new IllegalArgumentException("two names have the same hash among " + kinds);
    }
    return codec(
        (Object value, ByteWriter out) -> {
          int kind = kinds.indexOf(value.getClass());
          out.putVarLong(tags.get(kind));
          codecs.get(kind).write(value, out);
        },
        in -> {
          int kind = tags.indexOf(in.getIndex(MOST_TAGS));
          if (kind < 0) {
            throw new DamagedData("a record is of an unknown kind");
          }
          return codecs.get(kind).read(in);
        });
  }

  private record Field(
      MethodHandle getter, Codec<Object> codec, boolean optional, boolean mayBeLeftOut) {
    @Nullable Object valueIn(Object owner) {
      try {
        return (Object) getter.invokeExact(owner);
      } catch (Throwable e) {
        throw new IllegalStateException(e);
      }
    }

    void write(Object owner, ByteWriter out) {
      Object value = valueIn(owner);
      if (optional) {
        out.putByte(value == null ? 0 : 1);
      }
      if (!optional || value != null) {
        codec.write(Objects.requireNonNull(value), out);
      }
    }

    @Nullable Object read(ByteReader in) {
      return optional && in.getByte() == 0 ? null : codec.read(in);
    }
  }

  private Codec<Object> forRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Field[] fields = new Field[components.length];
    MethodHandle constructor;
    try {
      var lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
      Class<?>[] types = new Class<?>[fields.length];
      for (int i = 0; i < fields.length; i++) {
        RecordComponent component = components[i];
        types[i] = component.getType();
        fields[i] =
            new Field(
                lookup.unreflect(component.getAccessor()).asType(MethodType.genericMethodType(1)),
                forType(component.getGenericType()),
                component.getAnnotatedType().isAnnotationPresent(Nullable.class),
                component.isAnnotationPresent(LeftOutIfNull.class));
      }
      constructor =
          lookup
              .findConstructor(type, MethodType.methodType(void.class, types))
              .asType(MethodType.genericMethodType(types.length))
              .asSpreader(Object[].class, types.length);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("no codec for " + type, e);
    }
    boolean hasLength = this == EXTENSIBLE;
    return codec(
        (Object value, ByteWriter out) -> {
          int start = hasLength ? out.putInt(0).size() : 0;
          long before = out.length();
          int end = fields.length;
          while (end > 0
              && fields[end - 1].mayBeLeftOut
              && fields[end - 1].valueIn(value) == null) {
            end--;
          }
          for (int i = 0; i < end; i++) {
            fields[i].write(value, out);
          }
          if (hasLength) {
            Bytes.setInt(out.array(), start - Integer.BYTES, (int) (out.length() - before));
          }
        },
        whole -> {
          ByteReader in = hasLength ? whole.part(whole.getInt()) : whole;
          @Nullable Object[] values = new Object[fields.length];
          for (int i = 0; i < fields.length; i++) {
            values[i] =
                fields[i].read(hasLength && !in.hasRemaining() ? new ByteReader(ZEROS) : in);
          }
          try {
            return (Object) constructor.invokeExact(values);
          } catch (Throwable e) {
            throw new DamagedData("invalid " + type.getSimpleName() + ": " + e);
          }
        });
  }

  @SuppressWarnings("unchecked")
  private static <T> Codec<Object> codec(
      BiConsumer<T, ByteWriter> writer, Function<ByteReader, Object> reader) {
    return new Codec<>() {
      @Override
      public void write(Object value, ByteWriter out) {
        writer.accept((T) value, out);
      }

      @Override
      public Object read(ByteReader in) {
        return reader.apply(in);
      }
    };
  }
}
