package feedshift.harness;

/** Live traffic in one data center. */
record Rates(double eventsPerSecond, double pagesPerSecond, double counterReadsPerSecond) {
  static final int SENDERS = 64;
  static final int BATCHES_PER_SECOND = SENDERS * 100;

  static Rates of(Scale scale, double eventFactor, double readFactor) {
    double share = scale.fraction() / 2;
    return new Rates(
        300_000 * share * eventFactor, 20_000 * share * readFactor, 10_000 * share * readFactor);
  }

  double requestsPerSecond() {
    return Math.min(eventsPerSecond, BATCHES_PER_SECOND) + pagesPerSecond + counterReadsPerSecond;
  }
}
