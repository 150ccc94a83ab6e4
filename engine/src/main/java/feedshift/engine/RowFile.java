package feedshift.engine;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import feedshift.runtime.DiskFile;
import feedshift.runtime.NewerFormat;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The parts of a row file around its blocks. See docs/formats/row-files.md. */
final class RowFile {
  static final int VERSION = 1;
  static final byte[] NO_MEMORY = {};
  private static final int MAGIC = 0x57525346;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;
  private static final int TRAILER_BYTES = 2 * Integer.BYTES;

  private RowFile() {}

  static void writeHeader(ByteWriter out) {
    int start = out.size();
    seal(out.putInt(MAGIC).putInt(VERSION), start);
  }

  /** Writes a segment's index and filter, which follow its blocks. */
  static void writeSummary(Segment segment, ByteWriter out) {
    int start = out.size();
    out.putVarLong(segment.blocks());
    long lastRow = 0;
    for (int block = 0; block < segment.blocks(); block++) {
      long row = segment.keys().row(block);
      out.putVarLong(row - lastRow).putVarLong(segment.keys().column(block));
      out.putVarLong(segment.offsets()[block + 1] - segment.offsets()[block]);
      lastRow = row;
    }
    out.putVarLong(segment.filter().length);
    for (long word : segment.filter()) {
      out.putLong(word);
    }
    seal(out, start);
  }

  /** Ends the file. The lengths are those of all summaries, in the order they were written. */
  static void writeDirectory(
      List<List<Segment>> tables, IntArrayList summaryLengths, ByteWriter out) {
    int start = out.size();
    int written = 0;
    out.putVarLong(tables.size());
    for (List<Segment> table : tables) {
      out.putVarLong(table.size());
      for (Segment segment : table) {
        out.putVarLong(segment.position()).putVarLong(segment.offsets()[segment.blocks()]);
        out.putVarLong(summaryLengths.getInt(written++));
      }
    }
    seal(out, start);
    int trailer = out.size();
    seal(out.putInt(trailer - start), trailer);
  }

  /** Reads and verifies all but the blocks, and gives each table's segments by table id. */
  static List<List<Segment>> readSegments(String name, DiskFile file) {
    ByteReader header = readSealed(name, file, 0, HEADER_BYTES);
    if (header.getInt() != MAGIC) {
      throw new DamagedData(name + " is not a row file");
    }
    NewerFormat.check(name, header.getInt(), VERSION);
    long trailer = file.size() - TRAILER_BYTES;
    int length = readSealed(name, file, trailer, TRAILER_BYTES).getInt();
    ByteReader directory = readSealed(name, file, trailer - length, length);
    List<List<Segment>> tables = new ArrayList<>();
    for (int tablesLeft = directory.getSize(); tablesLeft > 0; tablesLeft--) {
      List<Segment> table = new ArrayList<>();
      for (int left = directory.getSize(); left > 0; left--) {
        long position = directory.getVarLong();
        long summary = position + directory.getVarLong();
        table.add(
            readSummary(
                readSealed(name, file, summary, directory.getIndex(Integer.MAX_VALUE)), position));
      }
      tables.add(table);
    }
    return tables;
  }

  private static Segment readSummary(ByteReader in, long position) {
    int blocks = in.getSize();
    long[] rows = new long[blocks];
    long[] columns = new long[blocks];
    int[] offsets = new int[blocks + 1];
    long row = 0;
    for (int block = 0; block < blocks; block++) {
      row += in.getVarLong();
      rows[block] = row;
      columns[block] = in.getVarLong();
      offsets[block + 1] = offsets[block] + in.getIndex(Integer.MAX_VALUE);
    }
    long[] filter = new long[in.getSize()];
    Arrays.setAll(filter, _ -> in.getLong());
    return new Segment(new KeyIndex(rows, columns), offsets, filter, NO_MEMORY, position);
  }

  /** Whether the range's last four bytes are the checksum of the rest. */
  static boolean isIntact(byte[] bytes, int offset, int length) {
    int content = length - Integer.BYTES;
    return Bytes.getInt(bytes, offset + content) == Bytes.checksum(bytes, offset, content);
  }

  private static void seal(ByteWriter out, int start) {
    out.putInt(Bytes.checksum(out.array(), start, out.size() - start));
  }

  private static ByteReader readSealed(String name, DiskFile file, long position, int length) {
    if (position < 0 || length <= Integer.BYTES || position + length > file.size()) {
      throw new DamagedData(name + " is cut short");
    }
    byte[] bytes = new byte[length];
    file.read(position, bytes, 0, length);
    if (!isIntact(bytes, 0, length)) {
      throw new DamagedData(name + " fails its checksum at byte " + position);
    }
    return new ByteReader(bytes, 0, length - Integer.BYTES);
  }
}
