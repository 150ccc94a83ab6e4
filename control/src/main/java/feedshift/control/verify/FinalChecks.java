package feedshift.control.verify;

import feedshift.control.fleet.NextStep;
import feedshift.control.fleet.StoreNodeTracker;
import feedshift.control.ledger.Shard;
import feedshift.control.ledger.Shard.Phase;
import java.util.HashMap;
import java.util.Map;

/**
 * Sees to it that a cutover follows straight on a verification of live copies. An older one says
 * nothing of what they have applied since, in a catch-up, a trial or a hold.
 *
 * <p>Nothing here is recorded, so a new leader has the copies compared again.
 */
public final class FinalChecks {
  /** A check is good for as long again as it took, and at least for this long. */
  private static final long LEAST_VALID_MILLIS = 1000;

  /** It stays good while other shards are being built, for this long at most. */
  private static final long LONGEST_WAIT_MILLIS = 60_000;

  private static final class Check {
    /** When it last had no cut yet. */
    long began;

    /** When it last waited for its own digests. */
    long digested;

    /** When it last waited for those, or for another shard. */
    long ended;

    boolean followsTrial;
    boolean isBlocked;
  }

  private final StoreNodeTracker fleet;
  private final Map<Integer, Check> checks = new HashMap<>();
  private boolean areAnyRunning;

  public FinalChecks(StoreNodeTracker fleet) {
    this.fleet = fleet;
  }

  public void beginRound(Shard[] shards) {
    long now = fleet.now();
    areAnyRunning = false;
    boolean areAnyBuilding = false;
    for (int number = 0; number < shards.length; number++) {
      Shard shard = shards[number];
      areAnyBuilding |= shard.phase() == Phase.BACKFILLING && !shard.wish().paused();
      if (!isBoundForCutover(shard)) {
        checks.remove(number);
      } else if (shard.check().wanted()) {
        if (shard.check().cut() == 0) {
          of(number).began = now;
        }
        Check check = checks.get(number);
        if (check != null) {
          check.digested = now;
          check.ended = now;
          areAnyRunning |= !check.isBlocked;
        }
      }
    }
    for (Check check : checks.values()) {
      boolean waits =
          areAnyRunning || (areAnyBuilding && now - check.digested < LONGEST_WAIT_MILLIS);
      check.ended = waits && !hasLapsed(check) ? now : check.ended;
    }
    checks.values().removeIf(this::hasLapsed);
  }

  /** The shard, with a check begun that only has to pass for it to cut over. */
  public Shard beginAfterTrial(int number, Shard shard) {
    of(number).followsTrial = true;
    return shard.with(shard.check().at(0));
  }

  /** Other shards do not wait for a check that waits for an operator. */
  public void note(int number, NextStep step) {
    Check check = checks.get(number);
    if (check != null) {
      check.isBlocked = step.isBlocked();
    }
  }

  /** Whether a shard's check is under way, or has just passed. */
  public boolean has(int number) {
    return checks.containsKey(number);
  }

  public boolean hasPassed(int number, Shard shard) {
    return has(number) && !shard.check().wanted();
  }

  /** Its digests keep the row nodes busy, which must not undo the trial. */
  public boolean followsTrial(int number) {
    Check check = checks.get(number);
    return check != null && check.followsTrial;
  }

  /** Shards cut over together, and a mismatch in one stops them all. */
  public boolean areAnyRunning() {
    return areAnyRunning;
  }

  private Check of(int number) {
    return checks.computeIfAbsent(number, _ -> new Check());
  }

  private boolean hasLapsed(Check check) {
    long valid = Math.max(LEAST_VALID_MILLIS + fleet.slackMillis(), check.ended - check.began);
    return fleet.now() - check.ended > valid;
  }

  private static boolean isBoundForCutover(Shard shard) {
    return (shard.phase() == Phase.VERIFYING || shard.phase() == Phase.READY)
        && shard.wish().mayTakeOver()
        && !shard.wish().paused();
  }
}
