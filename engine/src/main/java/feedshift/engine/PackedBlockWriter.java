package feedshift.engine;

import feedshift.runtime.ByteWriter;

/** Collects the cells of one block at a time, and packs them when the block ends. */
final class PackedBlockWriter {
  private final Packing.BlockPacker packer;
  private final CellList cells;
  private final ByteWriter block = new ByteWriter();

  PackedBlockWriter(Packing.OfBlocks packing) {
    packer = packing.newPacker();
    cells = new CellList(packing.valueBytes());
  }

  int valueBytes() {
    return cells.values().size();
  }

  void add(long row, long column, byte[] value, int offset, int length) {
    cells.values().put(value, offset, length);
    cells.setKey(cells.size(), row, column);
    cells.endCell();
  }

  /** Packs and seals the block, and returns its length. The next cell starts a new block. */
  int seal() {
    packer.pack(cells, block.clear());
    RowFile.seal(block, 0);
    cells.clear();
    return block.size();
  }

  /** Holds the block that was sealed last. */
  byte[] array() {
    return block.array();
  }

  byte[] dictionary() {
    ByteWriter out = new ByteWriter();
    packer.writeDictionary(out);
    return out.toArray();
  }
}
