package feedshift.views.bits;

import static feedshift.views.bits.SymbolTable.LONGEST;
import static feedshift.views.bits.SymbolTable.NUMBER_BITS;
import static feedshift.views.bits.SymbolTable.SINGLE_BYTES;
import static feedshift.views.bits.SymbolTable.length;

import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import it.unimi.dsi.fastutil.longs.Long2IntOpenCustomHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Learns a {@link SymbolTable} from a sample, and codes texts by it. At each place it tries one
 * long symbol, one of three bytes and one of two, so it needs no loop and no branch to choose.
 */
public final class SymbolEncoder {
  private static final int SLOT_BITS = Integer.getInteger("sb",12);
  private static final int LONG = 4;
  private static final int ROUNDS = Integer.getInteger("rounds",6);

  /** By a hash of their first four bytes, and of their three: the symbols, and their numbers. */
  private final long[] longSymbols = new long[1 << SLOT_BITS];
  private final char[] longMatches = new char[1 << SLOT_BITS];
  private final int[] triples = new int[1 << SLOT_BITS];
  private final char[] tripleMatches = new char[1 << SLOT_BITS];

  /** By two bytes: the match for both, or for the first. A match is a length over a number. */
  private final char[] shortMatches = new char[1 << Character.SIZE];

  private SymbolTable table = new SymbolTable(new long[0]);
  private byte[] padded = {};
  private char[] numbers = {};
  private byte[] coded = {};

  /** Each round codes more of the sample, and keeps the symbols and their joins that cover most. */
  public SymbolEncoder(byte[] sample, int length) {
    choose(new long[0]);
    for (int round = 1; round <= ROUNDS; round++) {
      int count = split(sample, Math.min(length, (int)((long)length >> Math.max(0, ROUNDS - 1 - round))));
      var uses = new it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap(count/2);
      int[] own = new int[table.size];
      for (int i = 0; i < count; i++) {
        own[numbers[i]]++;
        long first = table.symbols[numbers[i]];
        if (i + 1 < count && length(first) < LONGEST) {
          long second = table.symbols[numbers[i + 1]];
          long word = (first << 8 >>> 8) | second << (Byte.SIZE * length(first));
          uses.addTo(SymbolTable.symbol(word, Math.min(LONGEST, length(first) + length(second))), 1);
        }
      }
      for (int n = SINGLE_BYTES; n < table.size; n++) uses.addTo(table.symbols[n], own[n]*Integer.getInteger("own",1));
      long[] candidates = uses.keySet().longStream().filter(it -> uses.get(it) > 1).sorted().toArray();
      long[] order = new long[candidates.length];
      int g=Integer.getInteger("g",0);
      Arrays.setAll(order, i -> -((long) uses.get(candidates[i]) * (length(candidates[i])+g)) << 32 | i);
      Arrays.sort(order);
      choose(Arrays.stream(order).map(it -> candidates[(int) it]).toArray());
    }
  }

  private void choose(long[] bestFirst) {
    Arrays.fill(longSymbols, -1);
    Arrays.fill(longMatches, (char) 0);
    Arrays.fill(triples, -1);
    for (int pair = 0; pair < shortMatches.length; pair++) {
      shortMatches[pair] = (char) (1 << NUMBER_BITS | (pair & 0xff));
    }
    LongArrayList chosen = new LongArrayList();
    for (int i = 0; i < bestFirst.length && SINGLE_BYTES + chosen.size() < SymbolTable.MOST_SYMBOLS; i++) {
      long symbol = bestFirst[i];
      char match = (char) (length(symbol) << NUMBER_BITS | (SINGLE_BYTES + chosen.size()));
      int slot = slot((int) symbol);
      if (length(symbol) == 2) {
        shortMatches[(char) symbol] = match;
      } else if (length(symbol) == 3 && triples[slot] == -1) {
        triples[slot] = (int) symbol;
        tripleMatches[slot] = match;
      } else if (length(symbol) >= LONG && longMatches[slot] == 0) {
        longSymbols[slot] = symbol;
        longMatches[slot] = match;
      } else {
        continue;
      }
      chosen.add(symbol);
    }
    table = new SymbolTable(chosen.toLongArray());
  }

  private static int slot(int bytes) {
    return bytes * 0x9e3779b1 >>> (Integer.SIZE - SLOT_BITS);
  }

  public SymbolTable table() {
    return table;
  }

  private int match(long word) {
    int match = shortMatches[(char) word];
    int triple = (int) word & 0xffffff;
    int slot = slot(triple);
    int isTriple = (int) ((Integer.toUnsignedLong(triples[slot] ^ triple) - 1) >> 63);
    match ^= (match ^ tripleMatches[slot]) & isTriple;
    slot = slot((int) word);
    long symbol = longSymbols[slot];
    int longMatch = longMatches[slot];
    long differing = (symbol ^ word) & ~(-1L << (Byte.SIZE * length(symbol)));
    int isLong = (int) ((differing - 1) >> 63) & (-longMatch >> 31);
    return match ^ ((match ^ longMatch) & isLong);
  }

  private int split(byte[] text, int length) {
    if (numbers.length < length) numbers = new char[2 * length];
    int count = 0, at = 0;
    if (Boolean.getBoolean("one")||length<64) {
      while (at + 8 <= length) { int m = match(Bytes.getLong(text, at)); numbers[count++] = (char) (m & 4095); at += m >>> NUMBER_BITS; }
    } else {
      int half = length / 2, b = half, cb = half; char[] n = numbers;
      while (at + 8 <= half && b + 8 <= length) {
        int m = match(Bytes.getLong(text, at)); int k = match(Bytes.getLong(text, b));
        n[count++] = (char) (m & 4095); at += m >>> NUMBER_BITS; n[cb++] = (char) (k & 4095); b += k >>> NUMBER_BITS;
      }
      while (at < half) { int m = match(Bytes.getLong(text, at)); if (at + (m >>> NUMBER_BITS) > half) m = 1 << 12 | text[at] & 255; n[count++] = (char) (m & 4095); at += m >>> NUMBER_BITS; }
      System.arraycopy(n, half, n, count, cb - half); count += cb - half; at = b;
      while (at + 8 <= length) { int m = match(Bytes.getLong(text, at)); numbers[count++] = (char) (m & 4095); at += m >>> NUMBER_BITS; }
    }
    while (at < length) { long w=0; for(int i=length-1;i>=at;i--) w=w<<8|text[i]&255; int m=match(w); if (at + (m >>> NUMBER_BITS) > length) m = 1 << 12 | text[at] & 255; numbers[count++] = (char) (m & 4095); at += m >>> NUMBER_BITS;}
    return count;
  }

  public void encode(byte[] text, int length, ByteWriter out) {
    int count = split(text, length);
    if (coded.length < 2 * count + 8) coded = new byte[4 * count + 8];
    for (int i = 0, at = 0; i < count; i += 2, at += 3) Bytes.setInt(coded, at, numbers[i] | numbers[i + 1] << NUMBER_BITS);
    out.putVarLong(count).put(coded, 0, SymbolTable.codedBytes(count));
  }
}
