package feedshift.views.posts;

import static feedshift.views.posts.PostPacking.HAS_BODY;
import static feedshift.views.posts.PostPacking.HAS_POST;
import static feedshift.views.posts.PostPacking.HAS_REST;
import static feedshift.views.posts.PostPacking.HAS_TEXT;
import static feedshift.views.posts.PostPacking.HAS_URL;
import static feedshift.views.posts.PostPacking.ID_IS_COLUMN;
import static feedshift.views.posts.PostPacking.KIND_BITS;

import feedshift.engine.CellList;
import feedshift.engine.Packing;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.views.bits.BitReader;
import feedshift.views.bits.KeyCode;
import feedshift.views.bits.SymbolTable;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link PostPacker} wrote. */
final class PostUnpacker implements Packing.Unpacker {
  private final byte[] firstUrl;
  private final @Nullable SymbolTable symbols;
  private final BitReader bits = new BitReader();
  private final KeyCode keys = new KeyCode();
  private final EventFields event = new EventFields();
  private final ByteReader texts = new ByteReader();
  private byte[] decoded = {};

  PostUnpacker(byte[] firstUrl, @Nullable SymbolTable symbols) {
    this.firstUrl = firstUrl;
    this.symbols = symbols;
  }

  @Override
  public void unpack(ByteReader block, long firstRow, CellList cells) {
    readTexts(block);
    int count = keys.read(bits.wrap(block.array(), block.position()), firstRow, cells);
    event.time = 0;
    for (int i = 0; i < count; i++) {
      for (int kind; (kind = bits.getInt(KIND_BITS)) != PostPacking.END; ) {
        if (kind == PostPacking.EVENT) {
          readEvent(cells.row(i), cells.column(i), cells.values());
        } else {
          copyBytes((int) bits.getNumber(), cells.values());
        }
      }
      cells.endCell();
    }
  }

  private void readTexts(ByteReader block) {
    long head = block.getVarLong();
    int length = Math.toIntExact(head >>> 1);
    if ((head & 1) == 0) {
      texts.wrap(block.array(), block.skip(length), length);
      return;
    }
    if (decoded.length < length + Long.BYTES) {
      decoded = new byte[Math.max(length, PostPacking.BLOCK_BYTES) + Long.BYTES];
    }
    Objects.requireNonNull(symbols).decode(block, decoded);
    texts.wrap(decoded, 0, length);
  }

  private void readEvent(long row, long column, ByteWriter out) {
    event.flags = bits.getInt(PostPacking.FLAG_BITS);
    event.typeCode = bits.getInt(PostPacking.TYPE_BITS);
    event.id = event.has(ID_IS_COLUMN) ? column : bits.getNumber();
    event.subject = bits.getNumber();
    long step = bits.getNumber();
    event.time += step >>> 1 ^ -(step & 1);
    event.post = !event.has(HAS_POST) || bits.getFlag() ? column : bits.get(Long.SIZE);
    event.rating = event.has(HAS_BODY) ? bits.getInt(PostPacking.RATING_BITS) : 0;
    event.textLength = numberIf(HAS_TEXT);
    int shared = numberIf(HAS_URL);
    event.urlLength = shared + numberIf(HAS_URL);
    event.restLength = numberIf(HAS_REST);

    event.writeHead(row, out);
    if (event.has(HAS_BODY)) {
      out.putByte(event.rating).putByte(event.has(HAS_TEXT) ? 1 : 0);
      if (event.has(HAS_TEXT)) {
        out.putSized(texts.array(), texts.skip(event.textLength), event.textLength);
      }
      out.putByte(event.has(HAS_URL) ? 1 : 0);
      if (event.has(HAS_URL)) {
        out.putVarLong(event.urlLength).put(firstUrl, 0, shared);
        out.put(texts.array(), texts.skip(event.urlLength - shared), event.urlLength - shared);
      }
    }
    copyBytes(event.restLength, out);
  }

  private int numberIf(int flag) {
    return event.has(flag) ? (int) bits.getNumber() : 0;
  }

  private void copyBytes(int length, ByteWriter out) {
    for (int i = 0; i < length; i++) {
      out.putByte(bits.getInt(Byte.SIZE));
    }
  }
}
