package feedshift.control.verify;

import feedshift.control.fleet.StoreNodeTracker;
import feedshift.control.ledger.Shard;
import feedshift.control.ledger.Shard.Phase;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps track of the copies that a verification goes without.
 *
 * <p>A new row copy that is still catching up when a cut is named takes no part at that cut, since
 * its digest would not cover the rest of its catch-up. It gets a <em>narrow</em> verification once
 * it is live: only it and one verified list copy digest, so the row copies that serve are not read
 * again. A narrow verification can only pass. If anything differs, all copies are compared.
 *
 * <p>Nothing here is recorded, so a new leader names another cut. See journal/third-copy.md.
 */
final class TrailingCopies {
  private static final class Verification {
    final long cut;

    /** The copies that do not digest this cut. */
    long excused;

    /** The list copies that the verdict went without, and that have not agreed with it since. */
    long lateLists;

    /** The copies whose digest may still be accepted after the verdict. */
    long caughtUp;

    /** The copies of a narrow verification, or 0. */
    long narrowedTo;

    boolean isInherited;

    Verification(long cut) {
      this.cut = cut;
    }
  }

  private static final Verification UNKNOWN = new Verification(-1);

  private final StoreNodeTracker fleet;
  private final Map<Integer, Verification> latest = new HashMap<>();

  TrailingCopies(StoreNodeTracker fleet) {
    this.fleet = fleet;
  }

  void watch(int number, Shard shard) {
    Verification known = latest.get(number);
    long cut = shard.check().cut();
    if (known == null || (cut > 0 && cut != known.cut)) {
      // Only a hold's early digest and a second move name a cut elsewhere, and they excuse nobody.
      Verification found = new Verification(cut);
      found.isInherited = known == null && shard.phase() != Phase.BACKFILLING;
      found.caughtUp = shard.phase() == Phase.BACKFILLING ? Shard.ROWS : fleet.built(number);
      latest.put(number, found);
    } else if (shard.rowsAreRead() || shard.wish().mayTakeOver()) {
      known.caughtUp &= fleet.built(number);
    }
  }

  /** Notes the cut of a verification of all the copies that have caught up. */
  void name(int number, Shard shard, long cut) {
    Verification named = new Verification(cut);
    named.caughtUp = fleet.built(number) & fleet.reachable(number);
    named.excused =
        shard.held() & Shard.ROWS & ~(named.caughtUp | shard.check().verified() | shard.disputed());
    latest.put(number, named);
  }

  /** Notes the cut of a narrow verification. */
  void nameFor(long copies, int number, long cut) {
    Verification named = new Verification(cut);
    named.narrowedTo = copies;
    named.excused = ~copies;
    latest.put(number, named);
  }

  /** The record has one bit for all list copies, so only this leader knows which are late. */
  void setLateLists(long lists, int number, Shard shard) {
    if (!UNKNOWN.equals(of(number, shard))) {
      of(number, shard).lateLists = lists;
    }
  }

  long lateLists(int number, Shard shard) {
    return shard.check().passedCut() > 0 ? of(number, shard).lateLists : 0;
  }

  /** Whether an earlier leader named the cut, and may have excused copies from it. */
  boolean isInherited(int number, Shard shard) {
    return shard.check().cut() > 0 && of(number, shard).isInherited;
  }

  /** A list copy must not take an earlier leader's verdict for its own, since it may be late. */
  long excused(int number, Shard shard) {
    Verification known = of(number, shard);
    boolean isForeign = UNKNOWN.equals(known) || known.isInherited;
    return isForeign && shard.check().passedCut() > 0 ? Shard.LIST : known.excused;
  }

  /** The copies that had caught up when the cut was named, and have not replayed since. */
  long caughtUp(int number, Shard shard) {
    return of(number, shard).caughtUp;
  }

  /** The copies of the narrow verification that is under way, or 0. */
  long narrowedTo(int number, Shard shard) {
    return shard.check().wanted() ? of(number, shard).narrowedTo : 0;
  }

  private Verification of(int number, Shard shard) {
    Verification known = latest.getOrDefault(number, UNKNOWN);
    return known.cut == shard.check().cut() ? known : UNKNOWN;
  }
}
