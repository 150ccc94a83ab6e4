package feedshift.views.bits;

import static feedshift.views.bits.SymbolTable.LONGEST;
import static feedshift.views.bits.SymbolTable.SINGLE_BYTES;
import static feedshift.views.bits.SymbolTable.firstBytes;
import static feedshift.views.bits.SymbolTable.length;

import feedshift.runtime.SecretHash;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntMaps;
import it.unimi.dsi.fastutil.longs.Long2IntOpenCustomHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Finds the symbols that suit a sample of texts, in whatever language they are. */
public final class SymbolLearning {
  private static final int ROUNDS = 6;

  private SymbolLearning() {}

  /**
   * Each round codes twice as much of the sample as the one before. It keeps the symbols, and the
   * joins of two, that cover most of that.
   */
  public static TextEncoder learn(byte[] sample, int length) {
    TextEncoder encoder = new TextEncoder(new long[0]);
    for (int round = 1; round <= ROUNDS; round++) {
      encoder = new TextEncoder(bestFirst(count(encoder, sample, length >> (ROUNDS - round))));
    }
    return encoder;
  }

  private static Long2IntMap count(TextEncoder encoder, byte[] sample, int length) {
    int count = encoder.split(sample, length);
    var uses = new Long2IntOpenCustomHashMap(count / 2, SecretHash.IDS);
    SymbolTable table = encoder.table();
    int[] ownUses = new int[table.size()];
    for (int i = 0; i < count; i++) {
      ownUses[encoder.number(i)]++;
      long first = table.symbol(encoder.number(i));
      if (i + 1 < count && length(first) < LONGEST) {
        long second = table.symbol(encoder.number(i + 1));
        long both = firstBytes(first, length(first)) | second << (Byte.SIZE * length(first));
        uses.addTo(
            SymbolTable.symbolOf(both, Math.min(LONGEST, length(first) + length(second))), 1);
      }
    }
    for (int number = SINGLE_BYTES; number < table.size(); number++) {
      uses.addTo(table.symbol(number), ownUses[number]);
    }
    return uses;
  }

  /** Ties go by the symbols themselves, so that a sample always gives the same table. */
  private static long[] bestFirst(Long2IntMap uses) {
    LongArrayList repeated = new LongArrayList();
    for (Long2IntMap.Entry use : Long2IntMaps.fastIterable(uses)) {
      if (use.getIntValue() > 1) {
        repeated.add(use.getLongKey());
      }
    }
    long[] symbols = repeated.toLongArray();
    Arrays.sort(symbols);
    long[] order = new long[symbols.length];
    Arrays.setAll(order, i -> -((long) uses.get(symbols[i]) * length(symbols[i])) << 32 | i);
    Arrays.sort(order);
    return Arrays.stream(order).map(rank -> symbols[(int) rank]).toArray();
  }
}
