package feedshift.control.ledger;

import feedshift.control.ledger.Shard.Check;
import feedshift.control.ledger.Shard.DesiredState;
import feedshift.control.ledger.Shard.Goal;
import feedshift.control.ledger.Shard.Phase;
import feedshift.control.ledger.Shard.Stop;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A {@link Shard} as the control log and its checkpoint store it. Every release must be able to
 * read these fields, so whatever a shard has gained since is in its {@link Addendum}.
 */
public record StoredShard(
    long version,
    Phase phase,
    StoredGoal goal,
    boolean paused,
    boolean throttled,
    int held,
    boolean wanted,
    long cut,
    int verified,
    long entries,
    String fault,
    int epoch,
    long epochCut,
    ReplicaAssignment seats) {

  /** The goal, and as much of the guards as releases before 0.5.0 know. Ordinals are stored. */
  public enum StoredGoal {
    LIST,
    READY,
    ROW,
    FINISHED,
    STOPPED_BY_MISMATCH,
    STOPPED_BY_LATENCY,
    ROW_THOUGH_SLOW
  }

  /** Stored at the end of the record or checkpoint, where releases before 0.5.0 skip it. */
  public record Addendum(Stop stop, boolean acceptsLatency, long disputed) {
    /** A bit of {@code disputed} that no copy has, so earlier releases pass it over. */
    private static final long BARS_LIST = 1L << 63;

    static Addendum of(Shard shard) {
      Check check = shard.check();
      return new Addendum(
          shard.wish().stop(),
          shard.wish().acceptsLatency(),
          check.disputed() | (check.barsList() ? BARS_LIST : 0));
    }
  }

  static StoredShard of(Shard shard) {
    DesiredState wish = shard.wish();
    Check check = shard.check();
    return new StoredShard(
        shard.version(),
        shard.phase(),
        goalOf(wish),
        wish.paused(),
        wish.throttled(),
        shard.held(),
        check.wanted(),
        check.cut(),
        check.verified(),
        check.entries(),
        check.fault(),
        shard.epoch(),
        shard.epochCut(),
        shard.seats());
  }

  private static StoredGoal goalOf(DesiredState wish) {
    return switch (wish.goal()) {
      case LIST -> StoredGoal.LIST;
      case READY -> StoredGoal.READY;
      case FINISHED -> StoredGoal.FINISHED;
      case ROW ->
          switch (wish.stop()) {
            case MISMATCH -> StoredGoal.STOPPED_BY_MISMATCH;
            case LATENCY -> StoredGoal.STOPPED_BY_LATENCY;
            case NONE -> wish.acceptsLatency() ? StoredGoal.ROW_THOUGH_SLOW : StoredGoal.ROW;
          };
    };
  }

  static List<Shard> restore(
      List<StoredShard> stored, List<Addendum> addenda, IntPredicate isGrowing) {
    return IntStream.range(0, stored.size())
        .mapToObj(place -> stored.get(place).with(addenda, place, isGrowing.test(place)))
        .toList();
  }

  /** The shard, given the addenda of its record and its own place in that record. */
  Shard with(List<Addendum> addenda, int place, boolean isGrowing) {
    Addendum more = addenda.isEmpty() ? impliedAddendum() : addenda.get(place);
    Goal aim =
        switch (goal) {
          case LIST -> Goal.LIST;
          case READY -> Goal.READY;
          case FINISHED -> Goal.FINISHED;
          case ROW, STOPPED_BY_MISMATCH, STOPPED_BY_LATENCY, ROW_THOUGH_SLOW -> Goal.ROW;
        };
    // Releases before 0.5.0 imply every list bit, and later ones may have stored them so.
    boolean barsList =
        (more.disputed() & Addendum.BARS_LIST) != 0 && (more.disputed() & Shard.LIST) != Shard.LIST;
    long disputed = barsList ? more.disputed() & ~Addendum.BARS_LIST : more.disputed();
    return new Shard(
        version,
        phase,
        new DesiredState(aim, more.stop(), more.acceptsLatency(), paused, throttled),
        held,
        new Check(wanted, cut, verified, entries, fault, disputed, barsList),
        epoch,
        epochCut,
        seats,
        isGrowing);
  }

  /** An earlier release did not record which copies differed, so all of them must agree again. */
  private Addendum impliedAddendum() {
    Stop stop =
        switch (goal) {
          case STOPPED_BY_MISMATCH -> Stop.MISMATCH;
          case STOPPED_BY_LATENCY -> Stop.LATENCY;
          default -> Stop.NONE;
        };
    return new Addendum(
        stop, goal == StoredGoal.ROW_THOUGH_SLOW, fault.isEmpty() ? 0 : Shard.copiesIn(held));
  }
}
