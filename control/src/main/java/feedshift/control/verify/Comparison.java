package feedshift.control.verify;

import feedshift.control.ledger.Shard;
import feedshift.control.ledger.Shard.Check;
import feedshift.control.ledger.Shard.Phase;

/**
 * What the digests of one cut mean for a shard. A mismatch stays until each copy that differed has
 * agreed, or has been freed to be built again, so a copy's absence never settles one.
 *
 * @param copies those that were compared
 * @param agreed the largest group of them with one digest
 * @param placed all of the shard's copies that have a node
 * @param unfit the copies that cannot be built, since they do not fit
 */
record Comparison(Shard shard, long copies, long agreed, long placed, long unfit, Kinship kinship) {
  int votes(long some) {
    return kinship.votes(some);
  }

  long odd() {
    return copies & ~agreed;
  }

  /** The compared copies that add no vote to their side, since they come from the same files. */
  long voteless() {
    return kinship.voteless(agreed) | kinship.voteless(odd());
  }

  /** The copies that differed before, and were not compared now. */
  long absent() {
    return disputed() & ~copies;
  }

  /** Whether the copies that agree may serve, although others differ or are absent. */
  boolean hasMajority() {
    // Row copies share their code and often their source, so their number proves nothing against
    // a list copy. One that no longer fits gives way only to a copy that was replayed since.
    long objecting = (odd() | disputed()) & Shard.LIST;
    if ((agreed & Shard.LIST) == 0
        && objecting != 0
        && ((objecting & ~unfit) != 0 || (agreed & ~disputed() & ~kinship.borrowed()) == 0)) {
      return false;
    }
    // An absent list copy might side with a row copy that was trusted until now.
    boolean splitsRows = (odd() & Shard.ROWS & (shard.check().verified() | disputed())) != 0;
    long unheard = (absent() & ~(unfit & Shard.LIST)) | (splitsRows ? absentList() : 0);
    return votes(agreed) > votes(odd()) + votes(unheard);
  }

  /** The shard after this verdict. {@code found} describes the odd copies, if there are any. */
  Shard outcome(long entries, String found) {
    return shard.isOnRowStore() ? afterCutover(entries, found) : beforeCutover(entries, found);
  }

  private Shard beforeCutover(long entries, String found) {
    if (odd() == 0) {
      // Whoever was left out may have gone wrong since it last agreed.
      return shard
          .in(Phase.READY)
          .with(new Check(false, shard.check().cut(), Shard.recorded(agreed), entries, "", 0));
    }
    long differing = votes(agreed) > votes(odd()) ? odd() : copies;
    return shard.in(Phase.FAILED).with(new Check(false, 0, 0, entries, found, differing));
  }

  private Shard afterCutover(long entries, String found) {
    Check check = shard.check();
    String fault = odd() == 0 ? check.fault() : found;
    if (!hasMajority()) {
      // Any copy may be wrong, so none is read, and they are compared again.
      // What set the row copies against the list copy may have spoiled the absent ones too.
      int verified = (copies & Shard.LIST) != 0 ? 0 : check.verified() & ~Shard.recorded(copies);
      return shard.with(new Check(false, 0, verified, entries, fault, disputed() | copies));
    }
    // A list copy that another one has outvoted is left to the arbiter.
    long outvoted = odd() | absent();
    long disputed = outvoted & Shard.LIST;
    // What spoiled one row copy may have spoiled those that were not compared.
    // A list copy that was left out may have been rebuilt meanwhile.
    int kept = fault.isEmpty() ? check.verified() & ~1 : 0;
    return shard
        .heldBy(shard.holders() & ~(outvoted & Shard.ROWS))
        .with(
            new Check(
                false,
                check.cut(),
                kept | Shard.recorded(agreed),
                entries,
                (odd() | disputed) == 0 ? "" : fault,
                disputed));
  }

  private long disputed() {
    return shard.disputed() & placed;
  }

  private long absentList() {
    return (copies & Shard.LIST) == 0 ? shard.holders() & Shard.LIST & placed & ~unfit : 0;
  }
}
