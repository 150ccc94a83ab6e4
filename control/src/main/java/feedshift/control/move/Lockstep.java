package feedshift.control.move;

import feedshift.control.fleet.StoreNodeTracker;
import feedshift.control.ledger.Shard;
import feedshift.control.ledger.Shard.Check;
import feedshift.control.ledger.Shard.Phase;
import feedshift.control.ledger.Shard.Stop;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Keeps the shards of a second move together. No shard of its source has the same keys as a shard
 * of its target, so the stores can only be compared, exchanged and freed as wholes. {@link Move}
 * steps each shard as in the first move, and this takes back or completes the steps that all shards
 * must make in one record.
 */
public final class Lockstep {
  private final StoreNodeTracker fleet;
  private final Shard[] before;
  private final Shard[] after;

  private Lockstep(StoreNodeTracker fleet, Shard[] before, Shard[] stepped) {
    this.fleet = fleet;
    this.before = before;
    after = stepped.clone();
  }

  /** The shards after one round's steps. */
  public static Shard[] apply(StoreNodeTracker fleet, Shard[] before, Shard[] stepped) {
    Lockstep round = new Lockstep(fleet, before, stepped);
    round.disputeTogether();
    round.finishTogether();
    round.cutOverTogether();
    round.goBackTogether();
    round.freeTogether();
    round.stopTogether();
    round.doubtTogether();
    round.verifyTogether();
    return round.after;
  }

  /**
   * A mismatch with the source names no shard, so the first verdict stands for those that are still
   * to come. They might never come, since it frees the source.
   */
  private void disputeTogether() {
    IntPredicate findsMismatch =
        i ->
            after[i].isListDisputed()
                && (!before[i].isListDisputed()
                    || (before[i].holders() & ~after[i].holders() & Shard.LIST) != 0);
    if (any(findsMismatch)) {
      Shard first = firstOf(findsMismatch);
      change(
          i -> after[i].isOnRowStore() && after[i].check().wanted(), i -> withMismatchOf(first, i));
    }
  }

  private Shard withMismatchOf(Shard first, int i) {
    Check check = after[i].check();
    long rows = after[i].holders() & Shard.ROWS;
    long disputed =
        check.disputed()
            | (rows & fleet.built(i) & ~fleet.stuck(i))
            | (first.check().disputed() & Shard.LIST);
    return after[i]
        .heldBy(rows | (first.holders() & Shard.LIST))
        .with(new Check(false, 0, 0, check.entries(), first.check().fault(), disputed));
  }

  private void finishTogether() {
    IntPredicate isFinished = i -> after[i].phase() == Phase.FINISHED;
    if (!all(isFinished)) {
      change(isFinished, i -> after[i].in(Phase.MOVED).heldBy(after[i].holders() | Shard.LIST));
    }
  }

  private void cutOverTogether() {
    IntPredicate cutsOver = i -> after[i].isOnRowStore() && !before[i].isOnRowStore();
    if (!all(cutsOver)) {
      change(cutsOver, i -> before[i]);
    }
  }

  /**
   * The source is as fit for one shard as for any other, so the first that goes back takes all
   * along. It may be one that cannot wait, since it has lost its row copies.
   */
  private void goBackTogether() {
    IntPredicate goesBack = i -> before[i].isOnRowStore() && !after[i].isOnRowStore();
    if (any(i -> after[i].isListDisputed() && !goesBack.test(i))) {
      change(goesBack, i -> before[i]);
    } else if (any(goesBack)) {
      Shard first = firstOf(goesBack);
      // The source serves under the even epoch below the target's, which must be a new one.
      int epoch = first.epoch() + 2;
      change(_ -> true, i -> after[i].in(first.phase()).inEpoch(epoch, first.epochCut()));
    }
  }

  /** While one shard keeps its copies for want of a live source, all may yet have to take over. */
  private void freeTogether() {
    IntPredicate isFreed = i -> after[i].phase() == Phase.IDLE;
    if (any(i -> after[i].hasGoneBack() && !isFreed.test(i))) {
      change(isFreed, i -> before[i]);
    }
  }

  private void stopTogether() {
    IntPredicate isStopped = i -> !after[i].isOnRowStore() && after[i].wish().stop() != Stop.NONE;
    if (any(isStopped)) {
      Stop stop = firstOf(isStopped).wish().stop();
      change(i -> after[i].wish().wantsRow(), i -> after[i].stoppedBy(stop));
    }
  }

  /** No earlier comparison speaks for a source that has since been freed, or has differed. */
  private void doubtTogether() {
    if (any(i -> (after[i].holders() & Shard.LIST) == 0 || after[i].isListDisputed())) {
      change(
          i -> after[i].isOnRowStore(),
          i ->
              after[i].with(
                  after[i].check().withVerified(after[i].check().verified() & Shard.ROWS)));
    }
  }

  /** A shard that would name a cut has the others get ready, and all name the same one. */
  private void verifyTogether() {
    IntPredicate namesCut =
        i -> after[i].check().wanted() && after[i].check().cut() > before[i].check().cut();
    IntPredicate needsOthers =
        i -> namesCut.test(i) && !fleet.hasLostListCopies(i) && !fleet.verifiesAlone(i, after[i]);
    if (any(needsOthers) && !all(namesCut)) {
      change(i -> needsOthers.test(i) || isAtRest(i), i -> after[i].with(after[i].check().at(0)));
    }
  }

  /** A verdict of this very round must reach the copies before they are verified again. */
  private boolean isAtRest(int i) {
    return !before[i].check().wanted()
        && !after[i].check().wanted()
        && (after[i].phase() == Phase.READY || after[i].isOnRowStore());
  }

  private Shard firstOf(IntPredicate test) {
    return after[IntStream.range(0, after.length).filter(test).findFirst().orElseThrow()];
  }

  private void change(IntPredicate which, IntFunction<Shard> changed) {
    IntStream.range(0, after.length).filter(which).forEach(i -> after[i] = changed.apply(i));
  }

  private boolean all(IntPredicate test) {
    return IntStream.range(0, after.length).allMatch(test);
  }

  private boolean any(IntPredicate test) {
    return IntStream.range(0, after.length).anyMatch(test);
  }
}
