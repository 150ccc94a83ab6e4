package feedshift.gateway.hot;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import feedshift.runtime.Bytes;
import java.lang.foreign.MemorySegment;

/**
 * A Bloom filter of keys, in which each key has one bit in each word of one cache line. One thread
 * adds, and any thread asks.
 */
final class KeyFilter {
  static final int BLOCK_WORDS = 8;

  private static final int BITS_TO_PICK_A_BIT = 6;

  private final MemorySegment bits;
  private final long words;

  /** Takes zeros, of a size that is a power of two and at least a block. */
  KeyFilter(MemorySegment bits) {
    this.bits = bits;
    words = bits.byteSize() / Long.BYTES;
  }

  long words() {
    return words;
  }

  void add(long hash) {
    long block = blockOf(hash);
    long picks = Bytes.mix(hash);
    for (int i = 0; i < BLOCK_WORDS; i++, picks >>>= BITS_TO_PICK_A_BIT) {
      raise(block + i, 1L << picks);
    }
  }

  boolean mayHave(long hash) {
    long block = blockOf(hash);
    long picks = Bytes.mix(hash);
    for (int i = 0; i < BLOCK_WORDS; i++, picks >>>= BITS_TO_PICK_A_BIT) {
      if ((word(block + i) & 1L << picks) == 0) {
        return false;
      }
    }
    return true;
  }

  /** Starts to bring a key's line into the processor's cache. */
  long touch(long hash) {
    return word(blockOf(hash));
  }

  /** Up to {@code most} words, from one on. */
  long[] part(long from, int most) {
    return bits.asSlice(from * Long.BYTES, Math.min(most, words - from) * Long.BYTES)
        .toArray(JAVA_LONG);
  }

  /**
   * Adds a {@link #part} of a filter of any size. A hash's low bits pick its block, so a smaller
   * filter repeats in this one, and a larger one folds onto it.
   */
  void addPart(long[] part, long from, long othersWords) {
    for (int i = 0; i < part.length; i++) {
      for (long at = (from + i) & (words - 1); at < words; at += othersWords) {
        raise(at, part[i]);
      }
    }
  }

  void clear() {
    bits.fill((byte) 0);
  }

  private long blockOf(long hash) {
    return (hash * BLOCK_WORDS) & (words - 1);
  }

  private long word(long index) {
    return bits.getAtIndex(JAVA_LONG, index);
  }

  private void raise(long index, long mask) {
    bits.setAtIndex(JAVA_LONG, index, word(index) | mask);
  }
}
