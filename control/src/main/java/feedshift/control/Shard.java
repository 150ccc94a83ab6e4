package feedshift.control;

import feedshift.core.ControlApi.ShardGoal;
import feedshift.core.ControlApi.ShardState;
import feedshift.core.Role;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One shard's place in the move, as the control log records it.
 *
 * <p>A set of copies is a bit mask: bit 0 is the list copy, and bit k + 1 is the row copy on node k
 * of its {@link Seats}. A content shard may have further list copies, from bit 32 on. They come and
 * go together, so a recorded set has only bit 0 for all of them.
 *
 * @param version the record that last changed it, which is also the first plan that shows this
 * @param held the copies that should exist, as recorded; see {@link #holders}
 * @param epochCut the first cut with this epoch
 */
public record Shard(
    long version,
    Phase phase,
    Wish wish,
    int held,
    Check check,
    int epoch,
    long epochCut,
    Seats seats) {
  static final long ROWS = 0xffff_fffeL;
  static final long LIST = ~ROWS;
  static final Shard FIRST =
      new Shard(
          0,
          Phase.IDLE,
          new Wish(Goal.LIST, false, true),
          recorded(LIST),
          Check.NONE,
          1,
          0,
          Seats.NONE);

  /** See {@link Move} for the transitions. The log stores ordinals, so add only at the end. */
  public enum Phase {
    IDLE,
    CLEARING,
    BACKFILLING,
    VERIFYING,
    READY,
    MOVED,
    FINISHED,
    ROLLING_BACK,
    FAILED,
    CHECKING,
    /** On its way back to the list store by the {@link Brake}'s order, with its row copies. */
    RETREATING
  }

  /** Where the shard is to end. The log stores ordinals, so add only at the end. */
  public enum Goal {
    LIST,
    READY,
    ROW,
    FINISHED,
    /** Was ROW, until some shard failed its verification. */
    STOPPED_BY_MISMATCH,
    /** Was ROW, until the row store proved slow. */
    STOPPED_BY_LATENCY,
    /** ROW again, since the operator has accepted that latency. */
    ROW_THOUGH_SLOW
  }

  /** What the operator has asked for. */
  public record Wish(Goal goal, boolean paused, boolean throttled) {
    boolean wantsRow() {
      return goal == Goal.ROW || goal == Goal.ROW_THOUGH_SLOW || goal == Goal.FINISHED;
    }

    ShardGoal shownGoal() {
      return switch (goal) {
        case LIST -> ShardGoal.LIST;
        case READY -> ShardGoal.READY;
        case STOPPED_BY_MISMATCH, STOPPED_BY_LATENCY -> ShardGoal.STOPPED;
        case ROW, ROW_THOUGH_SLOW -> ShardGoal.ROW;
        case FINISHED -> ShardGoal.FINISHED;
      };
    }

    boolean isStopped() {
      return goal == Goal.STOPPED_BY_MISMATCH || goal == Goal.STOPPED_BY_LATENCY;
    }
  }

  /**
   * The state of verification.
   *
   * @param wanted a verification is due or under way
   * @param cut the cut that the copies digest, or 0 until one is picked. It stays once they have
   *     passed
   * @param verified the copies that have agreed since they were built, as a recorded set
   * @param fault the last mismatch, or empty
   */
  public record Check(boolean wanted, long cut, int verified, long entries, String fault) {
    static final Check NONE = new Check(false, 0, 0, 0, "");

    /** The cut at which the copies last agreed, or 0 if a later verification has not passed. */
    long passedCut() {
      return wanted || !fault.isEmpty() ? 0 : cut;
    }

    Check at(long newCut) {
      return new Check(true, newCut, verified, entries, fault);
    }

    /** A verification that the operator asks for, whose verdict replaces the last. */
    Check afresh() {
      return new Check(true, 0, verified, entries, "");
    }

    Check withVerified(long copies) {
      return new Check(wanted, cut, (int) copies, entries, fault);
    }

    Check calledOff() {
      return new Check(false, 0, verified, entries, fault);
    }
  }

  /** The copies of the store that owns a shard in an epoch. */
  static long storeOf(int epoch) {
    return Role.servingIn(epoch) == Role.LIST ? LIST : ROWS;
  }

  /** The numbers of the bits in a set of copies. */
  static IntStream each(long copies) {
    return IntStream.range(0, Long.SIZE - Long.numberOfLeadingZeros(copies))
        .filter(copy -> (copies & (1L << copy)) != 0);
  }

  /** The bit of a shard's list copy in the given team. */
  static int listCopy(int team) {
    return team == 0 ? 0 : Integer.SIZE - 1 + team;
  }

  /** A set of copies as the control log has it. */
  static int recorded(long copies) {
    return (int) (copies & ROWS) | ((copies & LIST) == 0 ? 0 : 1);
  }

  /** The copies that should exist. It has every list bit or none, whichever copies there are. */
  long holders() {
    return (held & ROWS) | ((held & 1) == 0 ? 0 : LIST);
  }

  boolean isOnRowStore() {
    return storeOf(epoch) == ROWS;
  }

  /** The row copies that must answer no reads until a verification has passed them. */
  long barred() {
    return rowsAreRead() ? held & ROWS & ~check.verified() : 0;
  }

  /** The row copies that the last verification passed without. */
  long late() {
    return check.passedCut() > 0 ? held & ROWS & ~check.verified() : 0;
  }

  boolean rowsAreRead() {
    return isOnRowStore() || phase == Phase.ROLLING_BACK || phase == Phase.RETREATING;
  }

  /** A pause must not keep a copy that is needed for reads from its verification. */
  boolean isHeldByPause() {
    return wish.paused() && phase != Phase.RETREATING && barred() == 0;
  }

  long readable() {
    return holders() & ~barred();
  }

  /** The state that operators see, which never runs ahead of the visible cut. */
  ShardState stateAt(long visibleCut) {
    return switch (phase) {
      case IDLE -> ShardState.IDLE;
      case CLEARING, CHECKING, BACKFILLING -> ShardState.BACKFILLING;
      case VERIFYING -> ShardState.VERIFYING;
      case READY -> ShardState.READY;
      case MOVED -> visibleCut >= epochCut ? ShardState.MOVED : ShardState.READY;
      case FINISHED -> ShardState.FINISHED;
      case ROLLING_BACK, RETREATING -> ShardState.ROLLING_BACK;
      case FAILED -> ShardState.FAILED;
    };
  }

  Shard in(Phase next) {
    return new Shard(version, next, wish, held, check, epoch, epochCut, seats);
  }

  Shard with(Wish next) {
    return new Shard(version, phase, next, held, check, epoch, epochCut, seats);
  }

  Shard aimedAt(Goal goal) {
    return with(new Wish(goal, wish.paused(), wish.throttled()));
  }

  Shard with(Check next) {
    return new Shard(version, phase, wish, held, next, epoch, epochCut, seats);
  }

  Shard heldBy(long copies) {
    return new Shard(version, phase, wish, recorded(copies), check, epoch, epochCut, seats);
  }

  Shard with(Seats next) {
    return new Shard(version, phase, wish, held, check, epoch, epochCut, next);
  }

  /**
   * With its row copies on these nodes. Those that stay keep their standing, and the rest are
   * freed.
   */
  Shard on(List<Integer> nodes) {
    Seats next = new Seats(nodes, seats.target());
    long holders = (holders() & LIST) | next.copiesOn(seats.nodesOf(held));
    long verified = (check.verified() & 1) | next.copiesOn(seats.nodesOf(check.verified()));
    return with(next).heldBy(holders).with(check.withVerified(verified));
  }

  Shard onOtherStoreFrom(long cut) {
    return new Shard(version, phase, wish, held, check, epoch + 1, cut, seats);
  }

  Shard changedIn(long record) {
    return new Shard(record, phase, wish, held, check, epoch, epochCut, seats);
  }
}
