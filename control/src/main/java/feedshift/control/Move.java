package feedshift.control;

import feedshift.control.Shard.Check;
import feedshift.control.Shard.Goal;
import feedshift.control.Shard.Phase;
import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.stream.IntStream;

/**
 * Takes shards toward the operator's wish. These are all the transitions; those marked * are made
 * by {@link Commands}. A paused shard makes only those and the ones back to the list store.
 *
 * <pre>
 * IDLE          -> CHECKING      * start
 * CHECKING      -> BACKFILLING   {@link Preflight} passes; the row nodes become holders
 * BACKFILLING   -> BACKFILLING   the fetch is nearly over; the cut to verify is named
 * BACKFILLING   -> VERIFYING     two row copies are live, and no other is worth waiting for
 * VERIFYING     -> READY         the digests agree
 * VERIFYING     -> FAILED        they do not
 * FAILED        -> CLEARING      * start; the row copies are freed
 * CLEARING      -> CHECKING      every reachable row node reports none
 * READY, FAILED -> VERIFYING     * verify
 * READY         -> VERIFYING     a row copy that missed the verification, or was rebuilt, is live,
 *                                unless cutover is wished and the verified ones are enough
 * READY         -> MOVED         wished, two verified copies are live and pass their {@link Trial}; or
 *                                wished, one is live, and the list copy is lost. Epoch + 1
 * MOVED         -> FINISHED      wished, the epoch is visible, no mismatch is open, and pages
 *                                have been calm since the last cutover; the list copy is freed
 * MOVED         -> RETREATING    the {@link Brake} sends it back
 * RETREATING    -> RETREATING    the list copy is live. Epoch + 1
 * RETREATING    -> MOVED         the list copy is lost before that change of epoch
 * RETREATING    -> READY         the list's epoch is visible; VERIFYING, if that was under way
 * any on the row store -> ROLLING_BACK  rollback; the list node becomes a holder
 * ROLLING_BACK  -> ROLLING_BACK  the list copy is live, and no other lacks room. Epoch + 1
 * ROLLING_BACK  -> MOVED         start or cutover, before that change of epoch
 * ROLLING_BACK  -> BACKFILLING   start, and the list's epoch is visible; the row copies stay
 * ROLLING_BACK  -> IDLE          the list's epoch is visible; the row copies are freed
 * any other     -> IDLE          rollback; the row copies are freed
 * </pre>
 *
 * <p>{@link Relocation} moves row copies between nodes. MOVED and FINISHED shards verify without
 * leaving their phase. An epoch changes only once the last change is visible, and only on reports
 * made since the shard's last change, so an old sign of life is never trusted.
 */
final class Move {
  /** Lets reads that began in the old epoch end before its copies are freed. */
  private static final long LINGER_MILLIS = 300;

  /** Near the end of a replay's fetch, which is half of its progress. */
  private static final double PROGRESS_TO_NAME_CUT = 0.35;

  private final Fleet fleet;
  private final CutTimes times;
  private final Verifier verifier;
  private final Preflight preflight;
  private final Brake brake;
  private final Trial trial;
  private final BitSet namesCut = new BitSet();
  private long nextCut;
  private long visibleCut;

  /** The shards that fit would leave their node full, so a rollback goes whole or waits whole. */
  private boolean rollbackLacksRoom;

  Move(Fleet fleet, CutTimes times, Verifier.Inspector inspector, Brake brake, Trial trial) {
    this.brake = brake;
    this.trial = trial;
    preflight = new Preflight(fleet);
    this.fleet = fleet;
    this.times = times;
    verifier = new Verifier(fleet, inspector);
  }

  /** Begins the steps of one record. If one changes an epoch, that record must make a cut. */
  void beginRound(Ledger ledger, Shard[] wished, long visible, long lagMillis) {
    preflight.beginRound(wished, lagMillis);
    nextCut = ledger.newest().number() + 1;
    visibleCut = visible;
    chooseShardsToDigestEarly(wished);
    rollbackLacksRoom =
        IntStream.range(0, wished.length)
            .filter(number ->
                wished[number].wish().goal() == Goal.LIST && wished[number].isOnRowStore())
            .anyMatch(number -> (Shard.LIST & fleet.lackingRoom(number)) != 0);
  }

  /**
   * List nodes digest slowly, so they get their cut while the row copies are built. Those stop at
   * it in their catch-up. Shards that replay together get the same cut, or their catch-ups would
   * part.
   */
  private void chooseShardsToDigestEarly(Shard[] shards) {
    namesCut.clear();
    DoubleSummaryStatistics all = new DoubleSummaryStatistics();
    for (int number = 0; number < shards.length; number++) {
      Shard shard = shards[number];
      if (shard.phase() == Phase.BACKFILLING
          && !shard.wish().paused()
          && shard.check().cut() == 0) {
        DoubleSummaryStatistics copies =
            fleet.progress(number, Shard.ROWS & shard.holders() & fleet.reporting(number));
        if (copies.getCount() > 0
            && copies.getMin() > 0
            && (Shard.LIST & fleet.built(number)) != 0) {
          namesCut.set(number);
          all.combine(copies);
        }
      }
    }
    if (all.getAverage() < PROGRESS_TO_NAME_CUT) {
      namesCut.clear();
    }
  }

