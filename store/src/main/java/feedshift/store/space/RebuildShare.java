package feedshift.store.space;

import feedshift.core.config.Sharding;
import feedshift.core.sizing.ListBudget;
import feedshift.store.copies.ShardReplica;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The size that a list copy's replay may give it. A replay writes entries where live steps wrote
 * references, so it may come out far larger than the copy was. Every copy is sure of its former
 * size, and those that are being rebuilt share a part of the room that this leaves.
 *
 * @param mostBytes up to this size the copy gets all of its entries
 * @param aimBytes the size of one that does not. It is lower, so that restarts do not fill a node
 */
record RebuildShare(long mostBytes, long aimBytes) {
  /** How full entries may make a node. That is short of the warning. */
  private static final double MOST_FULLNESS = 0.8;

  private static final double AIMED_FULLNESS = 0.6;

  /** A fuller node allows this part of its free room, since its sizes are a few seconds old. */
  private static final int FREE_ROOM_PART = 4;

  /** A build does not see the gaps between its blocks, which take up to this part of a copy. */
  private static final int UNMEASURED_PART = 24;

  /**
   * Takes the copies that must fit in the room, with this one.
   *
   * @param serves whether it serves, and so may reach into the reserve
   * @param viewBytes what the optional views take, or took before a restart
   * @param wayBack what it leaves of the free room, if that is enough for a rollback
   */
  static RebuildShare of(
      ShardReplica copy,
      boolean serves,
      List<ShardReplica> all,
      ListBudget budget,
      Sharding sharding,
      long viewBytes,
      WayBack wayBack) {
    long roomBytes = budget.roomBytes();
    long former = all.stream().mapToLong(other -> other.formerBytes).sum();
    long limit = serves ? budget.roomForDeletesBytes() : roomBytes - budget.reserveBytes() / 3;
    // The node had more memory then, or other copies have since grown into the room.
    double scale =
        former + viewBytes > limit ? AIMED_FULLNESS * roomBytes / (former + viewBytes) : 1;
    ToLongFunction<ShardReplica> claim =
        other ->
            isUnbuilt(other, copy)
                ? Math.max(
                    other.bytes(),
                    (long) (other.formerBytes * (sharding.holdsFeeds(other.shard) ? scale : 1)))
                : other.bytes();

    long claimed = viewBytes + all.stream().mapToLong(claim).sum();
    long sharers =
        Math.max(
            1,
            all.stream()
                .filter(other -> isUnbuilt(other, copy) && sharding.holdsFeeds(other.shard))
                .count());
    WayBack kept = claimed + wayBack.bytes() <= roomBytes ? wayBack : WayBack.NONE;
    long taken = claimed + kept.bytes();
    long most =
        Math.max((long) (MOST_FULLNESS * roomBytes) - taken, (roomBytes - taken) / FREE_ROOM_PART);
    long aim = (long) (AIMED_FULLNESS * roomBytes) - taken;
    long own = claim.applyAsLong(copy);
    long excess = Math.max(0, claimed - (scale < 1 ? (long) (MOST_FULLNESS * roomBytes) : limit));
    long parts = sharers + kept.sharers();
    return new RebuildShare(
        own + Math.max(0, most) / parts - excess / sharers,
        own - own / UNMEASURED_PART + Math.max(0, aim) / parts - excess / sharers);
  }

  /** Whether a copy has as much of its replay ahead of it as the one that is built next. */
  private static boolean isUnbuilt(ShardReplica other, ShardReplica next) {
    return !other.isLive
        && Arrays.stream(other.positions).sum() <= Arrays.stream(next.positions).sum();
  }
}
