package feedshift.views.bits;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Huffman codes for the bytes of a text, of which the byte before chooses one. They are learned
 * from a sample, so they suit any language. A byte that a code lacks follows that code's escape.
 * See journal/row-bytes.md for why this is not a library's compressor.
 */
public final class TextModel {
  /** Takes each word of each code. A word's bits are in the order of a {@link BitWriter}. */
  @FunctionalInterface
  interface Visitor {
    void visit(int code, int symbol, int word, int length);
  }

  static final int BYTES = 256;
  static final int ESCAPE = BYTES;
  static final int LONGEST_WORD = 9;

  /** Their tables then fit a processor's nearest caches. */
  private static final int MOST_CODES = 64;

  /** A rarer pair's word would take room from the others, and save little beside the escape. */
  private static final int RAREST_SHARE = 2 << LONGEST_WORD;

  /** For each byte, the code of the one after it. The rarer bytes share code 0. */
  private final byte[] codeAfter;

  /** For each code, the length of each symbol's word, or 0 if it has none. */
  private final byte[][] lengths;

  private TextModel(byte[] codeAfter, byte[][] lengths) {
    this.codeAfter = codeAfter;
    this.lengths = lengths;
  }

  public static TextModel learn(byte[] sample, int length) {
    int[] counts = new int[BYTES];
    for (int i = 0; i < length; i++) {
      counts[sample[i] & 0xff]++;
    }
    int[] commonest =
        IntStream.range(0, BYTES)
            .filter(symbol -> counts[symbol] > 0)
            .boxed()
            .sorted(Comparator.comparingInt(symbol -> -counts[symbol]))
            .limit(MOST_CODES - 1)
            .mapToInt(symbol -> symbol)
            .toArray();
    byte[] codeAfter = new byte[BYTES];
    for (int rank = 0; rank < commonest.length; rank++) {
      codeAfter[commonest[rank]] = (byte) (rank + 1);
    }
    int[][] pairs = new int[commonest.length + 1][BYTES + 1];
    for (int i = 1; i < length; i++) {
      pairs[codeAfter[sample[i - 1] & 0xff]][sample[i] & 0xff]++;
    }
    return new TextModel(
        codeAfter, Arrays.stream(pairs).map(TextModel::lengthsFor).toArray(byte[][]::new));
  }

  /** Starts all words at the longest, and shortens the one that gains most, while there is room. */
  private static byte[] lengthsFor(int[] counts) {
    int least = Arrays.stream(counts).sum() / RAREST_SHARE + 1;
    counts[ESCAPE] = 1;
    for (int symbol = 0; symbol < BYTES; symbol++) {
      // What the sample has once stands for what it lacks.
      counts[ESCAPE] += counts[symbol] < least || counts[symbol] == 1 ? counts[symbol] : 0;
    }
    int[] symbols =
        IntStream.rangeClosed(0, ESCAPE)
            .filter(it -> it == ESCAPE || counts[it] >= least)
            .toArray();
    byte[] lengths = new byte[BYTES + 1];
    Arrays.stream(symbols).forEach(symbol -> lengths[symbol] = LONGEST_WORD);
    for (int room = (1 << LONGEST_WORD) - symbols.length; ; ) {
      int best = -1;
      long bestGain = 0;
      for (int symbol : symbols) {
        long gain = (long) counts[symbol] << lengths[symbol];
        if (gain > bestGain && lengths[symbol] > 1 && roomOf(lengths[symbol]) <= room) {
          best = symbol;
          bestGain = gain;
        }
      }
      if (best < 0) {
        return lengths;
      }
      room -= roomOf(lengths[best]--);
    }
  }

  /** How many of the longest words a word of this length rules out. */
  private static int roomOf(int length) {
    return 1 << (LONGEST_WORD - length);
  }

  public static TextModel read(ByteReader in) {
    byte[] codeAfter = new byte[BYTES];
    byte[][] lengths = new byte[in.getIndex(MOST_CODES) + 1][BYTES + 1];
    for (int code = 0; code < lengths.length; code++) {
      if (code > 0) {
        codeAfter[in.getByte()] = (byte) code;
      }
      lengths[code][ESCAPE] = (byte) in.getIndex(LONGEST_WORD + 1);
      for (int words = in.getSize(); words > 0; words--) {
        lengths[code][in.getByte()] = (byte) in.getIndex(LONGEST_WORD + 1);
      }
    }
    return new TextModel(codeAfter, lengths);
  }

  public void write(ByteWriter out) {
    out.putVarLong(codes() - 1);
    for (int number = 0; number < codes(); number++) {
      int code = number;
      byte[] own = lengths[code];
      IntStream.range(0, BYTES)
          .filter(it -> code > 0 && codeAfter[it] == code)
          .forEach(out::putByte);
      int[] symbols = IntStream.range(0, BYTES).filter(it -> own[it] > 0).toArray();
      out.putByte(own[ESCAPE]).putVarLong(symbols.length);
      Arrays.stream(symbols).forEach(symbol -> out.putByte(symbol).putByte(own[symbol]));
    }
  }

  int codes() {
    return lengths.length;
  }

  int codeAfter(int symbol) {
    return codeAfter[symbol];
  }

  /** The codes are canonical: their words count up, by length and then by symbol. */
  void forEachWord(Visitor visitor) {
    for (int code = 0; code < codes(); code++) {
      int[] next = new int[LONGEST_WORD + 2];
      for (byte length : lengths[code]) {
        next[length + 1] += length == 0 ? 0 : roomOf(length);
      }
      for (int length = 1; length <= LONGEST_WORD; length++) {
        next[length] += next[length - 1];
      }
      for (int symbol = 0; symbol <= ESCAPE; symbol++) {
        int length = lengths[code][symbol];
        if (length > 0) {
          int word = Integer.reverse(next[length]) >>> (Integer.SIZE - LONGEST_WORD);
          next[length] += roomOf(length);
          visitor.visit(code, symbol, word, length);
        }
      }
    }
  }
}
