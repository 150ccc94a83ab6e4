package feedshift.gateway;

/** Whole numbers from 0 to 2^63-1, in ASCII digits only. */
final class Decimals {
  static final long INVALID = -1;
  static final String NOT_AN_ID = "must be an integer from 0 to " + Long.MAX_VALUE;

  private Decimals() {}

  static long parse(char[] chars, int offset, int length) {
    long value = length == 0 ? INVALID : 0;
    for (int i = offset; i < offset + length; i++) {
      int digit = chars[i] - '0';
      if (digit < 0 || digit > 9 || value > Long.MAX_VALUE / 10) {
        return INVALID;
      }
      value = value * 10 + digit;
      if (value < 0) {
        return INVALID;
      }
    }
    return value;
  }

  static long parse(String text) {
    return parse(text.toCharArray(), 0, text.length());
  }

  /** The id in a part of a URL. */
  static long id(String field, String text) {
    long id = parse(text);
    if (id == INVALID) {
      throw Problem.invalid(field, NOT_AN_ID);
    }
    return id;
  }
}
