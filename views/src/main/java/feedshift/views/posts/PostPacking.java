package feedshift.views.posts;

import feedshift.engine.Packing;
import feedshift.runtime.ByteReader;
import feedshift.views.bits.TextDecoder;
import feedshift.views.bits.TextModel;
import java.lang.ref.SoftReference;
import java.util.function.Supplier;

/**
 * Packs blocks of posts. Their events lose what the key already says, and their texts and URLs are
 * coded by a model that each file learns from its own first texts. See docs/formats/packing.md.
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

  /** A read of one post unpacks its whole block, at about a nanosecond a byte. */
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
    Decoders decoders = new Decoders(dictionary.getSized());
    return () -> new PostUnpacker(firstUrl, decoders);
  }

  /** A file's decoder takes 128 KiB, so a node with many files and little memory may forget it. */
  private static final class Decoders implements Supplier<TextDecoder> {
    private final byte[] model;
    private volatile SoftReference<TextDecoder> kept = new SoftReference<>(null);

    Decoders(byte[] model) {
      this.model = model;
    }

    @Override
    public TextDecoder get() {
      TextDecoder decoder = kept.get();
      if (decoder == null) {
        decoder = new TextDecoder(TextModel.read(new ByteReader(model)));
        kept = new SoftReference<>(decoder);
      }
      return decoder;
    }
  }
}