  /** Whether the shard's list copy could take over again at once. */
  boolean canRetreat(int number, Shard shard) {
    return shard.phase() == Phase.MOVED
        && shard.check().fault().isEmpty()
        && (Shard.LIST & surelyLive(number, shard)) != 0;
  }

  NextStep step(int number, Shard shard) {
    verifier.watch(number, shard);
    int verified = shard.check().verified();
    long rebuilt = Shard.ROWS & verified & fleet.unvouched(number, shard.version());
    if (rebuilt != 0) {
      return NextStep.to(shard.with(shard.check().withVerified(verified & ~rebuilt)));
    }
    // A hold can follow a rollback so closely that the shard has not set out yet.
    boolean isHeldOnRowStore =
        shard.wish().goal() == Goal.READY
            && (shard.phase() == Phase.MOVED || shard.phase() == Phase.FINISHED);
    if (shard.wish().goal() == Goal.LIST
        || shard.phase() == Phase.ROLLING_BACK
        || isHeldOnRowStore) {
      return rollBack(number, shard);
    }
    long late = verifier.agreeingLate(number, shard, surelyLive(number, shard));
    if (late != 0) {
      return NextStep.to(shard.with(shard.check().withVerified(verified | late)));
    }
    if (shard.isHeldByPause()) {
      return NextStep.to(shard);
    }
    return switch (shard.phase()) {
      case CLEARING -> clear(number, shard);
      case CHECKING -> check(number, shard);
      case BACKFILLING -> backfill(number, shard);
      case VERIFYING -> verifier.step(number, shard, nextCut + 1);
      case READY -> cutOver(number, shard);
      case MOVED, FINISHED -> tend(number, shard);
      case RETREATING -> retreat(number, shard);
      case IDLE, ROLLING_BACK, FAILED -> NextStep.to(shard);
    };
  }

  private NextStep clear(int number, Shard shard) {
    long holding = Shard.ROWS & fleet.reachable(number) & ~fleet.freed(number, shard.version());
    return holding != 0
        ? new NextStep(
            shard, "waiting for " + fleet.names(number, holding) + " to free the failed copy")
        : NextStep.to(shard.in(Phase.CHECKING));
  }

  private NextStep check(int number, Shard shard) {
    boolean passes = preflight.passes(number);
    return new NextStep(
        passes ? shard.in(Phase.BACKFILLING).heldBy(fleet.all(number)) : shard,
        preflight.shortages(number),
        !passes);
  }

  private NextStep backfill(int number, Shard shard) {
    NextStep wait = verifier.awaitRows(number, shard);
    if (wait == null) {
      Check check = shard.check();
      return NextStep.to(shard.in(Phase.VERIFYING).with(check.wanted() ? check : check.at(0)));
    }
    Shard next = namesCut.get(number) ? shard.with(shard.check().at(nextCut + 1)) : shard;
    return new NextStep(next, preflight.shortages(number, wait.waitsFor()), wait.isBlocked());
  }

  private NextStep cutOver(int number, Shard shard) {
    long fit = Shard.ROWS & shard.check().verified() & surelyLive(number, shard);
    Shard moved = shard.in(Phase.MOVED).onOtherStoreFrom(nextCut);
    // A stop is not worth an outage: this shard's own row copies are verified.
    if ((shard.wish().wantsRow() || shard.wish().isStopped())
        && fit != 0
        && fleet.hasLostListCopies(number)) {
      return NextStep.to(moved.aimedAt(Goal.ROW));
    }
    // Verified copies that trail for a moment, as after a retreat, are no reason to verify again.
    long verified = Shard.ROWS & shard.check().verified() & ~fleet.stuck(number);
    boolean canGoWithout =
        shard.wish().wantsRow() && Long.bitCount(verified) >= fleet.enough(number, Shard.ROWS);
    if (hasUnverifiedCopy(number, shard) && !canGoWithout) {
      return NextStep.to(shard.in(Phase.VERIFYING).with(shard.check().at(0)));
    }
    if (!shard.wish().wantsRow()) {
      return new NextStep(shard, Brake.whyStopped(shard));
    }
    if (Long.bitCount(fit) < Verifier.LEAST_ROW_COPIES) {
      long unfit = shard.holders() & Shard.ROWS & ~fit;
      return new NextStep(
          shard,
          "cutover needs two live row copies; waiting for " + fleet.names(number, unfit),
          fleet.areStuck(number, unfit));
    }
    String hold =
        shard.wish().goal() == Goal.ROW_THOUGH_SLOW
            ? ""
            : trial.objection(number, fit, brake.probation().failedTries());
    return hold.isEmpty() ? NextStep.to(moved) : new NextStep(shard, hold);
  }

