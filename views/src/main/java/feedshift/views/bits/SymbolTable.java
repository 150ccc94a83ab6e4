package feedshift.views.bits;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;

/**
 * Up to 4,096 <em>symbols</em>: the single bytes, and the strings of up to six that a file's texts
 * have most. A coded text is a series of their numbers, so decoding it is little more than a copy.
 * The idea is FSST's (Boncz, Neumann and Leis, 2020). See journal/row-bytes.md for why this is not
 * a library's compressor. Safe on any thread.
 */
public final class SymbolTable {
  static final int NUMBER_BITS = 12;
  static final int MOST_SYMBOLS = 1 << NUMBER_BITS;
  static final int SINGLE_BYTES = 256;
  static final int LONGEST = 6;

  /** A symbol is one word: its length, over room for its number, over its bytes. */
  static final int NUMBER_SHIFT = Byte.SIZE * LONGEST;

  static final int LENGTH_SHIFT = NUMBER_SHIFT + NUMBER_BITS;

  /** What two numbers take. */
  static final int PAIR_BYTES = 3;

  private final long[] symbols = new long[MOST_SYMBOLS];
  private final int size;

  /** Takes the symbols of more than one byte. */
  SymbolTable(long[] longer) {
    for (int value = 0; value < SINGLE_BYTES; value++) {
      symbols[value] = symbolOf(value, 1);
    }
    System.arraycopy(longer, 0, symbols, SINGLE_BYTES, longer.length);
    size = SINGLE_BYTES + longer.length;
  }

  /** Makes one of a word's first so many bytes. */
  static long symbolOf(long word, int length) {
    return (long) length << LENGTH_SHIFT | firstBytes(word, length);
  }

  static long firstBytes(long word, int count) {
    return word & ~(-1L << (Byte.SIZE * count));
  }

  static int length(long symbol) {
    return (int) (symbol >>> LENGTH_SHIFT);
  }

  static int codedBytes(int numbers) {
    return (PAIR_BYTES * numbers + 1) / 2;
  }

  int size() {
    return size;
  }

  long symbol(int number) {
    return symbols[number];
  }

  public static SymbolTable read(ByteReader in) {
    long[] longer = new long[in.getIndex(MOST_SYMBOLS - SINGLE_BYTES + 1)];
    for (int i = 0; i < longer.length; i++) {
      int length = in.getIndex(LONGEST + 1);
      longer[i] = symbolOf(in.getLowBytes(length), length);
    }
    return new SymbolTable(longer);
  }

  public void write(ByteWriter out) {
    out.putVarLong(size - SINGLE_BYTES);
    for (int number = SINGLE_BYTES; number < size; number++) {
      out.putByte(length(symbols[number])).putLowBytes(symbols[number], length(symbols[number]));
    }
  }

  /**
   * Decodes what a {@link TextEncoder} wrote to the start of an array. Both arrays must go on for
   * eight bytes after the text.
   */
  public void decode(ByteReader in, byte[] text) {
    int count = in.getSize();
    byte[] coded = in.array();
    int from = in.skip(codedBytes(count));
    int at = 0;
    for (int pairs = count / 2; pairs > 0; pairs--, from += PAIR_BYTES) {
      int numbers = Bytes.getInt(coded, from);
      long first = symbols[numbers & (MOST_SYMBOLS - 1)];
      long second = symbols[numbers >>> NUMBER_BITS & (MOST_SYMBOLS - 1)];
      Bytes.setLong(text, at, first);
      at += length(first);
      Bytes.setLong(text, at, second);
      at += length(second);
    }
    if (count % 2 == 1) {
      Bytes.setLong(text, at, symbols[Bytes.getInt(coded, from) & (MOST_SYMBOLS - 1)]);
    }
  }
}
