package feedshift.engine;

import feedshift.runtime.ByteReader;
import feedshift.runtime.Bytes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads blocks: in place if they are in memory, and else through a verified copy from a file. */
final class BlockCursor implements Cells {
  private static final byte[] NO_BYTES = {};

  /** By a field's width in bytes. */
  private static final long[] MASKS = new long[16];

  static {
    Arrays.setAll(MASKS, width -> width >= Long.BYTES ? -1L : (1L << (8 * width)) - 1);
  }

  private final @Nullable RunTable table;
  private final @Nullable FileWindow file;
  private final ByteReader value = new ByteReader(NO_BYTES);
  private byte[] bytes = NO_BYTES;
  private int segmentIndex;
  private int blockIndex = -1;
  private boolean loaded;
  private long blockRow;
  private int blockStart;
  private int blockEnd;
  private int valueStart;
  private int nextCell;
  private long row;
  private long column;

  /** A null table has no cells, and a null file means that the blocks are in memory. */
  BlockCursor(@Nullable RunTable table, @Nullable FileWindow file) {
    this.table = table;
    this.file = file;
  }

  @Override
  public boolean seek(long wantedRow, long wantedColumn) {
    if (table == null) {
      return false;
    }
    int segment = table.segmentOf(wantedRow, wantedColumn);
    int block = table.segment(segment).keys().floor(wantedRow, wantedColumn);
    if (!loaded || segment != segmentIndex || block != blockIndex) {
      load(table, segment, block);
    } else if (!isBefore(wantedRow, wantedColumn)) {
      rewind();
    }
    while (next()) {
      if (!isBefore(wantedRow, wantedColumn)) {
        return true;
      }
    }
    return false;
  }

  private boolean isBefore(long otherRow, long otherColumn) {
    return row < otherRow || (row == otherRow && column < otherColumn);
  }

  @Override
  public boolean next() {
    if (nextCell >= blockEnd && !loadNextBlock()) {
      return false;
    }
    byte[] in = bytes;
    int at = nextCell;
    int rowWidth = (in[at] >> 4) & 15;
    int columnWidth = in[at] & 15;
    int length = in[at + 1] & 0xff;
    row += Bytes.getLong(in, at + 2) & MASKS[rowWidth];
    long sameRow = (rowWidth - 1L) >> 63;
    column = (column & sameRow) + (Bytes.getLong(in, at + 2 + rowWidth) & MASKS[columnWidth]);
    at += 2 + rowWidth + columnWidth;
    if (length == BlockWriter.LONG_VALUE) {
      length = Bytes.getInt(in, at);
      at += Integer.BYTES;
    }
    valueStart = at;
    nextCell = at + length;
    return true;
  }

  private boolean loadNextBlock() {
    if (table == null) {
      return false;
    }
    if (blockIndex + 1 < table.segment(segmentIndex).blocks()) {
      load(table, segmentIndex, blockIndex + 1);
    } else if (segmentIndex + 1 < table.size()) {
      load(table, segmentIndex + 1, 0);
    } else {
      return false;
    }
    return true;
  }

  private void load(RunTable from, int segmentNumber, int block) {
    Segment segment = from.segment(segmentNumber);
    int offset = segment.offsets()[block];
    int length = segment.offsets()[block + 1] - offset;
    byte[] memory = segment.memory();
    if (file == null || memory.length > 0) {
      bytes = memory;
      blockStart = offset;
    } else {
      // If the read fails, nothing of the buffer may be used again.
      loaded = false;
      blockEnd = 0;
      blockStart = file.load(segment, block);
      bytes = file.bytes();
    }
    blockEnd = blockStart + length - Integer.BYTES;
    blockRow = segment.keys().row(block);
    segmentIndex = segmentNumber;
    blockIndex = block;
    loaded = true;
    rewind();
  }

  private void rewind() {
    nextCell = blockStart;
    row = blockRow;
    column = 0;
  }

  @Override
  public long row() {
    return row;
  }

  @Override
  public long column() {
    return column;
  }

  @Override
  public ByteReader value() {
    return value.wrap(bytes, valueStart, nextCell - valueStart);
  }
}
