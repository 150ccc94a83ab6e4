package feedshift.engine;

import feedshift.runtime.Bytes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.ByteBuffer;

/** A Bloom filter in which a key sets one bit in each word of a single 64-byte line. */
final class Filter {
  static final int LINE_BYTES = 64;
  private static final int LINE_WORDS = LINE_BYTES / Long.BYTES;
  private static final int BITS_PER_KEY = 14;
  private static final long SPREAD = 0x9e3779b97f4a7c15L;

  private Filter() {}

  static long hash(Table table, long row, long column) {
    // Not the row's own hash: that picks its shard, so a store's rows would crowd a few lines.
    return Bytes.mix(row, table.readByRow() ? 0 : column);
  }

  /** The column whose segment's filter knows the key: for a row, that of its last segment. */
  static long column(Table table, long column) {
    return table.readByRow() ? Long.MAX_VALUE : column;
  }

  static int lines(int keys) {
    return Math.ceilDiv(keys * BITS_PER_KEY, LINE_BYTES * Byte.SIZE);
  }

  static long[] build(LongArrayList hashes) {
    long[] words = new long[lines(hashes.size()) * LINE_WORDS];
    for (int key = 0; key < hashes.size(); key++) {
      long hash = hashes.getLong(key);
      int line = lineStart(words, hash);
      long bits = hash * SPREAD;
      for (int i = 0; i < LINE_WORDS; i++) {
        words[line + i] |= 1L << (bits >>> (16 + 6 * i));
      }
    }
    return words;
  }

  /** 1 if the key may be there, else 0. With no branch, the probes of several runs overlap. */
  static int probe(long[] words, long hash) {
    int line = lineStart(words, hash);
    long bits = hash * SPREAD;
    long found = 1;
    for (int i = 0; i < LINE_WORDS; i++) {
      found &= words[line + i] >>> (bits >>> (16 + 6 * i));
    }
    return (int) found;
  }

  /** The same for a stored filter that starts at {@code at}. */
  static int probe(ByteBuffer bytes, int at, int lines, long hash) {
    int line = at + lineOf(lines, hash) * LINE_BYTES;
    long bits = hash * SPREAD;
    long found = 1;
    for (int i = 0; i < LINE_WORDS; i++) {
      found &= bytes.getLong(line + i * Long.BYTES) >>> (bits >>> (16 + 6 * i));
    }
    return (int) found;
  }

  /**
   * Whether the first half of a stored line shows that the key is absent, as it nearly always does.
   */
  static boolean halfRulesOut(ByteBuffer bytes, int line, long hash) {
    long bits = hash * SPREAD;
    long found = 1;
    for (int i = 0; i < LINE_WORDS / 2; i++) {
      found &= bytes.getLong(line + i * Long.BYTES) >>> (bits >>> (16 + 6 * i));
    }
    return found == 0;
  }

  private static int lineStart(long[] words, long hash) {
    return lineOf(words.length / LINE_WORDS, hash) * LINE_WORDS;
  }

  static int lineOf(int lines, long hash) {
    return (int) (((hash >>> 32) * lines) >>> 32);
  }
}
