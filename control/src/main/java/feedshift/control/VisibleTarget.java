package feedshift.control;

/**
 * Picks the cut to show next. Any committed cut gives right answers, so this only trades freshness
 * against reads that wait for a store.
 */
final class VisibleTarget {
  private static final long STRAGGLER_MILLIS = 100;

  /**
   * A cluster with rarer cuts has larger ones, and a busy copy needs a few of their intervals.
   * Reads that got ahead of it would wait there.
   */
  private static final long STRAGGLER_SLACKS = 6;

  private static final long SILENT_PATIENCE_MILLIS = 1000;

  /** A shard that is only slow gets longer, so that back-pressure can act first. */
  private static final long SLOW_PATIENCE_MILLIS = 2000;

  private static final long NO_LIMIT = Long.MAX_VALUE;

  private final Ledger ledger;
  private final Fleet fleet;
  private final CutTimes times;
  private final boolean[] passedOver;

  VisibleTarget(Ledger ledger, Fleet fleet, CutTimes times) {
    this.ledger = ledger;
    this.fleet = fleet;
    this.times = times;
    passedOver = new boolean[ledger.shards().size()];
  }

  /** The newest cut worth showing, which may be below the one that is visible already. */
  long pick() {
    long overdue =
        times.newestAt(fleet.now() - STRAGGLER_MILLIS - STRAGGLER_SLACKS * fleet.slackMillis());
    long target = ledger.newest().number();
    for (int number = 0; number < passedOver.length; number++) {
      Shard shard = ledger.shard(number);
      long limit = limit(number, shard.readable() & Shard.storeOf(shard.epoch()), overdue);
      target = Math.min(target, limit);
    }
    return target;
  }

  boolean isPassedOver(int shard) {
    return passedOver[shard];
  }

  private long limit(int shard, long serving, long overdue) {
    long live = serving & fleet.live(shard);
    long best = fleet.mostApplied(shard, serving);
    if (live != 0) {
      passedOver[shard] = false;
      return Math.max(fleet.leastApplied(shard, live), Math.min(best, overdue));
    }
    if ((serving & fleet.awaited(shard, SILENT_PATIENCE_MILLIS)) != 0) {
      return best;
    }
    boolean working = (serving & fleet.reporting(shard) & fleet.built(shard)) != 0;
    long patience = working ? SLOW_PATIENCE_MILLIS : SILENT_PATIENCE_MILLIS;
    passedOver[shard] |= best < 0 || times.lag(best, fleet.now()) > patience;
    return passedOver[shard] ? NO_LIMIT : best;
  }
}
