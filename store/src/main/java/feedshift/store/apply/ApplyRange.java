package feedshift.store.apply;

import feedshift.core.api.Cut;
import feedshift.store.copies.CutHistory;
import feedshift.store.copies.ShardReplica;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The copies of one {@link ApplyBatch}, and where it ends.
 *
 * <p>After a restart each copy stands where it was last saved. The hindmost then goes only as far
 * as the next, and they go on together, so that the node reads each part of the log once.
 *
 * @param end if it joins others, their positions under the target's number, which no reader sees
 */
record ApplyRange(List<ShardReplica> copies, Cut end, boolean joinsOthers) {
  /** The next step for {@code first} or for those behind it, among copies with the same target. */
  static ApplyRange next(ShardReplica first, List<ShardReplica> alike, Cut target) {
    // A backfill that is far behind must not keep the others waiting.
    long nearby = events(first) - events(first) / 8;
    List<ShardReplica> saved =
        first.isLive || events(first) == 0
            ? List.of(first)
            : alike.stream()
                .filter(copy -> copy.isVouched || events(copy) >= nearby)
                .sorted(Comparator.comparingLong(ApplyRange::events))
                .toList();
    long[] from = saved.getFirst().positions;
    List<ShardReplica> group =
        alike.stream().filter(copy -> Arrays.equals(copy.positions, from)).toList();
    for (ShardReplica ahead : saved) {
      Cut meeting = new Cut(target.number(), ahead.positions, target.epochs());
      if (!group.contains(ahead) && CutHistory.holds(meeting, from)) {
        return new ApplyRange(group, meeting, true);
      }
    }
    return new ApplyRange(group, target, false);
  }

  private static long events(ShardReplica copy) {
    return Arrays.stream(copy.positions).sum();
  }
}
