package feedshift.harness;

import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;

/** A long run of made-up words with a natural skew. Each text is a slice of it. */
final class Words {
  static final int LONGEST_TEXT = 1024;

  private static final int SIZE = 4 << 20;
  private static final int VOCABULARY = 20_000;
  private static final String CONSONANTS = "tnsrhldcmfpgwybvk";
  private static final String VOWELS = "eaoiu";
  private static final byte[] PROSE = prose();

  private Words() {}

  static void copy(long roll, int length, byte[] to, int at) {
    System.arraycopy(PROSE, start(roll), to, at, length);
  }

  static String text(long roll, int length) {
    return new String(PROSE, start(roll), length, StandardCharsets.US_ASCII);
  }

  private static int start(long roll) {
    int start = (int) Dice.below(roll, SIZE - 2 * LONGEST_TEXT);
    while (PROSE[start] != ' ') {
      start++;
    }
    return start + 1;
  }

  private static byte[] prose() {
    Dice dice = new Dice(1);
    Zipf frequency = new Zipf(VOCABULARY);
    String[] words = IntStream.range(0, VOCABULARY).mapToObj(Words::word).toArray(String[]::new);
    StringBuilder prose = new StringBuilder(SIZE + LONGEST_TEXT);
    for (int i = 0; prose.length() < SIZE; i++) {
      long roll = dice.roll(i);
      prose.append(words[frequency.rank(roll)]).append(Dice.chance(roll, 8) ? ". " : " ");
    }
    return prose.toString().getBytes(StandardCharsets.US_ASCII);
  }

  /** Common words are short. */
  private static String word(int rank) {
    Dice dice = new Dice(2).fork(rank);
    StringBuilder word = new StringBuilder();
    int length = 2 + (int) Dice.below(dice.roll(-1), 2 + 2L * Integer.toString(rank).length());
    for (int i = 0; i < length; i++) {
      String letters = (i + rank) % 2 == 0 ? CONSONANTS : VOWELS;
      word.append(letters.charAt((int) Dice.below(dice.roll(i), letters.length())));
    }
    return word.toString();
  }
}
