package feedshift.views.bits;

import static feedshift.views.bits.SymbolTable.MOST_SYMBOLS;
import static feedshift.views.bits.SymbolTable.NUMBER_BITS;
import static feedshift.views.bits.SymbolTable.NUMBER_SHIFT;
import static feedshift.views.bits.SymbolTable.SINGLE_BYTES;
import static feedshift.views.bits.SymbolTable.firstBytes;
import static feedshift.views.bits.SymbolTable.length;

import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Codes texts by a {@link SymbolTable}. At each place it tries just one symbol of four bytes or
 * more, and one of two, so choosing takes no loop and no branch. A <em>match</em> is a symbol's
 * length over its number.
 */
public final class TextEncoder {
  private static final int SLOT_BITS = 13;
  private static final int SLOTS = 1 << SLOT_BITS;
  private static final int ONE_BYTE = 1 << NUMBER_BITS;

  /** Symbols with their numbers, by a hash of their first four bytes. */
  private final long[] longer = new long[SLOTS];

  /** By two bytes, the match for both, or else for the first. */
  private final char[] shorter = new char[1 << Character.SIZE];

  private final SymbolTable table;
  private char[] numbers = {};
  private byte[] coded = {};

  /** Takes as many symbols of two bytes or more as find room, the best first. */
  TextEncoder(long[] candidates) {
    for (int pair = 0; pair < shorter.length; pair++) {
      shorter[pair] = (char) (ONE_BYTE | (pair & 0xff));
    }
    LongArrayList taken = new LongArrayList();
    for (int i = 0; i < candidates.length && SINGLE_BYTES + taken.size() < MOST_SYMBOLS; i++) {
      long numbered = candidates[i] | (long) (SINGLE_BYTES + taken.size()) << NUMBER_SHIFT;
      if (length(numbered) == 2) {
        shorter[(char) numbered] = (char) (numbered >>> NUMBER_SHIFT);
        taken.add(candidates[i]);
      } else if (length(numbered) >= Integer.BYTES && longer[slotOf((int) numbered)] == 0) {
        longer[slotOf((int) numbered)] = numbered;
        taken.add(candidates[i]);
      }
    }
    table = new SymbolTable(taken.toLongArray());
  }

  private static int slotOf(int firstBytes) {
    return (firstBytes * 0x9e3779b1) >>> (Integer.SIZE - SLOT_BITS);
  }

  public SymbolTable table() {
    return table;
  }

  /** The longest match at a word's start. An empty slot matches, with the length 0. */
  private int match(long word) {
    long symbol = longer[slotOf((int) word)];
    long differing = firstBytes(symbol ^ word, length(symbol));
    return Math.max(
        shorter[(char) word], (int) (symbol >>> NUMBER_SHIFT & ((differing - 1) >> 63)));
  }

  /**
   * Cuts the start of an array into symbols, and returns how many of {@link #numbers} that gives.
   */
  int split(byte[] text, int length) {
    numbers = numbers.length <= length ? new char[2 * length + 1] : numbers;
    char[] found = numbers;
    int part = length / 4;
    int[] at = {0, part, 2 * part, 3 * part};
    int each = 0;
    // Each match waits for the one before, so four parts go abreast to keep the processor busy.
    for (int steps = safeSteps(at, part); steps > 0; steps = safeSteps(at, part)) {
      int first = at[0];
      int second = at[1];
      int third = at[2];
      int fourth = at[3];
      for (int end = each + steps; each < end; each++) {
        first += take(text, first, found, each);
        second += take(text, second, found, part + each);
        third += take(text, third, found, 2 * part + each);
        fourth += take(text, fourth, found, 3 * part + each);
      }
      at[0] = first;
      at[1] = second;
      at[2] = third;
      at[3] = fourth;
    }
    int count = 0;
    for (int i = 0; i < at.length; i++) {
      System.arraycopy(found, i * part, found, count, each);
      count = splitRest(text, at[i], i == at.length - 1 ? length : (i + 1) * part, count + each);
    }
    return count;
  }

  /** How many words can be read in each part, however long their matches are. */
  private static int safeSteps(int[] at, int part) {
    int least = Integer.MAX_VALUE;
    for (int i = 0; i < at.length; i++) {
      least = Math.min(least, (i + 1) * part - at[i]);
    }
    return least / Long.BYTES;
  }

  /** Returns the match's length. */
  private int take(byte[] text, int at, char[] found, int index) {
    int match = match(Bytes.getLong(text, at));
    found[index] = (char) match;
    return match >>> NUMBER_BITS;
  }

  private int splitRest(byte[] text, int from, int to, int countBefore) {
    int count = countBefore;
    for (int at = from; at < to; count++) {
      int match = at + Long.BYTES <= text.length ? match(Bytes.getLong(text, at)) : 0;
      boolean fits = match != 0 && at + (match >>> NUMBER_BITS) <= to;
      numbers[count] = (char) (fits ? match : ONE_BYTE | (text[at] & 0xff));
      at += numbers[count] >>> NUMBER_BITS;
    }
    return count;
  }

  int number(int index) {
    return numbers[index] & (MOST_SYMBOLS - 1);
  }

  /** Writes the start of an array as a count and so many numbers. */
  public void encode(byte[] text, int length, ByteWriter out) {
    int count = split(text, length);
    numbers[count] = 0;
    coded = coded.length < 2 * count + Integer.BYTES ? new byte[4 * count + Integer.BYTES] : coded;
    for (int i = 0, at = 0; i < count; i += 2, at += SymbolTable.PAIR_BYTES) {
      Bytes.setInt(coded, at, number(i) | number(i + 1) << NUMBER_BITS);
    }
    out.putVarLong(count).put(coded, 0, SymbolTable.codedBytes(count));
  }
}
