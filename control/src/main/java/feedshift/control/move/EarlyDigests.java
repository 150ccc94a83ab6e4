package feedshift.control.move;

import feedshift.control.fleet.StoreNodeTracker;
import feedshift.control.ledger.Shard;
import feedshift.control.ledger.Shard.Phase;
import java.util.BitSet;
import java.util.DoubleSummaryStatistics;

/**
 * Has the list nodes digest while the row copies are built, since they serve and so digest slowly.
 *
 * <p>A held shard gets its cut early, and the row copies stop at it in their catch-up. Shards that
 * replay together get the same cut, or their catch-ups would part. A shard that goes straight on to
 * its cutover needs a cut after the catch-up. Its list copies read their content ahead, and at that
 * cut only what has changed.
 */
final class EarlyDigests {
  /** Near the end of a replay's fetch, which is half of its progress. */
  private static final double PROGRESS_TO_NAME_CUT = 0.35;

  /** Early in the build. A list copy keeps its garbage from then on. */
  private static final double PROGRESS_TO_READ_AHEAD = 0.55;

  private final StoreNodeTracker fleet;
  private final BitSet namesCut = new BitSet();
  private final BitSet readsAhead = new BitSet();
  private final BitSet beginsAhead = new BitSet();

  EarlyDigests(StoreNodeTracker fleet) {
    this.fleet = fleet;
  }

  void beginRound(Shard[] shards) {
    namesCut.clear();
    beginsAhead.clear();
    DoubleSummaryStatistics held = new DoubleSummaryStatistics();
    DoubleSummaryStatistics straight = new DoubleSummaryStatistics();
    for (int number = 0; number < shards.length; number++) {
      Shard shard = shards[number];
      readsAhead.set(number, readsAhead(number, shard));
      if (shard.phase() != Phase.BACKFILLING || shard.wish().paused() || shard.check().cut() > 0) {
        continue;
      }
      long rows = Shard.ROWS & shard.holders() & fleet.reporting(number);
      DoubleSummaryStatistics copies = fleet.progress(number, rows);
      if (copies.getMax() <= 0 || (Shard.LIST & fleet.built(number)) == 0) {
        continue;
      }
      if (shard.wish().mayTakeOver()) {
        beginsAhead.set(number, !readsAhead.get(number));
        straight.combine(fleet.progress(number, fleet.foremostRows(number, rows)));
      } else if (copies.getMin() > 0) {
        namesCut.set(number);
        held.combine(copies);
      }
    }
    if (straight.getCount() > 0 || held.getAverage() < PROGRESS_TO_NAME_CUT) {
      namesCut.clear();
    }
    if (straight.getAverage() < PROGRESS_TO_READ_AHEAD) {
      beginsAhead.clear();
    }
  }

  /** A backfilling shard, with its early digest begun if that is due. */
  Shard step(int number, Shard shard, long freshCut) {
    if (beginsAhead.get(number)) {
      readsAhead.set(number);
      return shard.withNewPlan();
    }
    return namesCut.get(number) ? shard.with(shard.check().at(freshCut)) : shard;
  }

  boolean readsAhead(int number, Shard shard) {
    return readsAhead.get(number)
        && (shard.phase() == Phase.BACKFILLING || shard.phase() == Phase.VERIFYING)
        && !shard.wish().paused();
  }
}
