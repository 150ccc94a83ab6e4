package feedshift.harness;

/**
 * The requests of one share that are due in one quarter of a second. They depend only on the seed,
 * so any load machine of that data center can send them.
 *
 * @param number counted from the round's start
 */
record Stint(Share share, long number) {
  static final long NANOS = 250_000_000;

  /** One kind of a stint's requests, in the order in which they are due. */
  interface Sends {
    /** When the next one is due. None is left once that is past the stint's end. */
    long nextDue();

    void sendNext();
  }

  long start() {
    return number * NANOS;
  }

  long end() {
    return start() + NANOS;
  }
}
