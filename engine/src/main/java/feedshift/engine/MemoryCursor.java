package feedshift.engine;

import org.jspecify.annotations.Nullable;

/** A cursor over a table in a memory run, which reads its blocks in place. */
final class MemoryCursor extends BlockCursor {
  private final @Nullable MemoryTable table;
  private int segmentNumber;
  private int blockNumber = -1;

  /** A null table has no cells. */
  MemoryCursor(@Nullable MemoryTable table) {
    this.table = table;
  }

  @Override
  boolean enterBlockOf(long row, long column) {
    if (table == null) {
      return false;
    }
    int segment = table.segmentOf(row, column);
    int block = table.segment(segment).keys().floor(row, column);
    if (segment != segmentNumber || block != blockNumber) {
      enter(table, segment, block);
    }
    return true;
  }

  @Override
  boolean enterNextBlock() {
    if (table == null) {
      return false;
    }
    if (blockNumber + 1 < table.segment(segmentNumber).blocks()) {
      enter(table, segmentNumber, blockNumber + 1);
    } else if (segmentNumber + 1 < table.size()) {
      enter(table, segmentNumber + 1, 0);
    } else {
      return false;
    }
    return true;
  }

  private void enter(MemoryTable from, int number, int block) {
    Segment segment = from.segment(number);
    int offset = segment.offsets()[block];
    segmentNumber = number;
    blockNumber = block;
    enterBlock(
        segment.memory(), offset, segment.offsets()[block + 1] - offset, segment.keys().row(block));
  }
}
