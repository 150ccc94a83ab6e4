package feedshift.log;

/**
 * Finds the rate of import at which the stores of both data centers stay just busy. Lag shows an
 * excess only late, so a rate that followed the lag alone would swing between flood and standstill.
 * This one has a slowly learnt level, and the lag of the moment only leans on it.
 */
final class ImportPace {
  private static final double WANTED_LAG_MILLIS = 500;

  /** This much lag too many lengthens the pause by a factor of e. */
  private static final double LAG_SCALE_MILLIS = 700;

  /** In this time, the level takes over what the lag has been asking for. */
  private static final double LEARNING_NANOS = 4e9;

  /** However far the other data center trails, an import goes on. */
  private static final long MOST_REMOTE_LAG_MILLIS = 1500;

  private static final double FIRST_NANOS_PER_BYTE = 400;
  private static final double LEAST_NANOS_PER_BYTE = 20;
  private static final double MOST_NANOS_PER_BYTE = 5000;
  private static final long LONGEST_LESSON_NANOS = 500_000_000;
  private static final long FORGOTTEN_NANOS = 60_000_000_000L;

  private double level = FIRST_NANOS_PER_BYTE;
  private long askedAt;

  ImportPace(long now) {
    askedAt = now;
  }

  /** The pause that is due after each byte appended now. */
  double nanosPerByte(long now, long lagMillis, long remoteLagMillis) {
    long lag = Math.max(lagMillis, Math.min(remoteLagMillis, MOST_REMOTE_LAG_MILLIS));
    double strain = (lag - WANTED_LAG_MILLIS) / LAG_SCALE_MILLIS;
    double lesson = Math.min(now - askedAt, LONGEST_LESSON_NANOS) / LEARNING_NANOS;
    level =
        now - askedAt > FORGOTTEN_NANOS
            ? FIRST_NANOS_PER_BYTE
            : bounded(level * StrictMath.exp(strain * lesson));
    askedAt = now;
    return bounded(level * StrictMath.exp(strain));
  }

  private static double bounded(double nanosPerByte) {
    return Math.clamp(nanosPerByte, LEAST_NANOS_PER_BYTE, MOST_NANOS_PER_BYTE);
  }
}
