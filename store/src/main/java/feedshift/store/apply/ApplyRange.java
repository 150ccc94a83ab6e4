package feedshift.store.apply;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import feedshift.core.api.Cut;
import feedshift.store.copies.CutHistory;
import feedshift.store.copies.ShardReplica;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The copies of one {@link ApplyBatch}, and where it ends.
 *
 * <p>After a restart each copy stands where it was last saved. The hindmost then goes only as far
 * as the next, and they go on together, so that the node reads each part of the log once. With many
 * copies that would build each of them too often, so they first join their neighbours in pairs.
 *
 * @param end if it joins others, their positions under the target's number, which no reader sees
 */
record ApplyRange(List<ShardReplica> copies, Cut end, boolean joinsOthers) {
  /** A step has a fixed cost for each of its copies, which so many may pay on the way together. */
  private static final int MOST_BUILDS = 256;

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
    List<List<ShardReplica>> groups = new ArrayList<>(byPositions(saved).values());
    int behind = costOfJoining(groups) > MOST_BUILDS ? smallestBehind(groups) : 0;
    long[] from = groups.get(behind).getFirst().positions;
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

  private static Map<LongList, List<ShardReplica>> byPositions(List<ShardReplica> copies) {
    return copies.stream()
        .collect(groupingBy(copy -> LongList.of(copy.positions), LinkedHashMap::new, toList()));
  }

  /** The builds that it takes the hindmost group to pick up all the others. */
  private static long costOfJoining(List<List<ShardReplica>> groups) {
    return IntStream.range(0, groups.size())
        .mapToLong(index -> (long) groups.get(index).size() * (groups.size() - 1 - index))
        .sum();
  }

  /** The first of the two neighbours that have the fewest copies between them. */
  private static int smallestBehind(List<List<ShardReplica>> groups) {
    return IntStream.range(0, groups.size() - 1)
        .boxed()
        .min(Comparator.comparingInt(it -> groups.get(it).size() + groups.get(it + 1).size()))
        .orElseThrow();
  }

  private static long events(ShardReplica copy) {
    return Arrays.stream(copy.positions).sum();
  }
}
