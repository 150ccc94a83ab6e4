package feedshift.engine;

import feedshift.runtime.Pacer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Cuts cells into blocks and blocks into segments, for memory and files alike. */
final class BlockRunBuilder implements RunBuilder, CellSink {
  /** Where the blocks go. */
  interface Output {
    /** A segment ends once its blocks take this much. */
    int segmentBytes();

    void addBlock(byte[] block, int length);

    Segment endSegment(KeyIndex keys, int[] offsets, long[] filter);

    /** Takes each table's segments, by table id. There is at least one segment. */
    Run finish(List<List<Segment>> tables);

    void discard();
  }

  private static final int CELL_BLOCK_BYTES = 512;
  private static final int CELL_BLOCK_CELLS = 24;
  private static final int ROW_BLOCK_BYTES = 1024;
  private static final int WHOLE_ROW_BLOCK_BYTES = 2560;
  private static final int SEGMENT_KEYS = 120_000;

  private final Output output;
  private final WorkMeter meter;
  private final BlockWriter block = new BlockWriter();
  private final List<List<Segment>> tables = new ArrayList<>();
  private final LongArrayList blockRows = new LongArrayList();
  private final LongArrayList blockColumns = new LongArrayList();
  private final IntArrayList blockOffsets = new IntArrayList();
  private final LongArrayList hashes = new LongArrayList();
  private @Nullable Table table;
  private int blockBytes;
  private int blockCells;
  private int cellsInBlock;
  private int segmentSize;
  private long lastRow;
  private long lastColumn;
  private boolean hasCells;
  private boolean ended;

  BlockRunBuilder(Output output, Pacer pacer) {
    this.output = output;
    meter = new WorkMeter(pacer);
  }

  @Override
  public CellSink table(Table next) {
    if (ended || next.id() < tables.size()) {
      throw new IllegalStateException("table " + next.name() + " is out of order");
    }
    endTable();
    while (tables.size() <= next.id()) {
      tables.add(new ArrayList<>());
    }
    table = next;
    // A point read copies and walks a whole block, while a row read uses most of what it copies.
    int rowBytes =
        next.merger() instanceof Table.RowMerger ? WHOLE_ROW_BLOCK_BYTES : ROW_BLOCK_BYTES;
    blockBytes = next.readByRow() ? rowBytes : CELL_BLOCK_BYTES;
    blockCells = next.readByRow() ? Integer.MAX_VALUE : CELL_BLOCK_CELLS;
    lastRow = -1;
    return this;
  }

  @Override
  public void add(long row, long column, byte[] value, int offset, int length) {
    Table current = Objects.requireNonNull(table, "the run has ended");
    boolean newRow = row != lastRow;
    if ((row | column) < 0 || row < lastRow || (!newRow && column <= lastColumn)) {
      throw new IllegalArgumentException(
          "%s: key %d/%d is negative or out of order".formatted(current.name(), row, column));
    }
    if (cellsInBlock > 0 && (cellsInBlock == blockCells || block.size() + length > blockBytes)) {
      endBlock();
      if (segmentSize >= output.segmentBytes() || hashes.size() >= SEGMENT_KEYS) {
        endSegment();
      }
    }
    if (cellsInBlock++ == 0) {
      blockRows.add(row);
      blockColumns.add(newRow ? 0 : column);
      blockOffsets.add(segmentSize);
      block.add(0, column, value, offset, length);
    } else {
      block.add(row - lastRow, newRow ? column : column - lastColumn, value, offset, length);
    }
    if (newRow || !current.readByRow() || hashes.isEmpty()) {
      hashes.add(Filter.hash(current, row, column));
    }
    lastRow = row;
    lastColumn = column;
    meter.count(length);
  }

  private void endBlock() {
    int length = block.seal();
    output.addBlock(block.array(), length);
    segmentSize += length;
    cellsInBlock = 0;
  }

  private void endSegment() {
    blockOffsets.add(segmentSize);
    KeyIndex keys = new KeyIndex(blockRows.toLongArray(), blockColumns.toLongArray());
    tables.getLast().add(output.endSegment(keys, blockOffsets.toIntArray(), Filter.build(hashes)));
    blockRows.clear();
    blockColumns.clear();
    blockOffsets.clear();
    hashes.clear();
    segmentSize = 0;
    hasCells = true;
  }

  private void endTable() {
    if (cellsInBlock > 0) {
      endBlock();
      endSegment();
    }
    table = null;
  }

  @Override
  public Run finish() {
    if (ended) {
      throw new IllegalStateException("the run has ended");
    }
    endTable();
    Run run = hasCells ? output.finish(tables) : MemoryRun.EMPTY;
    ended = true;
    return run;
  }

  @Override
  public void close() {
    if (!ended) {
      ended = true;
      table = null;
      output.discard();
    }
  }
}
