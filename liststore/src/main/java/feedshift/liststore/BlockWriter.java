package feedshift.liststore;

import feedshift.engine.CellSink;
import feedshift.engine.Packing;
import feedshift.engine.Table;
import feedshift.runtime.ByteWriter;
import feedshift.views.feeds.WithheldEntries;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Writes one key's cells into a new block, in the form that {@link Link} reads. Long content goes
 * out piece by piece, so no row is ever whole on the heap. Any call may throw {@link Pages.Full}.
 */
final class BlockWriter implements CellSink, WithheldEntries.Counter {
  private final Blocks blocks;
  private final ByteWriter buffer = new ByteWriter();
  private final IntArrayList offsets = new IntArrayList();
  private Table table;
  private boolean hasColumns;
  private long row;
  private long column;
  private int cells;
  private int flushed;
  private int firstPiece;
  private int lastPiece;
  private long replacedEntries;

  BlockWriter(Blocks blocks, Table any) {
    this.blocks = blocks;
    table = any;
  }

  BlockWriter start(Table table, long row, long column) {
    this.table = table;
    this.row = row;
    this.column = column;
    hasColumns = Link.hasColumns(table);
    cells = 0;
    flushed = 0;
    offsets.clear();
    buffer.clear();
    return this;
  }

  /** A table that is not read by row has just one cell in a block. */
  @Override
  public void add(long row, long column, byte[] value, int offset, int length) {
    if (hasColumns) {
      if (cells++ % Link.CELLS_PER_OFFSET == 0) {
        offsets.add(length());
      }
      buffer.putLong(column);
    }
    if (table.readByRow()) {
      buffer.putSized(value, offset, length);
    } else {
      buffer.put(value, offset, length);
    }
    flush(blocks.pieceBytes);
  }

  @Override
  public Packing.Level packingOfValues() {
    return blocks.packing.get();
  }

  @Override
  public boolean rewritesInPlace() {
    return true;
  }

  @Override
  public void addReplaced(long entries) {
    replacedEntries += entries;
  }

  /** How many feed entries its joins have dropped for references. */
  long replacedEntries() {
    return replacedEntries;
  }

  /** What the block takes if it is short, or else 0. */
  int shortBytes() {
    return firstPiece == 0 ? Blocks.headBytes(table) + length() : 0;
  }

  /** What the block takes with the cells so far, and half a unit for its rounding. */
  long storedBytes() {
    return Blocks.headBytes(table) + (long) length() + (1 << blocks.pages.unitBits) / 2;
  }

  /** Makes a short block in memory that the caller has. */
  int finishAt(int block) {
    blocks.begin(block, Blocks.SHORT, table, row, column, shortBytes());
    blocks.pages.write(block, Blocks.headBytes(table), buffer.array(), 0, length());
    return block;
  }

  /** Returns the block. */
  int finish() {
    if (firstPiece == 0) {
      return finishAt(blocks.allocator.take(shortBytes()));
    }
    int cellsLength = length();
    for (int i = 0; i < offsets.size(); i++) {
      buffer.putInt(offsets.getInt(i));
      flush(blocks.pieceBytes);
    }
    flush(0);
    int block = blocks.takeLong(table, row, column, firstPiece, flushed, cellsLength);
    firstPiece = 0;
    return block;
  }

  /** Frees what an unfinished block has taken. */
  void abandon() {
    blocks.free(firstPiece);
    firstPiece = 0;
  }

  private int length() {
    return Math.addExact(flushed, buffer.size());
  }

  /** Writes pieces until no more than so many bytes are left. */
  private void flush(int mostLeft) {
    int at = 0;
    while (buffer.size() - at > mostLeft) {
      int length = Math.min(blocks.pieceBytes, buffer.size() - at);
      int piece = blocks.take(Blocks.PIECE, table, row, column, Blocks.PIECE_HEAD_BYTES + length);
      blocks.pages.write(piece, Blocks.PIECE_HEAD_BYTES, buffer.array(), at, length);
      blocks.point(piece, Blocks.MORE, 0);
      if (firstPiece == 0) {
        firstPiece = piece;
      } else {
        blocks.point(lastPiece, Blocks.MORE, piece);
      }
      lastPiece = piece;
      at += length;
    }
    if (at > 0) {
      int left = buffer.size() - at;
      flushed += at;
      buffer.clear().put(buffer.array(), at, left);
    }
  }
}
