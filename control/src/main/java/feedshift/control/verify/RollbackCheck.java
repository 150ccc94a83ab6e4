package feedshift.control.verify;

import feedshift.control.fleet.StoreNodeTracker;
import feedshift.control.ledger.Shard;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Says whether a rollback must compare a list copy before it hands over the reads. It must if the
 * copy is unproven and a row copy can witness, or if it has differed. A rollback is also the way
 * out of a sick row store, so it does not wait long for a witness. If it goes without one, the row
 * copies are kept for a comparison when they return. They are also kept for as long as no list copy
 * is live, since they may then be the shard's only live copies.
 */
public final class RollbackCheck {
  private static final long WITNESS_PATIENCE_MILLIS = 10_000;

  /** Copies on nodes that never return would stay in the plan for ever. */
  private static final long KEPT_MILLIS = 3_600_000;

  private final StoreNodeTracker fleet;
  private final Verifier verifier;

  /** By shard, since when no verified row copy has been live and able to digest. */
  private final Map<Integer, Long> trailingSince = new HashMap<>();

  /** The shards for which the operator has chosen the list copy, although it differs. */
  private final BitSet chosen = new BitSet();

  /** The shards whose rollback trusts the list copy, so that it keeps no witnesses. */
  private final BitSet trusted = new BitSet();

  /** By shard, the list copies that wait for their comparison while another one serves. */
  private final Map<Integer, Long> barred = new HashMap<>();

  public RollbackCheck(StoreNodeTracker fleet, Verifier verifier) {
    this.fleet = fleet;
    this.verifier = verifier;
  }

  /** Call in every round, for every shard, before the other methods. */
  public void watch(int number, Shard shard) {
    long live = verifiedRows(shard) & fleet.live(number) & ~fleet.hungDigests(number);
    if (live == 0 && (shard.isOnRowStore() || verifiedRows(shard) != 0)) {
      trailingSince.putIfAbsent(number, fleet.now());
    } else {
      trailingSince.remove(number);
    }
    if (shard.phase() == Shard.Phase.IDLE || shard.wish().goal() != Shard.Goal.LIST) {
      trusted.clear(number);
    }
    // The choice is of the copy that the operator saw, and not of one that is built later.
    if (chosen.get(number)
        && (!shard.isOnRowStore()
            || shard.wish().mayTakeOver()
            || !shard.isListDisputed()
            || fleet.hasLostListCopies(number))) {
      chosen.clear(number);
    }
  }

  /**
   * Notes a rollback that trusts the list copy. That ends a mismatch only if the shard waits for an
   * operator, since a replay of the log is the better judge. A new leader must be told again.
   */
  public void trustListCopy(int number, boolean isBlocked) {
    trusted.set(number);
    if (isBlocked) {
      chosen.set(number);
    }
  }

  public boolean isChosen(int number) {
    return chosen.get(number);
  }

  public boolean hasWitness(int number, Shard shard) {
    long unfit = fleet.stuck(number) | fleet.hungDigests(number);
    return (verifiedRows(shard) & fleet.built(number) & ~unfit) != 0
        && trailingMillis(number) < WITNESS_PATIENCE_MILLIS;
  }

  /**
   * Whether the row copies of a shard that has gone back are all that could show its list copy
   * wrong. The copies of a second move's source have been compared with each other. A rebalance may
   * be taking dead nodes away, so it does not wait for theirs.
   */
  public boolean keepsWitnesses(int number, Shard shard) {
    return !fleet.isSecondMove()
        && !trusted.get(number)
        && uncompared(number, shard) != 0
        && verifiedRows(shard) != 0
        && shard.check().fault().isEmpty()
        && shard.seats().isSettled()
        && trailingMillis(number) < KEPT_MILLIS;
  }

  /**
   * The list copies that may never have agreed with a row copy. The record has one bit for all of
   * them, so a spare that missed the verification is known only by its node's last report.
   */
  public long uncompared(int number, Shard shard) {
    if (!shard.hasMatchedList()) {
      return Shard.LIST;
    }
    long unvouched = fleet.built(number) & fleet.unvouched(number, -1);
    return Shard.LIST
        & ((unvouched & ~fleet.away(number, KEPT_MILLIS)) | fleet.awaited(number, KEPT_MILLIS))
        & ~fleet.lackingRoom(number)
        & ~verifier.compared(number);
  }

  /**
   * Bars the uncompared list copies of a shard that has gone back, as long as one that was compared
   * can serve. That includes copies which are away, so that the bar is there before they return.
   *
   * @return whether the shard's plan must be sent again
   */
  public boolean updateBar(int number, Shard shard) {
    boolean mayBar = shard.hasGoneBack() && shard.phase() != Shard.Phase.IDLE;
    long doubted = mayBar && keepsWitnesses(number, shard) ? uncompared(number, shard) : 0;
    long sound = Shard.LIST & fleet.built(number) & ~fleet.stuck(number) & ~doubted;
    long bar = (sound & shard.holders()) == 0 ? 0 : doubted & shard.holders();
    Long before = barred.put(number, bar);
    // An earlier leader may have barred any of them.
    return before == null ? mayBar : before != bar;
  }

  /** The copies that {@link #updateBar} has barred. */
  public long barred(int number) {
    return barred.getOrDefault(number, 0L);
  }

  /**
   * Whether a rollback has row copies to free, and no list copy to take their place. The list node
   * must have reported since the shard's last change, since it may have died just before that. A
   * first move's unfinished replays could serve nothing, so they do not count.
   */
  public boolean awaitsListCopy(int number, Shard shard) {
    if (!shard.hasGoneBack()) {
      return false;
    }
    long usable = fleet.isSecondMove() ? Shard.ROWS : fleet.built(number) | verifiedRows(shard);
    long live = Shard.LIST & shard.holders() & fleet.live(number);
    long fresh = keepsWitnesses(number, shard) ? live : fleet.following(number, shard.version());
    return (Shard.ROWS & shard.holders() & usable) != 0 && (live & fresh) == 0;
  }

  /** Whether the shard is on the list store, and its rollback has yet to free the row copies. */
  public boolean isUnfinished(int number, Shard shard) {
    return shard.hasGoneBack()
        && shard.phase() != Shard.Phase.IDLE
        && (!keepsWitnesses(number, shard) || awaitsListCopy(number, shard));
  }

  private long trailingMillis(int number) {
    return fleet.now() - trailingSince.getOrDefault(number, fleet.now());
  }

  private static long verifiedRows(Shard shard) {
    return Shard.ROWS & shard.holders() & shard.check().verified();
  }
}
