package feedshift.harness;

/**
 * When a side stream's live events are due. They come in bursts, and their sender falls behind if
 * the cluster slows it.
 *
 * @param firstMs when a round's first burst begins
 * @param periodMs from the start of one burst to the start of the next
 * @param burst the events of one burst, in each data center
 * @param gapMs between two events of a burst
 * @param batch the most events in one request
 * @param connections the most requests in flight to each data center
 */
record Pace(long firstMs, long periodMs, long burst, long gapMs, int batch, int connections) {
  /** Keeps the number of every post within an int. */
  private static final long MOST_EVENTS = 800_000_000;

  /** For a stream that lies wholly in the history. */
  static final Pace NEVER = new Pace(0, 0, 1, 0, 1, 0);

  /** As fast as the cluster takes them, whenever the script asks for more. */
  static Pace onDemand(int batch) {
    return new Pace(0, 0, MOST_EVENTS, 0, batch, 4);
  }

  boolean isOnDemand() {
    return burst == MOST_EVENTS;
  }

  /** Milliseconds into a round that began with the live event numbered {@code first}. */
  long dueMs(long first, long event) {
    return firstMs + (event / burst - first / burst) * periodMs + event % burst * gapMs;
  }

  /** The end of the request that starts with this live event. No request spans two bursts. */
  long endOfRequest(long event) {
    return Math.min(event + batch, (event / burst + 1) * burst);
  }

  /** An upper bound on the events that a round of this length sends. */
  long mostEventsIn(long seconds) {
    if (connections == 0) {
      return 0;
    }
    return isOnDemand() ? MOST_EVENTS : (seconds * 1000 / periodMs + 1) * burst;
  }
}
