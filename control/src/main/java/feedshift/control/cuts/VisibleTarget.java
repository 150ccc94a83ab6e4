package feedshift.control.cuts;

import feedshift.control.fleet.CutTimes;
import feedshift.control.fleet.StoreNodeTracker;
import feedshift.control.ledger.Shard;
import feedshift.control.ledger.StoreLedger;

/**
 * Picks the cut to show next. Any committed cut gives right answers, so this only trades freshness
 * against reads that wait for a store.
 */
public final class VisibleTarget {
  private static final long STRAGGLER_MILLIS = 100;

  /**
   * A cluster with rarer cuts has larger ones, and a busy copy needs a few of their intervals.
   * Reads that got ahead of it would wait there.
   */
  private static final long STRAGGLER_SLACKS = 6;

  private static final long SILENT_PATIENCE_MILLIS = 1000;

  /** A shard that is only slow gets longer, so that back-pressure can act first. */
  private static final long SLOW_PATIENCE_MILLIS = 2000;

  /** Reads fail if a catch-up shows nothing new for this long, or home events take longer. */
  private static final long CATCH_UP_PATIENCE_MILLIS = 3000;

  /**
   * A catch-up waits this long if no shard moves, since going on would then help no read, and only
   * bury stores that are slow. It ends because a side that trails slows the other's writes.
   */
  private static final long STANDSTILL_PATIENCE_MILLIS = 30_000;

  private static final long NO_LIMIT = Long.MAX_VALUE;

  private final StoreLedger ledger;
  private final StoreNodeTracker fleet;
  private final CutTimes times;
  private final CutPlanner planner;
  private final long startedAt;
  private final boolean[] passedOver;

  /** For each shard, the highest cut that a serving copy has applied, and when it did. */
  private final long[] applied;

  private final long[] appliedAt;

  /** The latest of those times, among the shards that have a copy. */
  private long anyAppliedAt;

  public VisibleTarget(
      StoreLedger ledger, StoreNodeTracker fleet, CutTimes times, CutPlanner planner) {
    this.ledger = ledger;
    this.fleet = fleet;
    this.times = times;
    this.planner = planner;
    startedAt = fleet.now();
    passedOver = new boolean[ledger.shards().size()];
    applied = new long[passedOver.length];
    appliedAt = new long[passedOver.length];
  }

  /** The newest cut worth showing, which may be below the one that is visible already. */
  public long pick() {
    long overdue =
        times.newestAt(fleet.now() - STRAGGLER_MILLIS - STRAGGLER_SLACKS * fleet.slackMillis());
    long target = ledger.newest().number();
    long lag = 0;
    long slowest = target;
    boolean areAllSlow = true;
    for (int number = 0; number < passedOver.length; number++) {
      Shard shard = ledger.shard(number);
      long limit = limit(number, shard.readable() & Shard.storeOf(shard.epoch()), overdue);
      target = Math.min(target, limit);
      if (setsThePace(number)) {
        lag = Math.max(lag, times.lag(applied[number], fleet.now()));
        slowest = Math.min(slowest, applied[number]);
      }
      if (applied[number] < 0 && limit < 0) {
        // Its nodes have yet to report to this leader, and may have applied none of its cuts.
        lag = Math.max(lag, fleet.now() - startedAt);
      }
      areAllSlow &= passedOver[number] && worksOn(number);
    }
    planner.noteStores(lag, ledger.newest().number() - slowest);
    // Passing over every shard would help no read, whereas reads can wait for one that works on.
    return planner.isCatchingUp() && areAllSlow ? slowest : target;
  }

  public boolean isPassedOver(int shard) {
    return passedOver[shard];
  }

  private long limit(int shard, long serving, long overdue) {
    long live = serving & fleet.live(shard);
    long best = fleet.mostApplied(shard, serving);
    if (live != 0 || best != applied[shard]) {
      applied[shard] = best;
      appliedAt[shard] = fleet.now();
      anyAppliedAt = best < 0 ? anyAppliedAt : fleet.now();
    }
    if (live != 0) {
      passedOver[shard] = false;
      return Math.max(fleet.leastApplied(shard, live), Math.min(best, overdue));
    }
    if ((serving & fleet.awaited(shard, SILENT_PATIENCE_MILLIS)) != 0) {
      return best;
    }
    boolean working = (serving & fleet.reporting(shard) & fleet.built(shard)) != 0;
    long patience = working ? SLOW_PATIENCE_MILLIS : SILENT_PATIENCE_MILLIS;
    long lag = times.lag(best, fleet.now());
    passedOver[shard] |= best < 0 || (lag > patience && !isAwaitedInCatchUp(shard, lag));
    return passedOver[shard] ? NO_LIMIT : best;
  }

  /**
   * A partition's backlog waits for a slow shard, so its lag will end. It is not passed over while
   * the cut that it has can still be read.
   */
  private boolean isAwaitedInCatchUp(int shard, long lag) {
    return planner.isCatchingUp()
        && worksOn(shard)
        && (lag <= CATCH_UP_PATIENCE_MILLIS || fleet.now() - planner.homeGrewAt() > lag);
  }

  private boolean worksOn(int shard) {
    return applied[shard] >= 0 && fleet.now() - appliedAt[shard] <= CATCH_UP_PATIENCE_MILLIS;
  }

  /** A backlog leaves a shard behind only for the sake of one that has moved on. */
  private boolean setsThePace(int shard) {
    boolean isPatient =
        planner.isCatchingUp() && fleet.now() - anyAppliedAt <= STANDSTILL_PATIENCE_MILLIS;
    long stillMillis = (isPatient ? anyAppliedAt : fleet.now()) - appliedAt[shard];
    return applied[shard] >= 0 && stillMillis <= CATCH_UP_PATIENCE_MILLIS;
  }
}
