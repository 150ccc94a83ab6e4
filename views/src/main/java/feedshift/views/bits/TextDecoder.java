package feedshift.views.bits;

import static feedshift.views.bits.TextModel.BYTES;
import static feedshift.views.bits.TextModel.LONGEST_WORD;

import feedshift.runtime.ByteReader;

/** Reads what a {@link TextEncoder} wrote. Safe on any thread. */
public final class TextDecoder {
  private static final int WORD_MASK = (1 << LONGEST_WORD) - 1;

  /** One look at the bits gives at least this many words, even if all are escapes. */
  private static final int WORDS_AT_ONCE = 3;

  /**
   * By code and the next bits, a <em>symbol</em>: where the next code starts in this array, over
   * the byte, over its word's length. An escape has only its length, and is negative.
   */
  private final int[] symbols;

  /** By byte, its symbol without a length. */
  private final int[] escaped = new int[BYTES];

  public TextDecoder(TextModel model) {
    for (int value = 0; value < BYTES; value++) {
      escaped[value] = model.codeAfter(value) << (LONGEST_WORD + Short.SIZE) | value << Byte.SIZE;
    }
    symbols = new int[model.codes() << LONGEST_WORD];
    model.forEachWord((code, value, word, length) -> {
      int symbol = (value == TextModel.ESCAPE ? Integer.MIN_VALUE : escaped[value]) | length;
      for (int bits = word; bits <= WORD_MASK; bits += 1 << length) {
        symbols[code << LONGEST_WORD | bits] = symbol;
      }
    });
  }

  /** Decodes a text to the start of an array. The reader's array has eight more bytes after it. */
  public void decode(ByteReader in, byte[] text, int length) {
    int firstBytes = in.getSize();
    int secondBytes = in.getSize();
    int thirdBytes = in.getSize();
    int fourthBytes = in.getSize();
    byte[] coded = in.array();
    long first = stateAt(in.skip(firstBytes));
    long second = stateAt(in.skip(secondBytes));
    long third = stateAt(in.skip(thirdBytes));
    long fourth = stateAt(in.skip(fourthBytes));
    int each = TextEncoder.partBytes(length);
    // Each byte waits for the one before, so four parts at once keep the processor busy.
    for (int i = 0; i < each; i += WORDS_AT_ONCE) {
      first = nextThree(first, coded, text, i);
      second = nextThree(second, coded, text, each + i);
      third = nextThree(third, coded, text, 2 * each + i);
      fourth = nextThree(fourth, coded, text, 3 * each + i);
    }
    long place = fourth >>> Short.SIZE;
    for (int at = TextEncoder.PARTS * each, code = (char) fourth; at < length; at++) {
      int symbol = symbol(code, BitReader.peek(coded, place));
      text[at] = (byte) (symbol >>> Byte.SIZE);
      place += (byte) symbol;
      code = symbol >>> Short.SIZE;
    }
  }

  /** A part's state is its place in the array, over where its next code starts. */
  private long stateAt(int firstByte) {
    return ((long) Byte.SIZE * firstByte) << Short.SIZE | escaped[' '] >>> Short.SIZE;
  }

  private long nextThree(long state, byte[] coded, byte[] text, int at) {
    long place = state >>> Short.SIZE;
    long bits = BitReader.peek(coded, place);
    // A shift takes only the lowest six bits of a symbol, which are its length.
    int one = symbol((char) state, bits);
    int two = symbol(one >>> Short.SIZE, bits >>> one);
    int three = symbol(two >>> Short.SIZE, bits >>> one >>> two);
    text[at] = (byte) (one >>> Byte.SIZE);
    text[at + 1] = (byte) (two >>> Byte.SIZE);
    text[at + 2] = (byte) (three >>> Byte.SIZE);
    return (place + (byte) (one + two + three)) << Short.SIZE | three >>> Short.SIZE;
  }

  private int symbol(int code, long bits) {
    int symbol = symbols[code | ((int) bits & WORD_MASK)];
    return symbol >= 0
        ? symbol
        : escaped[(int) (bits >>> symbol) & 0xff] + (byte) symbol + Byte.SIZE;
  }
}
