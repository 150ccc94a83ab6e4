package feedshift.views.posts;

import feedshift.engine.Packing;
import feedshift.runtime.ByteReader;
import feedshift.views.bits.SymbolTable;
import java.util.function.Supplier;

/**
 * Packs blocks of posts. Their events lose what the key already says, and their texts and URLs are
 * coded by symbols that each file learns from its own first texts. See docs/formats/packing.md.
 */
final class PostPacking implements Packing.OfBlocks {
  /** A cell is a series of items, each of which starts with its kind. */
  static final int KIND_BITS = 2;

  static final int END = 0;
  static final int EVENT = 1;

  /** The rest of the cell, as it is. */
  static final int BYTES = 2;

  /** An event's flags, over which its type stands. */
  static final int ID_IS_COLUMN = 1;

  static final int HAS_POST = 2;
  static final int HAS_BODY = 4;
  static final int HAS_TEXT = 8;
  static final int HAS_URL = 16;
  static final int HAS_REST = 32;
  static final int FLAG_BITS = 6;
  static final int TYPE_BITS = 3;
  static final int RATING_BITS = 3;

  /** A read of one post unpacks its whole block. */
  static final int BLOCK_BYTES = 1280;

  @Override
  public int valueBytes() {
    return BLOCK_BYTES;
  }

  @Override
  public BlockPacker newPacker() {
    return new PostPacker();
  }

  @Override
  public Supplier<Unpacker> open(ByteReader dictionary) {
    byte[] firstUrl = dictionary.getSized();
    SymbolTable symbols = dictionary.hasRemaining() ? SymbolTable.read(dictionary) : null;
    return () -> new PostUnpacker(firstUrl, symbols);
  }
}
