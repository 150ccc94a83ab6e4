package feedshift.cli.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.regex.Pattern;

/**
 * Tells the end of a text from compressed data. Compressed bytes are as good as random, so the
 * fewer bytes a text has, the more typical they must be.
 */
final class TextEnding {
  private static final String FOLLOWER = "[\\x80-\\xbf]";
  private static final String CHARACTER =
      "[\\t-\\r\\e -~]|[\\xc2-\\xdf]%1$s|[\\xe0-\\xef]%1$s{2}|[\\xf0-\\xf4]%1$s{3}"
          .formatted(FOLLOWER);

  /** It may begin and end inside a character. */
  private static final Pattern UTF_8 =
      Pattern.compile(
          "%1$s{0,3}(%2$s)*([\\xc2-\\xdf]|[\\xe0-\\xef]%1$s?|[\\xf0-\\xf4]%1$s{0,2})?"
              .formatted(FOLLOWER, CHARACTER));

  private static final Pattern WORDS =
      Pattern.compile("(%1$s{7}[ -~]|[A-Z ]{7}[ -~]|%1$s{4}\\n)\\z".formatted("[a-z0-9 .,:\"{}]"));

  private static final Pattern UTF_16 = Pattern.compile("(\\x00[\\t-~]){3}\\x00?\\z");

  private static final int SHORT_LINE_BYTES = 8;

  private TextEnding() {}

  /** About one in 20,000 runs of 16 random bytes passes. */
  static boolean isText(byte[] lastSixteen) {
    String tail = new String(lastSixteen, ISO_8859_1);
    String shortTail = tail.substring(tail.length() - SHORT_LINE_BYTES);
    return UTF_8.matcher(tail.endsWith("\n") ? shortTail : tail).matches()
        || tail.endsWith("\r\n")
        || WORDS.matcher(shortTail).find()
        || UTF_16.matcher(shortTail).find();
  }
}
