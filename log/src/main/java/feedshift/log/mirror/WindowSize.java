package feedshift.log.mirror;

/**
 * How many bytes one partition may have on their way across the link. It aims at a full link with a
 * short queue, since small calls wait in that queue too. See journal/transfers.md.
 */
final class WindowSize {
  /** How much longer than the quickest pull a pull may take. */
  private static final long QUEUE_NANOS = 200_000_000;

  /** What all partitions together start with, which a link of 2 Mbit/s carries in a second. */
  private static final int FIRST_BYTES = 256 << 10;

  /** Every partition gets its part of this on top, which evens out their shares of the link. */
  private static final int EXTRA_BYTES = 32 << 10;

  private static final int MOST_GROWTH = 4;

  /** An answer that comes in one piece is taken to have needed this long. */
  private static final long LEAST_CROSSING_NANOS = 1_000_000;

  /**
   * One answered pull.
   *
   * @param nanos from the pull until its answer was whole
   * @param heldNanos how much of that the source may have spent waiting for events
   * @param deliveredBytes all that arrived in that time, which includes earlier pulls' answers
   * @param crossingNanos from the answer's first byte to its last
   */
  record Sample(
      long nanos, long heldNanos, long deliveredBytes, long answerBytes, long crossingNanos) {}

  private final int partitions;
  private final long mostBytes;
  private long quickestNanos = Long.MAX_VALUE;
  private long bytes;

  WindowSize(int partitions, long mostBytes) {
    this.partitions = partitions;
    this.mostBytes = mostBytes;
    restart();
  }

  long bytes() {
    return bytes;
  }

  /** After an outage all partitions have a backlog at once, and the link may be another. */
  void restart() {
    bytes = Math.min(FIRST_BYTES / partitions, mostBytes);
  }

  void learn(Sample sample) {
    quickestNanos = Math.min(quickestNanos, sample.nanos());
    long aimedNanos = quickestNanos + QUEUE_NANOS;
    double byDelay = (double) sample.deliveredBytes() * aimedNanos / Math.max(1, sample.nanos());
    // A slow source or a longer route also delays an answer, but its bytes still come quickly. A
    // smaller window would not help then, so the partitions keep half of what the link can carry.
    double bySpeed =
        (double) sample.answerBytes()
            * sample.nanos()
            / Math.max(sample.crossingNanos(), LEAST_CROSSING_NANOS)
            / (2 * partitions);
    long fitting = (long) Math.max(byDelay, bySpeed) + EXTRA_BYTES / partitions;
    // An answer that is small and on time says nothing against a larger window.
    boolean isOnTime = sample.nanos() - sample.heldNanos() <= aimedNanos;
    long ceiling = Math.min(Math.max(bytes, MOST_GROWTH * sample.deliveredBytes()), mostBytes);
    bytes = Math.min(isOnTime ? Math.max(bytes, fitting) : fitting, ceiling);
  }
}
