package feedshift.runtime;

import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * A small file that holds one record, with a format version and a checksum, replaced atomically.
 */
public record SmallFile<T>(Disk disk, String name, int version, Codec<T> codec) {
  /**
   * The record, or null if there is no file. Throws {@link NewerFormat}, or {@link DamagedData},
   * which a read error is too.
   */
  public @Nullable T read() {
    if (!disk.list().contains(name)) {
      return null;
    }
    try (DiskFile file = disk.open(name)) {
      byte[] bytes = new byte[Math.toIntExact(file.size())];
      try {
        file.read(0, bytes, 0, bytes.length);
      } catch (UncheckedIOException e) {
        throw new DamagedData(name + " cannot be read: " + e.getMessage());
      }
      return decode(name, version, codec, bytes);
    }
  }

  /** Reads such a file's bytes. Throws {@link DamagedData} or {@link NewerFormat}. */
  public static <T> T decode(String name, int version, Codec<T> codec, byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    if (in.getInt() != Bytes.checksum(bytes, Integer.BYTES, in.remaining())) {
      throw new DamagedData(name + " fails its checksum");
    }
    NewerFormat.check(name, in.getInt(), version);
    return codec.read(in);
  }

  public static <T> byte[] encode(int version, Codec<T> codec, T value) {
    ByteWriter out = new ByteWriter().putInt(0).putInt(version);
    codec.write(value, out);
    Bytes.setInt(
        out.array(), 0, Bytes.checksum(out.array(), Integer.BYTES, out.size() - Integer.BYTES));
    return out.toArray();
  }

  public void replaceDurably(T value) {
    byte[] bytes = encode(version, codec, value);
    String draft = name + ".new";
    try (DiskFile file = disk.open(draft)) {
      file.truncate(0);
      file.write(0, bytes, 0, bytes.length);
      file.sync();
    }
    disk.rename(draft, name);
    disk.sync();
  }
}
