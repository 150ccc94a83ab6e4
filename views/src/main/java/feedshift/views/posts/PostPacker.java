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
import feedshift.views.bits.BitWriter;
import feedshift.views.bits.KeyCode;
import feedshift.views.bits.SymbolLearning;
import feedshift.views.bits.TextEncoder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes one file's blocks of a {@link PostPacking}. Its dictionary comes only from posts that are
 * in the same file, so nothing of a text outlasts the files that hold it.
 */
final class PostPacker implements Packing.BlockPacker {
  /** The texts that come before the symbols are learned, and are stored as they are. */
  private static final int SAMPLE_BYTES = 256 << 10;

  private final BitWriter bits = new BitWriter();
  private final KeyCode keys = new KeyCode();
  private final EventFields event = new EventFields();
  private final ByteReader cell = new ByteReader();
  private final ByteWriter texts = new ByteWriter();
  private final ByteWriter sample = new ByteWriter();
  private final ByteWriter coded = new ByteWriter();
  private @Nullable TextEncoder encoder;

  /** An app's URLs mostly begin alike. */
  private byte[] firstUrl = {};

  private long lastTime;

  @Override
  public void pack(CellList cells, ByteWriter out) {
    // An event's bits are fewer than twice its own, however short it is.
    int mostBytes =
        2 * cells.values().size() + cells.size() * (KeyCode.MOST_KEY_BYTES + Long.BYTES);
    keys.write(cells, bits.start(KeyCode.MOST_HEAD_BYTES + mostBytes));
    texts.clear();
    lastTime = 0;
    for (int i = 0; i < cells.size(); i++) {
      for (cells.value(i, cell); event.read(cell, cells.row(i)); ) {
        putEvent(cells.column(i));
      }
      if (cell.hasRemaining()) {
        bits.put(PostPacking.BYTES, KIND_BITS).putNumber(cell.remaining());
        putBytes(cell.position(), cell.remaining());
      }
      bits.put(PostPacking.END, KIND_BITS);
    }
    writeTexts(out);
    bits.endIn(out);
  }

  private void putEvent(long column) {
    int flags = event.flags | (event.id == column ? ID_IS_COLUMN : 0);
    bits.put(PostPacking.EVENT, KIND_BITS).put(flags, PostPacking.FLAG_BITS);
    bits.put(event.typeCode, PostPacking.TYPE_BITS);
    if (event.id != column) {
      bits.putNumber(event.id);
    }
    long step = event.time - lastTime;
    lastTime = event.time;
    bits.putNumber(event.subject).putNumber(step << 1 ^ step >> 63);
    if (event.has(HAS_POST)) {
      bits.putFlag(event.post == column);
      if (event.post != column) {
        bits.put(event.post, Long.SIZE);
      }
    }
    if (event.has(HAS_BODY)) {
      bits.put(event.rating, PostPacking.RATING_BITS);
    }
    if (event.has(HAS_TEXT)) {
      bits.putNumber(event.textLength);
      texts.put(cell.array(), event.textAt, event.textLength);
    }
    if (event.has(HAS_URL)) {
      putUrl(cell.array(), event.urlAt, event.urlAt + event.urlLength);
    }
    if (event.has(HAS_REST)) {
      bits.putNumber(event.restLength);
      putBytes(event.restAt, event.restLength);
    }
  }

  private void putUrl(byte[] bytes, int from, int to) {
    if (firstUrl.length == 0) {
      firstUrl = Arrays.copyOfRange(bytes, from, to);
    }
    int differsAt = Arrays.mismatch(bytes, from, to, firstUrl, 0, firstUrl.length);
    int shared = differsAt < 0 ? to - from : differsAt;
    bits.putNumber(shared).putNumber(to - from - shared);
    texts.put(bytes, from + shared, to - from - shared);
  }

  private void putBytes(int from, int length) {
    for (int at = from; at < from + length; at++) {
      bits.put(cell.array()[at] & 0xff, Byte.SIZE);
    }
  }

  private void writeTexts(ByteWriter out) {
    int length = texts.size();
    if (encoder != null) {
      encoder.encode(texts.array(), length, coded.clear());
      if (coded.size() < length) {
        out.putVarLong(2L * length + 1).put(coded.array(), 0, coded.size());
        return;
      }
    }
    out.putVarLong(2L * length).put(texts.array(), 0, length);
    if (encoder == null && sample.put(texts.array(), 0, length).size() >= SAMPLE_BYTES) {
      encoder = SymbolLearning.learn(sample.array(), sample.size());
    }
  }

  @Override
  public void writeDictionary(ByteWriter out) {
    out.putSized(firstUrl);
    if (encoder != null) {
      encoder.table().write(out);
    }
  }
}
