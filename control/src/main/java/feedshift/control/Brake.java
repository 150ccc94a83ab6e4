package feedshift.control;

import feedshift.control.Shard.Goal;
import feedshift.core.ControlApi.GatewayReport;
import java.time.Duration;
import java.util.stream.IntStream;

/**
 * Stops the cutovers until the operator acts: when a verification fails, or when the row store
 * proves much slower than the list store. A stop is recorded in the shards' goals, so it outlasts
 * the leader.
 *
 * <p>The stores are compared over the same seconds, since a slow machine slows both, and only while
 * no fault or backfill could explain the difference.
 */
final class Brake {
  private static final long SLOW_MICROS = 30_000;
  private static final int MUCH_SLOWER = 4;
  private static final int LEAST_FEEDS = 20;
  private static final long PERIODS_OF_PROOF =
      Duration.ofSeconds(15).dividedBy(BackfillPace.PERIOD);

  private final Latencies listFeeds = new Latencies();
  private final Latencies rowFeeds = new Latencies();
  private boolean suspects;
  private int slowPeriods;

  static String whyStopped(Shard shard) {
    return switch (shard.wish().goal()) {
      case STOPPED_BY_MISMATCH ->
          "cutovers have stopped, because a shard failed its verification; cutover or resume goes on";
      case STOPPED_BY_LATENCY ->
          "cutovers have stopped, because the row store stayed much slower than the list store; cutover or resume goes on";
      default -> "";
    };
  }

  void add(GatewayReport report) {
    listFeeds.add(report.listFeeds());
    rowFeeds.add(report.rowFeeds());
  }

  void endPeriod(boolean hasFault, boolean hasBackgroundWork) {
    listFeeds.endPeriod(false);
    rowFeeds.endPeriod(false);
    suspects =
        !hasFault
            && Math.min(listFeeds.recentCount(), rowFeeds.recentCount()) >= LEAST_FEEDS
            && rowFeeds.recentQuantile(0.5)
                > Math.max(SLOW_MICROS, MUCH_SLOWER * listFeeds.recentQuantile(0.9));
    slowPeriods = suspects && !hasBackgroundWork ? slowPeriods + 1 : 0;
  }

  /** Cutovers wait while this lasts, which ends in a stop unless the row store recovers. */
  boolean suspectsRowStore() {
    return suspects;
  }

  /** The shards after one round's steps, with the stops that the round calls for. */
  Shard[] apply(Shard[] before, Shard[] after) {
    boolean mismatch =
        IntStream.range(0, after.length).anyMatch(i -> foundMismatch(before[i], after[i]));
    Shard[] braked = after.clone();
    for (int i = 0; i < braked.length; i++) {
      if (mismatch && !before[i].isOnRowStore() && after[i].wish().wantsRow()) {
        // That takes back a cutover of this very round, too.
        braked[i] =
            (after[i].isOnRowStore() ? before[i] : after[i]).aimedAt(Goal.STOPPED_BY_MISMATCH);
      } else if (slowPeriods >= PERIODS_OF_PROOF
          && !after[i].isOnRowStore()
          && after[i].wish().goal() == Goal.ROW) {
        braked[i] = after[i].aimedAt(Goal.STOPPED_BY_LATENCY);
      }
    }
    return braked;
  }

  private static boolean foundMismatch(Shard before, Shard after) {
    return before.check().fault().isEmpty() && !after.check().fault().isEmpty();
  }
}
