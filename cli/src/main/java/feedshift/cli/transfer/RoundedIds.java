package feedshift.cli.transfer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import feedshift.cli.cluster.Gateways;
import feedshift.cli.console.Failure;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.Set;

/**
 * Notices a file whose long ids went through a float. JavaScript and jq 1.6 print such an id as an
 * integer, as in 1234567890123456800, so no single one proves it. But few integers of that size are
 * what a float prints, and a file in which all of them are has almost surely been rounded.
 */
final class RoundedIds {
  /** A double holds every integer that has fewer digits. */
  static final int FEWEST_DIGITS = 16;

  /** A file is refused once exact ids would look so by chance less than one time in 2^6. */
  private static final int ENOUGH_BITS = 6;

  private static final int DOUBLE_BITS = 53;
  private static final int LONG_DIGITS = 19;

  private final Set<BigInteger> suspects = new HashSet<>();
  private boolean areExact;
  private int bits;
  private String first = "";

  /** {@code areExact} if the user has vouched for the ids. */
  RoundedIds(boolean areExact) {
    this.areExact = areExact;
  }

  /** Takes a run of digits that stands outside any string of an event. */
  void note(byte[] event, int from, int length, String file, long line) {
    if (areExact || length > LONG_DIGITS || event[from - 1] == '.' || event[from + length] == '.') {
      return;
    }
    BigInteger number = new BigInteger(new String(event, from, length, US_ASCII));
    String name = nameBefore(event, from);
    if (number.bitLength() <= DOUBLE_BITS || name.equals("time")) {
      return;
    }
    if (!BigDecimal.valueOf(number.doubleValue()).toBigInteger().equals(number)) {
      areExact = true;
    } else if (bits < ENOUGH_BITS && suspects.add(number)) {
      bits += number.bitLength() - DOUBLE_BITS;
      first =
          first.isEmpty()
              ? "line " + InputEvent.place(file, line) + ": " + name + " is " + number
              : first;
    }
  }

  boolean hasSuspects() {
    return !suspects.isEmpty();
  }

  boolean lookRounded() {
    return !areExact && bits >= ENOUGH_BITS;
  }

  Failure refusal() {
    return Failure.failed(
        first
            + ", which a float may have rounded, like every id of that size so far. Write ids as"
            + " strings before jq or JavaScript reads them, or add --exact-ids if they are right");
  }

  private static String nameBefore(byte[] event, int index) {
    String before = new String(event, 0, index, US_ASCII);
    int close = before.lastIndexOf('"');
    int open = before.lastIndexOf('"', close - 1);
    return open < 0 || close - open > 32
        ? "a number"
        : Gateways.printable(before.substring(open + 1, close));
  }
}
