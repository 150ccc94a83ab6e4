package feedshift.control.move;

import feedshift.control.fleet.StoreNodeTracker;
import feedshift.control.ledger.Shard;
import feedshift.control.ledger.Shard.Phase;
import feedshift.control.verify.FinalChecks;

/**
 * Says which row copies may answer in the place of a slow list copy. They need the proof that a
 * cutover needs, so they show nothing that the cutover would not. See journal/stand-ins.md.
 */
public final class StandIns {
  private final StoreNodeTracker fleet;
  private final FinalChecks finalChecks;

  public StandIns(StoreNodeTracker fleet, FinalChecks finalChecks) {
    this.fleet = fleet;
    this.finalChecks = finalChecks;
  }

  /**
   * The copies whose nodes accept such reads. It goes by the record alone, so the plan that has a
   * hold, a pause, a rollback or a mismatch also ends them. A second move's source needs none.
   */
  public long allowed(Shard shard) {
    boolean isBoundForCutover =
        shard.phase() == Phase.READY && shard.wish().wantsRow() && !shard.wish().paused();
    boolean isProven =
        shard.check().passedCut() > 0 && shard.hasMatchedList() && !shard.check().barsList();
    return isBoundForCutover && isProven && !fleet.isSecondMove()
        ? Shard.ROWS & shard.holders() & shard.check().verified()
        : 0;
  }

  /** Those that gateways are to use. A verification from before a hold is too old for that. */
  public long offered(int number, Shard shard) {
    return number < 0 && finalChecks.hasPassed(number, shard)
        ? allowed(shard) & fleet.live(number) & fleet.following(number, shard.version())
        : 0;
  }
}
