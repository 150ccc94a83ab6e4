package feedshift.engine;

/** A cursor over some cells of one row, which are a block without a checksum. */
final class PartCursor extends BlockCursor implements Table.RowPart {
  void enter(byte[] bytes, int start, int length, long row) {
    enterBlock(bytes, start, length + Integer.BYTES, row);
  }

  @Override
  boolean enterBlockOf(long row, long column) {
    return true;
  }

  @Override
  boolean enterNextBlock() {
    return false;
  }
}
