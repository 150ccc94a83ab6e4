package feedshift.engine;

import feedshift.runtime.ByteReader;
import feedshift.runtime.Pacer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Cuts cells into blocks and blocks into segments, for memory and files alike. */
final class BlockRunBuilder implements RunBuilder, CellSink {
  /** Where the blocks go. */
  interface Output {
    /** Whether the segment ends before another block. */
    boolean isFull(SegmentDraft segment);

    /** What is to hear of each of the table's values, if anything. */
    default CellIndex.@Nullable Sizes startTable(Table table) {
      return null;
    }

    /** How the table's cells are to be packed, if at all. */
    default @Nullable Packing packingOf(Table table) {
      return null;
    }

    /** How far it packs the tables that have a packing. */
    default Packing.Level level() {
      return Packing.Level.NONE;
    }

    /** Comes after the last segment of a table whose blocks are packed. */
    default void addDictionary(Table table, byte[] dictionary) {}

    void addBlock(byte[] block, int length);

    void endSegment(Table table, SegmentDraft segment);

    /** There is at least one segment. */
    Run finish();

    void discard();
  }

  private static final int CELL_BLOCK_BYTES = 512;
  private static final int CELL_BLOCK_CELLS = 24;
  private static final int ROW_BLOCK_BYTES = 1024;
  private static final int WHOLE_ROW_BLOCK_BYTES = 2560;

  private final Output output;
  private final WorkMeter meter;
  private final BlockWriter block = new BlockWriter();
  private final SegmentDraft segment = new SegmentDraft();
  private final ByteReader counted = new ByteReader();
  private @Nullable Table table;
  private CellIndex.@Nullable Sizes sizes;
  private Packing.@Nullable ValuePacker valuePacker;
  private @Nullable PackedBlockWriter packed;
  private int blockBytes;
  private int blockCells;
  private int cellsInBlock;
  private int lastTableId = -1;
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
    checkOrder(next, ended ? Integer.MAX_VALUE : lastTableId);
    endTable();
    lastTableId = next.id();
    table = next;
    sizes = output.startTable(next);
    // A point read copies and walks a whole block, while a row read uses most of what it copies.
    int rowBytes =
        next.merger() instanceof Table.RowMerger ? WHOLE_ROW_BLOCK_BYTES : ROW_BLOCK_BYTES;
    blockBytes = next.readByRow() ? rowBytes : CELL_BLOCK_BYTES;
    blockCells = next.readByRow() ? Integer.MAX_VALUE : CELL_BLOCK_CELLS;
    valuePacker = null;
    packed = null;
    switch (output.packingOf(next)) {
      case null -> {}
      case Packing.OfValues packing -> valuePacker = packing.newPacker(output.level());
      case Packing.OfBlocks packing -> {
        packed = new PackedBlockWriter(packing);
        blockBytes = packing.valueBytes();
        blockCells = CellList.MOST_CELLS;
      }
    }
    lastRow = -1;
    return this;
  }

  @Override
  public void add(long row, long column, byte[] value, int offset, int length) {
    if (valuePacker == null) {
      store(row, column, value, offset, length);
    } else {
      valuePacker.pack(counted.wrap(value, offset, length));
      store(row, column, counted.array(), counted.position(), counted.remaining());
    }
  }

  @Override
  public Packing.Level packingOfValues() {
    return valuePacker == null ? Packing.Level.NONE : output.level();
  }

  private void store(long row, long column, byte[] value, int offset, int length) {
    Table current = checkOrder(table, row, column, lastRow, lastColumn);
    int filled = packed == null ? block.size() : packed.valueBytes();
    boolean newRow = row != lastRow;
    if (cellsInBlock > 0 && (cellsInBlock == blockCells || filled + length > blockBytes)) {
      endBlock();
      if (output.isFull(segment)) {
        endSegment(current);
      }
    }
    if (cellsInBlock++ == 0) {
      segment.rows.add(row);
      segment.columns.add(newRow ? 0 : column);
    }
    if (packed != null) {
      packed.add(row, column, value, offset, length);
    } else if (cellsInBlock == 1) {
      block.add(0, column, value, offset, length);
    } else {
      block.add(row - lastRow, newRow ? column : column - lastColumn, value, offset, length);
    }
    if (newRow || !current.readByRow() || segment.hashes.isEmpty()) {
      segment.hashes.add(Filter.hash(current, row, column));
    }
    if (sizes != null) {
      sizes.add(row, counted.wrap(value, offset, length));
    }
    lastRow = row;
    lastColumn = column;
    meter.count(length);
  }

  static void checkOrder(Table next, int lastTableId) {
    if (next.id() <= lastTableId) {
      throw new IllegalStateException("table " + next.name() + " is out of order");
    }
  }

  /** Returns the table, which is null once the run has ended. */
  static Table checkOrder(
      @Nullable Table table, long row, long column, long lastRow, long lastColumn) {
    Objects.requireNonNull(table, "the run has ended");
    if ((row | column) < 0 || row < lastRow || (row == lastRow && column <= lastColumn)) {
      throw new IllegalArgumentException(
          "%s: key %d/%d is negative or out of order".formatted(table.name(), row, column));
    }
    return table;
  }

  private void endBlock() {
    int length = packed == null ? block.seal() : packed.seal();
    output.addBlock(packed == null ? block.array() : packed.array(), length);
    segment.offsets.add(segment.blockBytes() + length);
    cellsInBlock = 0;
  }

  private void endSegment(Table of) {
    output.endSegment(of, segment);
    segment.clear();
    hasCells = true;
  }

  private void endTable() {
    if (table != null && cellsInBlock > 0) {
      endBlock();
      endSegment(table);
      if (packed != null) {
        output.addDictionary(table, packed.dictionary());
      }
    }
    table = null;
  }

  @Override
  public Run finish() {
    if (ended) {
      throw new IllegalStateException("the run has ended");
    }
    endTable();
    Run run = hasCells ? output.finish() : MemoryRun.EMPTY;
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
