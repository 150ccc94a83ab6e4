package feedshift.harness;

import java.util.List;
import java.util.Objects;

/**
 * One stretch of live traffic. It goes on where the round before it ended.
 *
 * @param eventsPerSecond in each data center
 * @param cycles of the live mix in each data center; an upper bound until the round is complete
 * @param complete whether all of its events were acknowledged
 * @param sideEvents of each side stream in each data center; upper bounds likewise
 */
record Round(
    long startMs, double eventsPerSecond, long cycles, boolean complete, List<Long> sideEvents) {
  /** A state file of format 1 names no side streams. */
  Round {
    sideEvents = List.copyOf(Objects.requireNonNullElse(sideEvents, List.of()));
  }

  Round(long startMs, double eventsPerSecond, long cycles, boolean complete) {
    this(startMs, eventsPerSecond, cycles, complete, List.of());
  }

  long events() {
    return cycles * Mix.LIVE.length();
  }

  /** This round, cut to the whole cycles that hold so many events. */
  Round holding(long events, List<Long> sideEvents, boolean complete) {
    return new Round(
        startMs, eventsPerSecond, Math.ceilDiv(events, Mix.LIVE.length()), complete, sideEvents);
  }
}
