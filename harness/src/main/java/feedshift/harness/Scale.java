package feedshift.harness;

/**
 * How much data a workload has. Every count is a multiple of {@code cycles}: the number of times
 * that each data center's history repeats its mix of events.
 */
record Scale(int cycles) {
  static final int FULL_CYCLES = 500_000;
  static final int LEAST_CYCLES = 20;

  static Scale ofFraction(double fraction) {
    return new Scale((int) Math.max(LEAST_CYCLES, Math.round(FULL_CYCLES * fraction)));
  }

  double fraction() {
    return (double) cycles / FULL_CYCLES;
  }

  int users() {
    return 80 * cycles;
  }

  /** Users below this number are active: only they post, like and read. */
  int actives() {
    return 14 * cycles;
  }

  int restaurants() {
    return 4 * cycles;
  }

  /** In each data center's own stream. */
  long historyEvents() {
    return (long) cycles * Mix.HISTORY.length();
  }
}
