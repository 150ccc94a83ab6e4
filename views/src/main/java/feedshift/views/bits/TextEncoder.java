package feedshift.views.bits;

import static feedshift.views.bits.TextModel.BYTES;

import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;

/** Codes texts by a {@link TextModel}, in four parts that a {@link TextDecoder} reads abreast. */
public final class TextEncoder {
  static final int PARTS = 4;

  private static final int LENGTH_BITS = 5;
  private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;

  /** By code and byte: its word over that word's length, with the escape if it takes one. */
  private final int[] words;

  /** By byte: where the words of the code after it start. */
  private final int[] codeAfter = new int[BYTES];

  private final int[] partEnds = new int[PARTS];
  private byte[] coded = {};

  public TextEncoder(TextModel model) {
    words = new int[model.codes() * BYTES];
    model.forEachWord((code, symbol, word, length) -> {
      if (symbol != TextModel.ESCAPE) {
        words[code * BYTES + symbol] = word << LENGTH_BITS | length;
        return;
      }
      // A code's escape is visited last.
      for (int other = 0; other < BYTES; other++) {
        if (words[code * BYTES + other] == 0) {
          words[code * BYTES + other] =
              (other << length | word) << LENGTH_BITS | (length + Byte.SIZE);
        }
      }
    });
    for (int symbol = 0; symbol < BYTES; symbol++) {
      codeAfter[symbol] = model.codeAfter(symbol) * BYTES;
    }
  }

  /** How much of a text each part has. The last has what is left over too. */
  static int partBytes(int length) {
    return length / (3 * PARTS) * 3;
  }

  /** Codes the start of an array, and returns about how many bytes {@link #writeTo} will write. */
  public int encode(byte[] text, int length) {
    int mostBytes = 3 * length + PARTS + Long.BYTES;
    coded = coded.length < mostBytes ? new byte[2 * mostBytes] : coded;
    int each = partBytes(length);
    int end = 0;
    for (int part = 0; part < PARTS; part++) {
      end = encodePart(text, part * each, part == PARTS - 1 ? length : (part + 1) * each, end);
      partEnds[part] = end;
    }
    return end + PARTS;
  }

  private int encodePart(byte[] text, int from, int to, int start) {
    byte[] out = coded;
    int at = start;
    long pending = 0;
    int bits = 0;
    int code = codeAfter[' '];
    for (int next = from; next < to; ) {
      // Three words fit in one move.
      if (next + 3 <= to) {
        int first = text[next++] & 0xff;
        int second = text[next++] & 0xff;
        int one = words[code + first];
        int two = words[codeAfter[first] + second];
        code = codeAfter[second];
        pending |= (long) (one >>> LENGTH_BITS) << bits;
        bits += one & LENGTH_MASK;
        pending |= (long) (two >>> LENGTH_BITS) << bits;
        bits += two & LENGTH_MASK;
      }
      int last = text[next++] & 0xff;
      int word = words[code + last];
      code = codeAfter[last];
      pending |= (long) (word >>> LENGTH_BITS) << bits;
      bits += word & LENGTH_MASK;
      Bytes.setLong(out, at, pending);
      at += bits >>> 3;
      pending >>>= bits & ~7;
      bits &= 7;
    }
    return at + (bits + 7) / Byte.SIZE;
  }

  /** Writes the last text: the length of each part's code, and then those. */
  public void writeTo(ByteWriter out) {
    for (int part = 0; part < PARTS; part++) {
      out.putVarLong(partEnds[part] - (part == 0 ? 0 : partEnds[part - 1]));
    }
    out.put(coded, 0, partEnds[PARTS - 1]);
  }
}
