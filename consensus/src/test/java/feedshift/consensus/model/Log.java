package feedshift.consensus.model;

/** A log of the {@link RestartModel}, with two digits for each entry: its term and its number. */
record Log(String digits) {
  static final Log EMPTY = new Log("");

  Log plus(int term, int number) {
    return new Log(digits + term + number);
  }

  int lastTerm() {
    return digits.isEmpty() ? 0 : digits.charAt(digits.length() - 2) - '0';
  }

  boolean startsWith(Log other) {
    return digits.startsWith(other.digits);
  }

  boolean isAfter(Log other) {
    return lastTerm() != other.lastTerm()
        ? lastTerm() > other.lastTerm()
        : digits.length() > other.digits.length();
  }
}
