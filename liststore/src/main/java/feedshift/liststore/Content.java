package feedshift.liststore;

import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Reads a block's content through a small window on the heap. One serves many blocks in turn. */
final class Content {
  private static final int LEAST_WINDOW_BYTES = 512;

  private static final int SLACK_BYTES = 2 * Long.BYTES;

  private final Blocks blocks;
  private final ByteReader reader = new ByteReader();

  /** A long block, and as many of its pieces as reads have passed. Empty for a short one. */
  private final IntArrayList chain = new IntArrayList(0);

  private byte[] window = {};
  private int block;
  private int headBytes;
  private int length;
  private int from;
  private int to;

  Content(Blocks blocks) {
    this.blocks = blocks;
  }

  Content open(Table table, int block) {
    this.block = block;
    headBytes = Blocks.headBytes(table);
    length = blocks.length(block);
    from = 0;
    to = 0;
    chain.clear();
    if (blocks.type(block) == Blocks.LONG) {
      chain.add(block);
    }
    return this;
  }

  int length() {
    return length;
  }

  ByteReader all() {
    return read(0, length);
  }

  /** So many bytes, or all that are left. The reader is good until the next call. */
  ByteReader read(int at, int wanted) {
    int count = Math.min(wanted, length - at);
    if (at < from || at + count > to) {
      fill(at, Math.min(Math.max(count, LEAST_WINDOW_BYTES), length - at));
    }
    return reader.wrap(window, at - from, count);
  }

  private void fill(int at, int count) {
    // A packed chunk's reader takes whole words.
    if (window.length < count + SLACK_BYTES) {
      window = new byte[count + count / 2 + SLACK_BYTES];
    }
    from = at;
    to = at + count;
    if (chain.isEmpty()) {
      blocks.pages.read(block, headBytes + at, window, 0, count);
      return;
    }
    for (int next = from; next < to; ) {
      int piece = 1 + next / blocks.pieceBytes;
      while (chain.size() <= piece) {
        chain.add(blocks.pointer(chain.topInt(), Blocks.MORE));
      }
      int within = next % blocks.pieceBytes;
      int part = Math.min(to - next, blocks.pieceBytes - within);
      blocks.pages.read(
          chain.getInt(piece), Blocks.PIECE_HEAD_BYTES + within, window, next - from, part);
      next += part;
    }
  }
}
