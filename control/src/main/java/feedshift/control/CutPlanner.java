package feedshift.control;

import feedshift.control.PeerApi.HomeCut;
import feedshift.core.ControlApi;
import feedshift.core.Cut;
import feedshift.core.Dc;
import feedshift.core.Layout;
import java.util.ArrayDeque;
import java.util.stream.IntStream;

/** Picks the positions of the next cut from the partitions' reports and the other side's cuts. */
final class CutPlanner {
  /** Clears a minute's backlog at 150,000 events a second in under seven seconds. */
  private static final double MIRRORED_EVENTS_PER_MILLI = 1500;

  private static final double LEAST_SHARE = 0.15;

  /** Whatever the lag, mirrored events get this many places for each home event. */
  private static final double PLACES_PER_HOME_EVENT = 1.25;

  private static final long EASY_LAG_MILLIS = 250;
  private static final long HARD_LAG_MILLIS = 1000;
  private static final long LONGEST_SAVING_MILLIS = 100;
  private static final int MOST_WAITING = 1024;

  private record Waiting(HomeCut cut, long since) {}

  private final Layout layout;
  private final Dc dc;
  private final long[] reported;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
  private HomeCut admitted;

  /** Mirrored events that may still be admitted. One large step leaves a debt. */
  private double budget;

  private long budgetedAt;
  private long homeEvents;

  CutPlanner(Layout layout, Dc dc, Cut newest, long now) {
    this.layout = layout;
    this.dc = dc;
    reported = newest.positions().clone();
    admitted = HomeCut.of(reported, layout, dc.other());
    budgetedAt = now;
    homeEvents = HomeCut.of(reported, layout, dc).events();
  }

  void report(ControlApi.LogReport report) {
    for (Dc home : Dc.values()) {
      int stream = layout.stream(home, report.partition());
      reported[stream] = Math.max(reported[stream], report.committed().position(home));
    }
  }

  /** The events in the newest of the other side's cuts that is known here. */
  long knownRemoteEvents() {
    return knownRemoteCut().events();
  }

  private HomeCut knownRemoteCut() {
    return waiting.isEmpty() ? admitted : waiting.getLast().cut();
  }

  /** The other side's events that are in its cuts, as far as is known, and not yet in ours. */
  long backlog() {
    return knownRemoteEvents() - admitted.events();
  }

  /** For how long the oldest of the other side's cuts has waited for its events or its turn. */
  long waitedMillis(long now) {
    return waiting.isEmpty() ? 0 : now - waiting.getFirst().since();
  }

  boolean hasRoom() {
    return waiting.size() < MOST_WAITING;
  }

  void offer(HomeCut remote) {
    // A side that has gone back in time, and does not know yet, can offer less of a partition.
    if (remote.events() > knownRemoteEvents() && remote.holds(knownRemoteCut())) {
      waiting.addLast(new Waiting(remote, budgetedAt));
    }
  }

  /** The positions for the next cut. Each result contains the one before. */
  long[] next(long now, long lagMillis) {
    double strain = (double) (lagMillis - EASY_LAG_MILLIS) / (HARD_LAG_MILLIS - EASY_LAG_MILLIS);
    double rate = MIRRORED_EVENTS_PER_MILLI * Math.clamp(1 - strain, LEAST_SHARE, 1);
    long longest = Math.max(LONGEST_SAVING_MILLIS, layout.config().cutIntervalMs());
    long homeBefore = homeEvents;
    homeEvents = HomeCut.of(reported, layout, dc).events();
    budget =
        Math.min(budget, 0)
            + Math.max(
                rate * Math.min(now - budgetedAt, longest),
                PLACES_PER_HOME_EVENT * (homeEvents - homeBefore));
    budgetedAt = now;
    while (budget > 0 && !waiting.isEmpty() && hasArrived(waiting.getFirst().cut())) {
      budget -= (double) (waiting.getFirst().cut().events() - admitted.events());
      admitted = waiting.removeFirst().cut();
    }
    long[] positions = reported.clone();
    System.arraycopy(
        admitted.positions(), 0, positions, layout.stream(dc.other(), 0), layout.partitions());
    return positions;
  }

  private boolean hasArrived(HomeCut remote) {
    return IntStream.range(0, layout.partitions())
        .allMatch(partition ->
            reported[layout.stream(dc.other(), partition)] >= remote.positions()[partition]);
  }
}
