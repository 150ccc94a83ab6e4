package feedshift.control;

import feedshift.control.Shard.Phase;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Brings a shard's row copies to their target nodes, with the move's own means. The epoch stays,
 * since every copy gives the same answer at a cut.
 *
 * <pre>
 * join   the target nodes become holders too, and replay the log
 * check  {@link Move} finds copies that are live and unverified, and has all copies compared
 * seat   once the newcomers agree with the others, gateways read from the target nodes
 * leave  after a wait for gateways to hear of that, the old copies are freed
 * </pre>
 *
 * <p>A shard without row copies is seated at once. One that is on its way between the stores waits
 * until it is at rest.
 */
final class Relocation {
  private static final long LINGER_MILLIS = 2000;

  /** A recorded set of copies is an int, whose first bit is the list copy's. */
  private static final int MOST_ROW_COPIES = Integer.SIZE - 1;

  private final Fleet fleet;
  private final Map<Integer, Long> seatedAt = new HashMap<>();

  Relocation(Fleet fleet) {
    this.fleet = fleet;
  }

  NextStep step(int number, Shard shard) {
    Seats seats = shard.seats();
    if (!seats.seated().equals(seats.target()) || seats.isSettled()) {
      seatedAt.remove(number);
    }
    if (seats.isSettled()) {
      return NextStep.to(shard);
    }
    if (shard.phase() == Phase.IDLE || shard.phase() == Phase.CHECKING) {
      return NextStep.to(shard.on(seats.target()));
    }
    if (shard.wish().paused()
        || !List.of(Phase.READY, Phase.MOVED, Phase.FINISHED).contains(shard.phase())) {
      return new NextStep(shard, shard.wish().paused() ? "the rebalance is paused" : "");
    }
    return seats.seated().equals(seats.target()) ? leave(number, shard) : join(number, shard);
  }

  private NextStep join(int number, Shard shard) {
    Seats seats = shard.seats();
    // A node that has lost its seat keeps a sound copy until the newcomers have theirs.
    List<Integer> needed = Seats.union(seats.seated(), seats.target());
    List<Integer> together =
        Seats.union(needed, seats.nodesOf(shard.holders() & shard.check().verified())).stream()
            .limit(MOST_ROW_COPIES)
            .toList();
    if (!seats.nodes().equals(together)) {
      return NextStep.to(shard.on(together));
    }
    long newcomers = seats.copiesOn(seats.target()) & ~seats.copiesOn(seats.seated());
    long empty = newcomers & ~shard.holders() & fleet.freed(number, shard.version());
    if (empty != 0) {
      return NextStep.to(
          shard
              .heldBy(shard.holders() | empty)
              .with(shard.check().withVerified(shard.check().verified() & ~empty)));
    }
    long unfit = newcomers & ~(shard.holders() & shard.check().verified() & fleet.live(number));
    if (unfit != 0) {
      String why =
          (unfit & ~fleet.reachable(number)) != 0
              ? ", but not all of them report"
              : (unfit & fleet.shortOfDisk(number)) != 0 ? ", but disk is short" : "";
      return new NextStep(
          shard, "copying to " + fleet.names(number, unfit) + why, fleet.areStuck(number, unfit));
    }
    if (shard.check().wanted()) {
      return NextStep.to(shard);
    }
    // With more target nodes than fit at once, old ones keep some seats until the next round.
    List<Integer> arrived = seats.target().stream().filter(together::contains).toList();
    return NextStep.to(shard.on(Seats.union(arrived, together)));
  }

  private NextStep leave(int number, Shard shard) {
    Seats seats = shard.seats();
    long seated = seats.copiesOn(seats.target());
    long live = shard.readable() & fleet.live(number);
    long leaving = shard.holders() & Shard.ROWS & ~seated;
    if (Long.bitCount(live & seated) < Verifier.LEAST_ROW_COPIES && (live & leaving) != 0) {
      return new NextStep(
          shard,
          "keeping the copy on " + fleet.names(number, leaving) + " until two others are live",
          fleet.areStuck(number, seated & ~live));
    }
    return fleet.now() - seatedAt.computeIfAbsent(number, _ -> fleet.now()) < LINGER_MILLIS
        ? new NextStep(shard, "leaving " + fleet.names(number, leaving))
        : NextStep.to(shard.on(seats.target()));
  }
}
