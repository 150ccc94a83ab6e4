package feedshift.control;

import feedshift.control.Shard.Check;
import feedshift.control.Shard.Goal;
import feedshift.control.Shard.Phase;
import feedshift.control.Shard.Wish;
import feedshift.core.ControlApi.Command;

/** What an operator's command does to one shard. {@link Move} then carries out the wish. */
final class Commands {
  private Commands() {}

  static Shard apply(Command command, Shard shard) {
    if (command.ifVersion() > 0 && shard.version() > command.ifVersion()) {
      return shard;
    }
    Wish wish = shard.wish();
    return switch (command.action()) {
      case START -> start(command, shard);
      case PAUSE -> pause(shard);
      case RESUME -> liftStop(shard.with(new Wish(wish.goal(), false, wish.throttled())));
      case VERIFY -> verify(shard);
      case CUTOVER -> cutOver(shard);
      case ROLLBACK -> shard.with(new Wish(Goal.LIST, false, true));
      case FINISH -> shard.isOnRowStore() && wish.wantsRow() ? shard.aimedAt(Goal.FINISHED) : shard;
      case REBALANCE -> shard; // it concerns all shards together, so Controller sees to it
    };
  }

  /** It leaves a hold in place, so it may be repeated to change the throttle. */
  private static Shard start(Command command, Shard shard) {
    Goal goal = command.cutover() ? Goal.ROW : Goal.READY;
    Goal before = shard.wish().goal();
    boolean knowsOfLatency = before == Goal.STOPPED_BY_LATENCY || before == Goal.ROW_THOUGH_SLOW;
    if (before == Goal.READY
        || (shard.isOnRowStore() && shard.wish().wantsRow())
        || (command.cutover() && knowsOfLatency)) {
      goal = before;
    }
    Shard wished = shard.with(new Wish(goal, shard.wish().paused(), command.throttle()));
    return switch (shard.phase()) {
      case IDLE -> wished.in(Phase.CHECKING);
      case FAILED -> wished.in(Phase.CLEARING).heldBy(Shard.LIST).with(Check.NONE);
      default -> wished;
    };
  }

  /** Lifts a hold or a stop, or calls off a rollback that has not changed the epoch yet. */
  private static Shard cutOver(Shard shard) {
    Goal goal = shard.wish().goal();
    return goal == Goal.READY || (goal == Goal.LIST && shard.isOnRowStore())
        ? shard.aimedAt(Goal.ROW)
        : liftStop(shard);
  }

  /** A pause may be long, so the copies let go of any cut that they have pinned. */
  private static Shard pause(Shard shard) {
    Shard paused = shard.with(new Wish(shard.wish().goal(), true, shard.wish().throttled()));
    return shard.check().wanted() ? paused.with(shard.check().at(0)) : paused;
  }

  private static Shard verify(Shard shard) {
    if (shard.check().wanted()) {
      return shard;
    }
    return switch (shard.phase()) {
      case READY, FAILED -> shard.in(Phase.VERIFYING).with(shard.check().afresh());
      case MOVED, FINISHED, RETREATING -> shard.with(shard.check().afresh());
      default -> shard;
    };
  }

  private static Shard liftStop(Shard shard) {
    return switch (shard.wish().goal()) {
      case STOPPED_BY_MISMATCH -> shard.aimedAt(Goal.ROW);
      case STOPPED_BY_LATENCY -> shard.aimedAt(Goal.ROW_THOUGH_SLOW);
      default -> shard;
    };
  }
}
