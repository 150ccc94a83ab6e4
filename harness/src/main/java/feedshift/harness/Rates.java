package feedshift.harness;

/** Live traffic in one data center. */
record Rates(
    double eventsPerSecond,
    double pagesPerSecond,
    double counterReadsPerSecond,
    int appWritesPerSecond) {
  private static final int SENDERS = 64;
  private static final int APP_WRITES_PER_SECOND = 7500;

  /** The most write requests that a data center's senders make. */
  int batchesPerSecond(Shape shape) {
    return shape == Shape.APP ? appWritesPerSecond : SENDERS * 100;
  }

  static Rates of(Scale scale, double eventFactor, double readFactor) {
    double share = scale.fraction() / 2;
    double events = 300_000 * share * eventFactor;
    // A raised rate may give one data center as many requests as both usually have.
    int mostWrites = APP_WRITES_PER_SECOND * (eventFactor > 1 ? 2 : 1);
    return new Rates(
        events,
        20_000 * share * readFactor,
        10_000 * share * readFactor,
        Math.clamp((long) events, APP_WRITES_PER_SECOND, mostWrites));
  }

  double requestsPerSecond(Shape shape) {
    return Math.min(eventsPerSecond, batchesPerSecond(shape))
        + pagesPerSecond
        + counterReadsPerSecond;
  }
}
