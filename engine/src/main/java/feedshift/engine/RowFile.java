package feedshift.engine;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import feedshift.runtime.DiskFile;
import feedshift.runtime.NewerFormat;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** The parts of a row file around its blocks. See docs/formats/row-files.md. */
final class RowFile {
  /**
   * What a file's ends say, by table id.
   *
   * @param level none of its values is packed further
   * @param directories has null for a table without cells
   * @param dictionaries has null for a table whose blocks are not packed
   */
  record Contents(
      Packing.Level level,
      @Nullable Directory[] directories,
      @Nullable ByteReader[] dictionaries) {}

  /** Copies some of a file's bytes. */
  @FunctionalInterface
  interface Reads {
    void read(long position, byte[] into, int offset, int length);
  }

  /** A file that is read part by part. */
  record Source(String name, long size, Reads reads) {
    Source(String name, DiskFile file) {
      this(name, file.size(), file::read);
    }

    /** Gives a verified part without its checksum, in an array that has a block's slack. */
    ByteReader readSealed(long position, int length) {
      if (position < 0 || length <= Integer.BYTES || position + length > size) {
        throw new DamagedData(name + " is cut short");
      }
      byte[] bytes = new byte[length + BlockWriter.SLACK];
      try {
        reads.read(position, bytes, 0, length);
      } catch (UncheckedIOException e) {
        throw new DamagedData(name + " cannot be read at byte " + position + ": " + e.getMessage());
      }
      if (!isIntact(bytes, 0, length)) {
        throw new DamagedData(name + " fails its checksum at byte " + position);
      }
      return new ByteReader(bytes, 0, length - Integer.BYTES);
    }
  }

  /** Each {@link Packing.Level} has its own version, and this is the highest. */
  static final int VERSION = 4;

  private static final int PLAIN_VERSION = 2;
  private static final int MAGIC = 0x57525346;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int TRAILER_BYTES = 2 * Integer.BYTES;

  private RowFile() {}

  static void writeHeader(Packing.Level level, ByteWriter out) {
    int start = out.size();
    seal(out.putInt(MAGIC).putInt(PLAIN_VERSION + level.ordinal()), start);
  }

  /**
   * Ends the file. It takes the number of segments of each table, all their entries, and the
   * dictionaries, each after its table's id and its size.
   */
  static void writeDirectory(
      IntArrayList segments, ByteWriter entries, ByteWriter dictionaries, ByteWriter out) {
    int start = out.size();
    out.putVarLong(segments.size());
    segments.forEach(count -> out.putVarLong(count));
    out.put(entries.array(), 0, entries.size());
    seal(out.put(dictionaries.array(), 0, dictionaries.size()), start);
    int trailer = out.size();
    seal(out.putInt(trailer - start), trailer);
  }

  /** Reads the ends of a file. */
  static Contents read(Source file) {
    String name = file.name();
    ByteReader header = file.readSealed(0, HEADER_BYTES);
    if (header.getInt() != MAGIC) {
      throw new DamagedData(name + " is not a row file");
    }
    int version = header.getInt();
    NewerFormat.check(name, version, VERSION);
    if (version < PLAIN_VERSION) {
      // Every store is derived from the log, and its owner answers this by building it again.
      throw new DamagedData(name + " has the format of an earlier release");
    }
    long trailer = file.size() - TRAILER_BYTES;
    int length = file.readSealed(trailer, TRAILER_BYTES).getInt();
    ByteReader in = file.readSealed(trailer - length, length);
    int[] segments = new int[in.getSize()];
    for (int id = 0; id < segments.length; id++) {
      segments[id] = in.getSize();
    }
    @Nullable Directory[] directories = new Directory[segments.length];
    for (int id = 0; id < segments.length; id++) {
      directories[id] = segments[id] == 0 ? null : new Directory(in, segments[id]);
    }
    @Nullable ByteReader[] dictionaries = new ByteReader[segments.length];
    while (in.hasRemaining()) {
      dictionaries[in.getIndex(segments.length)] = new ByteReader(in.getSized());
    }
    return new Contents(Packing.Level.values()[version - PLAIN_VERSION], directories, dictionaries);
  }

  /** Whether the range's last four bytes are the checksum of the rest. */
  static boolean isIntact(byte[] bytes, int offset, int length) {
    int content = length - Integer.BYTES;
    return Bytes.getInt(bytes, offset + content) == Bytes.checksum(bytes, offset, content);
  }

  static void seal(ByteWriter out, int start) {
    out.putInt(Bytes.checksum(out.array(), start, out.size() - start));
  }
}
