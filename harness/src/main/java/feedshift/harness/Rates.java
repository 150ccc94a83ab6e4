package feedshift.harness;

/** Live traffic in one data center. */
record Rates(double eventsPerSecond, double pagesPerSecond, double counterReadsPerSecond) {
  private static final int SENDERS = 64;
  private static final int APP_WRITES_PER_SECOND = 7500;

  /** The most write requests that a data center's senders make. */
  static int batchesPerSecond(Shape shape) {
    return shape == Shape.APP ? APP_WRITES_PER_SECOND : SENDERS * 100;
  }

  static Rates of(Scale scale, double eventFactor, double readFactor) {
    double share = scale.fraction() / 2;
    return new Rates(
        300_000 * share * eventFactor, 20_000 * share * readFactor, 10_000 * share * readFactor);
  }

  double requestsPerSecond(Shape shape) {
    return Math.min(eventsPerSecond, batchesPerSecond(shape))
        + pagesPerSecond
        + counterReadsPerSecond;
  }
}
