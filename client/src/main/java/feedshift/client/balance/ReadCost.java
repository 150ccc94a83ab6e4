package feedshift.client.balance;

/**
 * Estimates how long one more read would take at a gateway. Its recent reads show a slow machine,
 * and the ages of its open ones show a stall while that still lasts. The weights were chosen in
 * journal/runs/what-a-page-waits-for.md.
 */
final class ReadCost {
  private static final double MILLI = 1e6;
  private static final double NANOS_PER_OPEN_READ = MILLI / 2;
  private static final double WEIGHT_OF_AGES = 0.25;
  private static final double WEIGHT_OF_LAST_READ = 0.05;

  /** Gateways that are quicker than this count as equal, and so take turns. */
  private static final double LEAST_MEAN = MILLI;

  /** One costly read must not keep the others away for long. */
  private static final double LONGEST_READ = 100 * MILLI;

  /** The mean of a gateway without reads halves in this time, so that it gets another chance. */
  private static final double FADING_NANOS = 1000 * MILLI;

  private int open;

  /** It may overflow, since only its difference from a like sum is used. */
  private long sumOfStarts;

  private double mean;
  private long meanAt;

  ReadCost(long now) {
    meanAt = now;
  }

  void began(long now) {
    open++;
    sumOfStarts += now;
  }

  /** A failure counts as slow, or a gateway that refuses at once would draw all reads. */
  void ended(long beganAt, long now, boolean wasServed) {
    open--;
    sumOfStarts -= beganAt;
    double took = wasServed ? Math.min((double) (now - beganAt), LONGEST_READ) : LONGEST_READ;
    mean = mean(now) + (took - mean(now)) * WEIGHT_OF_LAST_READ;
    meanAt = now;
  }

  long nanos(long now) {
    long ages = open * now - sumOfStarts;
    return (long) (mean(now) + WEIGHT_OF_AGES * ages + NANOS_PER_OPEN_READ * open);
  }

  private double mean(long now) {
    return Math.max(LEAST_MEAN, mean / (1 + (now - meanAt) / FADING_NANOS));
  }
}