  /** Looks after a shard that the row store serves. */
  private NextStep tend(int number, Shard shard) {
    // While copies differ, or may, the list copy could be the right one.
    boolean isInDoubt = shard.check().wanted() || !shard.check().fault().isEmpty();
    boolean isFinishing =
        shard.phase() == Phase.MOVED
            && shard.wish().goal() == Goal.FINISHED
            && !shard.wish().paused()
            && !isInDoubt;
    boolean hasLiveCopy = (Shard.ROWS & shard.readable() & fleet.live(number)) != 0;
    if (isFinishing && hasLiveCopy && oldEpochIsOver(shard) && brake.allowsFinish()) {
      return NextStep.to(shard.in(Phase.FINISHED).heldBy(shard.holders() & Shard.ROWS));
    }
    long toRefill =
        Shard.ROWS & fleet.all(number) & ~shard.holders() & fleet.freed(number, shard.version());
    if (toRefill != 0) {
      return NextStep.to(shard.heldBy(shard.holders() | toRefill));
    }
    if (shard.check().wanted()) {
      return verifier.step(number, shard, nextCut + 1);
    }
    // Row copies that took over from a lost list copy are compared with it once it is back.
    boolean hasNewWitness =
        (shard.check().verified() & 1) == 0 && (Shard.LIST & surelyLive(number, shard)) != 0;
    if (hasNewWitness || hasUnverifiedCopy(number, shard)) {
      return NextStep.to(shard.with(shard.check().at(0)));
    }
    return isFinishing && !hasLiveCopy
        ? new NextStep(
            shard,
            "the list copy stays until a row copy is live",
            fleet.areStuck(number, Shard.ROWS & shard.readable()))
        : NextStep.to(shard);
  }

  private NextStep retreat(int number, Shard shard) {
    if (shard.isOnRowStore()) {
      Shard staying = shard.wish().wantsRow() ? shard : shard.aimedAt(Goal.ROW);
      return fleet.hasLostListCopies(number)
          ? NextStep.to(staying.in(Phase.MOVED))
          : handToListCopy(number, shard);
    }
    if (!oldEpochIsOver(shard)) {
      return new NextStep(shard, "sent back to the list store, since the row store harmed pages");
    }
    return NextStep.to(shard.in(shard.check().wanted() ? Phase.VERIFYING : Phase.READY));
  }

  private NextStep rollBack(int number, Shard shard) {
    if (!shard.isOnRowStore()) {
      boolean wasServing = shard.phase() == Phase.ROLLING_BACK || shard.phase() == Phase.RETREATING;
      if (wasServing && !oldEpochIsOver(shard)) {
        return NextStep.to(shard);
      }
      return NextStep.to(
          shard.wish().goal() == Goal.LIST
              ? shard.in(Phase.IDLE).heldBy(Shard.LIST).with(Check.NONE)
              : shard.in(Phase.BACKFILLING).heldBy(fleet.all(number)));
    }
    if (shard.wish().wantsRow()) {
      return NextStep.to(shard.in(Phase.MOVED));
    }
    if (shard.phase() != Phase.ROLLING_BACK) {
      return NextStep.to(
          shard
              .in(Phase.ROLLING_BACK)
              .heldBy(shard.holders() | Shard.LIST)
              .with(shard.check().calledOff()));
    }
    return rollbackLacksRoom
        ? new NextStep(shard, "the rollback waits until all of its list copies fit", true)
        : handToListCopy(number, shard);
  }

  private NextStep handToListCopy(int number, Shard shard) {
    long live = Shard.LIST & surelyLive(number, shard);
    boolean areMoreComing = (Shard.LIST & fleet.reachable(number) & ~live) != 0;
    if (live == 0 || (areMoreComing && Long.bitCount(live) < fleet.enough(number, Shard.LIST))) {
      return new NextStep(
          shard,
          "waiting for the list copy on " + fleet.names(number, Shard.LIST & ~live),
          fleet.areStuck(number, Shard.LIST & ~live));
    }
    return NextStep.to(visibleCut >= shard.epochCut() ? shard.onOtherStoreFrom(nextCut) : shard);
  }

  private long surelyLive(int number, Shard shard) {
    return shard.holders() & fleet.live(number) & fleet.following(number, shard.version());
  }

  /** Whether a live copy needs a verification, since it has missed the last one for good. */
  private boolean hasUnverifiedCopy(int number, Shard shard) {
    long digesting = shard.late() & fleet.digesting(number, shard.check().cut());
    return (Shard.ROWS & surelyLive(number, shard) & ~shard.check().verified() & ~digesting) != 0;
  }

  private boolean oldEpochIsOver(Shard shard) {
    return visibleCut >= shard.epochCut()
        && times.lag(shard.epochCut() - 1, fleet.now()) >= LINGER_MILLIS;
  }
}
