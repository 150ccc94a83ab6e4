package feedshift.liststore;

import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.views.feeds.Chunk;

/**
 * The two sums that nearly all of a live step's appends are: a counter's, and one new entry before
 * a feed's short link. It works on copies of whole blocks, with no cursor.
 */
final class ShortSums {
  private static final int MOST_BLOCK_BYTES = 320;
  private static final int LONE_ENTRY_LINK_BYTES = 30;

  private final Blocks blocks;
  private final byte[] older = new byte[MOST_BLOCK_BYTES];
  private final byte[] newer = new byte[MOST_BLOCK_BYTES];
  private final byte[] link = new byte[2 * MOST_BLOCK_BYTES];
  private final ByteReader olderCell = new ByteReader();
  private final ByteReader newerCell = new ByteReader();
  private final ByteWriter sum = new ByteWriter();

  ShortSums(Blocks blocks) {
    this.blocks = blocks;
  }

  /** A new block with the sum of two cells, or 0 if they are long. */
  int sumCells(Table table, int block, int top) {
    int head = Blocks.headBytes(table);
    int olderLength = blocks.length(top);
    int newerLength = blocks.length(block);
    if (head + olderLength + newerLength > Math.min(MOST_BLOCK_BYTES, blocks.pieceBytes)) {
      return 0;
    }
    blocks.pages.readWords(top, older, head + olderLength);
    blocks.pages.readWords(block, newer, head + newerLength);
    ((Table.CellMerger) table.merger())
        .merge(
            olderCell.wrap(older, head, olderLength),
            newerCell.wrap(newer, head, newerLength),
            sum.clear().put(newer, 0, head));
    int length = sum.size() - head;
    blocks.allocator.use = CellSums.useFor(length, newerLength);
    // The last word is written whole.
    return length > blocks.pieceBytes
        ? 0
        : blocks.takeShort(sum.putLong(0).array(), 0, head, length);
  }

  /** Whether a feed's new link is one entry, which {@link #prepend} then takes. */
  boolean takesLoneEntry(int block) {
    if (blocks.length(block) != LONE_ENTRY_LINK_BYTES) {
      return false;
    }
    blocks.pages.readWords(block, newer, Blocks.ROW_HEAD_BYTES + LONE_ENTRY_LINK_BYTES);
    return newer[Blocks.ROW_HEAD_BYTES] == LONE_ENTRY_LINK_BYTES - 1
        && Chunk.isLoneEntry(newer, Blocks.ROW_HEAD_BYTES + 1);
  }

  /** A new block with that entry before a link's, or 0 if they must be merged. */
  int prepend(int top) {
    int head = Blocks.ROW_HEAD_BYTES;
    int topLength = blocks.length(top);
    if (head + topLength > MOST_BLOCK_BYTES
        || topLength + LONE_ENTRY_LINK_BYTES > blocks.pieceBytes) {
      return 0;
    }
    blocks.pages.readWords(top, older, head + topLength);
    ByteReader cells = olderCell.wrap(older, head, topLength);
    if (topLength == 0 || cells.getSize() != cells.remaining()) {
      return 0;
    }
    // The cell's size takes one byte or two, so the block's start is settled last.
    int cell =
        Chunk.prepend(newer, head + 1, older, cells.position(), cells.remaining(), link, head + 2);
    if (cell == 0) {
      return 0;
    }
    int start = cell < 0x80 ? 1 : 0;
    link[head] = (byte) (cell | 0x80);
    link[head + 1] = (byte) (cell < 0x80 ? cell : cell >>> 7);
    System.arraycopy(newer, 0, link, start, head);
    return blocks.takeShort(link, start, head, cell + 2 - start);
  }
}
