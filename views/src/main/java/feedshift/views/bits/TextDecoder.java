package feedshift.views.bits;

import static feedshift.views.bits.TextModel.BYTES;
import static feedshift.views.bits.TextModel.LONGEST_WORD;

import feedshift.runtime.ByteReader;
import feedshift.runtime.Bytes;

/** Reads what a {@link TextEncoder} wrote. Safe on any thread. */
public final class TextDecoder {
  private static final int WORD_MASK = (1 << LONGEST_WORD) - 1;

  /** Stands over an escape's length. */
  private static final int ESCAPED = 16;

  /** By code and the next bits: the length of the word that they start with, over its byte. */
  private final char[] symbols;

  /** By byte: where the symbols of the code after it start. */
  private final char[] codeAfter = new char[BYTES];

  public TextDecoder(TextModel model) {
    symbols = new char[model.codes() << LONGEST_WORD];
    model.forEachWord((code, symbol, word, length) -> {
      int entry = symbol == TextModel.ESCAPE ? (ESCAPED + length) << 8 : length << 8 | symbol;
      for (int bits = word; bits <= WORD_MASK; bits += 1 << length) {
        symbols[code << LONGEST_WORD | bits] = (char) entry;
      }
    });
    for (int symbol = 0; symbol < BYTES; symbol++) {
      codeAfter[symbol] = (char) (model.codeAfter(symbol) << LONGEST_WORD);
    }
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
    int each = length / TextEncoder.PARTS;
    // Each byte waits for the one before, so four parts at once keep the processor busy.
    for (int i = 0; i < each; i++) {
      first = next(first, coded, text, i);
      second = next(second, coded, text, each + i);
      third = next(third, coded, text, 2 * each + i);
      fourth = next(fourth, coded, text, 3 * each + i);
    }
    for (int at = TextEncoder.PARTS * each; at < length; at++) {
      fourth = next(fourth, coded, text, at);
    }
  }

  /** A part's state is its place in the array in bits, over where its next code starts. */
  private long stateAt(int firstByte) {
    return (long) firstByte << (Character.SIZE + 3) | codeAfter[' '];
  }

  private long next(long state, byte[] coded, byte[] text, int at) {
    long place = state >>> Character.SIZE;
    int bits = Bytes.getInt(coded, (int) (place >>> 3)) >>> (place & 7);
    int entry = symbols[(char) state | (bits & WORD_MASK)];
    int length = entry >>> 8;
    if (length >= ESCAPED) {
      entry = bits >>> (length - ESCAPED);
      length += Byte.SIZE - ESCAPED;
    }
    text[at] = (byte) entry;
    return (place + length) << Character.SIZE | codeAfter[entry & 0xff];
  }
}
