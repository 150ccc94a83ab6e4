package feedshift.liststore;

import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;

/**
 * Reads a cell of a table that is not read by row. That is nearly always one block, but see {@link
 * CellSums}. One of these serves many cells in turn, and a reader is good until the next call.
 */
final class StoredCell {
  private final Blocks blocks;
  private final Content newest;

  StoredCell(Blocks blocks) {
    this.blocks = blocks;
    newest = new Content(blocks);
  }

  ByteReader read(Table table, int top) {
    ByteReader value = newest.open(table, top).all();
    for (int block = top; (block = blocks.below(table, block)) != 0; ) {
      ByteWriter sum = new ByteWriter();
      ((Table.CellMerger) table.merger())
          .merge(new Content(blocks).open(table, block).all(), value, sum);
      value = new ByteReader(sum.array(), 0, sum.size());
    }
    return value;
  }
}
