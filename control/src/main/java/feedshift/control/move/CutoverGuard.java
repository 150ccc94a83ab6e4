package feedshift.control.move;

import feedshift.control.flow.BackgroundPace;
import feedshift.control.ledger.BakePeriod;
import feedshift.control.ledger.Shard;
import feedshift.control.ledger.Shard.Phase;
import feedshift.control.ledger.Shard.Stop;
import feedshift.control.move.RowStoreWatch.Verdict;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Guards readers against a cutover that goes badly. It sends the shards back while the row store
 * harms pages, and it stops the cutovers until the operator acts: when a verification fails, when
 * the row copies keep failing their {@link ShadowTrafficCheck}, or at the third retreat. A stop is
 * recorded in the shards' wishes and the rest in a {@link BakePeriod}, so both outlast the leader.
 */
public final class CutoverGuard {
  /**
   * What else could explain slow calls in a period.
   *
   * @param hasOutage a shard's row copies are all gone or on their way back, which is not load
   * @param hasSilence a shard's row nodes are all silent, which may become an outage
   */
  public record Doubts(boolean hasOutage, boolean hasSilence) {}

  private static final long HARMFUL_PERIODS_TO_RETREAT = periodsIn(2500);
  private static final long CALM_PERIODS_TO_FINISH = periodsIn(3000);
  private static final int TRIES = 3;

  /** After the last cutover the list store has no traffic, so the comparison soon goes stale. */
  private static final long PROBATION_PERIODS = periodsIn(60_000);

  private long harmfulPeriods;
  private long calmPeriods;
  private long probationLeft;
  private int failedTries;
  private boolean hasRetreated;

  public CutoverGuard(BakePeriod recorded) {
    probationLeft = recorded.isOn() ? PROBATION_PERIODS : 0;
    failedTries = recorded.failedTries();
    hasRetreated = recorded.hasRetreated();
  }

  public BakePeriod probation() {
    return new BakePeriod(probationLeft > 0, failedTries, hasRetreated);
  }

  static long periodsIn(long millis) {
    return millis / BackgroundPace.PERIOD.toMillis();
  }

  static String whyStopped(Shard shard, String sourceName) {
    return switch (shard.wish().stop()) {
      case MISMATCH ->
          "cutovers have stopped, because a shard failed its verification; cutover or resume goes on";
      case LATENCY ->
          "cutovers have stopped, because the row store stayed much slower than the %s store; cutover or resume goes on"
              .formatted(sourceName);
      case NONE -> "";
    };
  }

  public void endPeriod(List<Shard> shards, Verdict verdict, Doubts doubts) {
    calmPeriods =
        switch (verdict) {
          case IDLE -> CALM_PERIODS_TO_FINISH;
          case HARMFUL, SLOW -> 0;
          default -> calmPeriods + 1;
        };
    probationLeft = Math.max(0, probationLeft - 1);
    if (doubts.hasOutage()
        || (probationLeft == 0 && shards.stream().allMatch(Shard::isOnRowStore))) {
      harmfulPeriods = 0;
    } else if (verdict == Verdict.HARMFUL) {
      harmfulPeriods += doubts.hasSilence() ? 0 : 1;
    } else if (verdict != Verdict.UNSEEN) {
      harmfulPeriods = Math.max(0, harmfulPeriods - 1);
    }
    if (shards.stream().allMatch(shard -> shard.phase() == Phase.IDLE)) {
      failedTries = 0;
    }
  }

  /** Whether the latest cutover has been watched for long enough to give up the way back. */
  boolean allowsFinish() {
    return probationLeft == 0 || calmPeriods >= CALM_PERIODS_TO_FINISH;
  }

  /**
   * The shards after one round's steps, with the retreats and stops that the round calls for.
   *
   * @param canRetreat whether a shard's list copy could take over now
   */
  public Shard[] apply(
      Shard[] before, Shard[] after, IntPredicate canRetreat, boolean hasFailedTrial) {
    Shard[] braked = after.clone();
    if (any(after, i -> after[i].isOnRowStore() && !before[i].isOnRowStore())) {
      probationLeft = PROBATION_PERIODS;
      calmPeriods = 0;
      hasRetreated = false;
    }
    boolean isTooSlow = hasFailedTrial;
    if (harmfulPeriods >= HARMFUL_PERIODS_TO_RETREAT) {
      harmfulPeriods = 0;
      if (!any(after, i -> after[i].wish().acceptsLatency())) {
        retreat(braked, i -> after[i].equals(before[i]) && canRetreat.test(i));
        isTooSlow |=
            failedTries >= TRIES || any(after, i -> after[i].wish().stop() == Stop.LATENCY);
      }
    }
    boolean mismatch = any(after, i -> foundMismatch(before[i], after[i]));
    for (int i = 0; i < braked.length; i++) {
      if (mismatch && !before[i].isOnRowStore() && after[i].wish().wantsRow()) {
        // That takes back a cutover of this very round, too.
        braked[i] = (after[i].isOnRowStore() ? before[i] : after[i]).stoppedBy(Stop.MISMATCH);
      } else if (isTooSlow && isBoundForRowStore(braked[i])) {
        braked[i] = braked[i].stoppedBy(Stop.LATENCY);
      }
    }
    return braked;
  }

  private void retreat(Shard[] shards, IntPredicate canRetreat) {
    int[] back = IntStream.range(0, shards.length).filter(canRetreat).toArray();
    Arrays.stream(back).forEach(i -> shards[i] = shards[i].in(Phase.RETREATING));
    if (back.length > 0 && !hasRetreated) {
      failedTries++;
      hasRetreated = true;
    }
  }

  private static boolean isBoundForRowStore(Shard shard) {
    return (!shard.isOnRowStore() || shard.phase() == Phase.RETREATING)
        && shard.wish().wantsRow()
        && !shard.wish().acceptsLatency();
  }

  /** A shard that serves is compared again by itself, which must not undo the operator's resume. */
  private static boolean foundMismatch(Shard before, Shard after) {
    String known = before.check().fault();
    return !after.check().fault().equals(known)
        && (known.isEmpty() || after.phase() == Phase.FAILED);
  }

  private static boolean any(Shard[] shards, IntPredicate test) {
    return IntStream.range(0, shards.length).anyMatch(test);
  }
}
