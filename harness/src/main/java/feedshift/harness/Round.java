package feedshift.harness;

/**
 * One stretch of live traffic. It goes on where the round before it ended.
 *
 * @param eventsPerSecond in each data center
 * @param cycles of the live mix in each data center; an upper bound until the round is complete
 * @param complete whether all of its events were acknowledged
 */
record Round(long startMs, double eventsPerSecond, long cycles, boolean complete) {
  long events() {
    return cycles * Mix.LIVE.length();
  }

  /** This round, cut to the whole cycles that hold so many events. */
  Round holding(long events, boolean complete) {
    return new Round(startMs, eventsPerSecond, Math.ceilDiv(events, Mix.LIVE.length()), complete);
  }
}
