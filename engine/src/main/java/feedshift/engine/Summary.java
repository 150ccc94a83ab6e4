package feedshift.engine;

import feedshift.runtime.ByteWriter;
import java.nio.ByteBuffer;

/** The layout of a file segment's filter and block index, which are searched as they are stored. */
final class Summary {
  /** A segment ends once its summary is this large, so one small read answers for any key. */
  static final int USUAL_BYTES = 8 << 10;

  /** The last block's keys may take a summary past the usual size, but never to this one. */
  static final int MOST_BYTES = 16 << 10;

  private static final int BLOCK_END = 16;
  private static final int INDEX_ENTRY_BYTES = 20;

  /** Where a block is in its file. */
  static final class Block {
    int segment;
    int number;
    long position;
    int length;
    long firstRow;
  }

  private Summary() {}

  /** The stored length, with the checksum. */
  static int bytes(int filterLines, int blocks) {
    return filterLines * Filter.LINE_BYTES + blocks * INDEX_ENTRY_BYTES + Integer.BYTES;
  }

  static void write(SegmentDraft segment, ByteWriter out) {
    int start = out.size();
    for (long word : Filter.build(segment.hashes)) {
      out.putLong(word);
    }
    for (int block = 0; block < segment.blocks(); block++) {
      out.putLong(segment.rows.getLong(block)).putLong(segment.columns.getLong(block));
      out.putInt(segment.offsets.getInt(block + 1));
    }
    RowFile.seal(out, start);
  }

  /** The number of the only block that can hold the key, by the summary at {@code at}. */
  static int blockOf(
      ByteBuffer bytes, int at, Directory directory, int segment, long row, long column) {
    int index = at + directory.filterLines(segment) * Filter.LINE_BYTES;
    return StoredKeys.floor(
        bytes, index, INDEX_ENTRY_BYTES, directory.blocks(segment), row, column);
  }

  static void describe(
      ByteBuffer bytes, int at, Directory directory, int segment, int number, Block into) {
    int entry =
        at + directory.filterLines(segment) * Filter.LINE_BYTES + number * INDEX_ENTRY_BYTES;
    int start = number == 0 ? 0 : bytes.getInt(entry - INDEX_ENTRY_BYTES + BLOCK_END);
    into.segment = segment;
    into.number = number;
    into.position = directory.position(segment) + start;
    into.length = bytes.getInt(entry + BLOCK_END) - start;
    into.firstRow = bytes.getLong(entry + StoredKeys.ROW);
  }
}
