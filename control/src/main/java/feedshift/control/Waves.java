package feedshift.control;

import feedshift.control.RowStoreWatch.Verdict;

/**
 * Keeps cutovers within their evidence. The row store gets one shard first, and then at most twice
 * as many as it has been seen to serve well. After a retreat it rests, and gets smaller steps.
 */
final class Waves {
  private static final long TRIAL_PERIODS = Brake.periodsIn(750);
  private static final long GENTLE_TRIAL_PERIODS = Brake.periodsIn(3000);
  private static final long REST_PERIODS = Brake.periodsIn(5000);
  private static final int GENTLE_STEPS = 8;

  /** Traffic may never touch the moved shards, so even silence ends a trial, only later. */
  private static final double WORTH_OF_SILENCE = 0.375;

  private final int shards;
  private int proven;
  private int onTrial;
  private double goodPeriods;
  private long restPeriods;
  private boolean isGentle;
  private int serving;
  private int admitted;
  private Verdict latest = Verdict.UNSEEN;

  Waves(int shards) {
    this.shards = shards;
  }

  /** Weighs a period, at whose end readers were sent to the row store for so many shards. */
  void endPeriod(int shardsServing, Verdict verdict) {
    serving = shardsServing;
    latest = verdict;
    restPeriods = Math.max(0, restPeriods - 1);
    proven = Math.min(proven, serving);
    onTrial = Math.min(onTrial, serving);
    goodPeriods =
        switch (verdict) {
          case FINE -> goodPeriods + 1;
          case UNSEEN -> goodPeriods + WORTH_OF_SILENCE;
          case IDLE, SLOW -> goodPeriods;
          case HARMFUL -> 0;
        };
    if (verdict == Verdict.IDLE) {
      proven = serving;
    } else if (goodPeriods >= (isGentle ? GENTLE_TRIAL_PERIODS : TRIAL_PERIODS)) {
      proven = Math.max(proven, onTrial);
    }
    if (onTrial <= proven) {
      onTrial = serving;
      goodPeriods = 0;
    }
  }

  /** Shards were sent back, so what was proven no longer counts. */
  void retreated() {
    proven = 0;
    goodPeriods = 0;
    restPeriods = REST_PERIODS;
    isGentle = true;
  }

  void forgetRetreats() {
    restPeriods = 0;
    isGentle = false;
  }

  /** Begins a round of decisions, in which {@link #admit} may let shards through. */
  void beginRound(int shardsOnRowStore) {
    admitted = shardsOnRowStore;
  }

  /** Lets one more shard cut over and returns empty, or says why it must wait. */
  String admit(boolean mindsLatency) {
    if (mindsLatency && restPeriods > 0) {
      return "cutover is held, because the row store harmed pages and shards were sent back";
    }
    if (mindsLatency && (latest == Verdict.SLOW || latest == Verdict.HARMFUL)) {
      return "cutover is held, because the row store is much slower than the list store";
    }
    int trusted = mindsLatency ? proven : serving;
    int step = isGentle && mindsLatency ? Math.min(trusted, shards / GENTLE_STEPS) : trusted;
    if (admitted >= trusted + Math.max(1, step)) {
      return "waiting for the next wave of cutovers";
    }
    admitted++;
    return "";
  }
}
