package feedshift.control.verify;

import feedshift.control.fleet.Fleet;
import feedshift.control.ledger.Shard;
import feedshift.core.api.ControlApi.CopyReport;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Has the row copies of a shard replayed that passed a verification only by the leniency of {@link
 * Revisions}. It takes one at a time, while the others serve. Nothing here is recorded, so a new
 * leader goes on after the next verification.
 */
public final class Renewal {
  private final Fleet fleet;

  /** By shard, the nodes whose copies are to be replayed. */
  private final Map<Integer, Set<Integer>> due = new HashMap<>();

  Renewal(Fleet fleet) {
    this.fleet = fleet;
  }

  /** Takes the digests that have passed, by copy. */
  void passed(int number, NavigableMap<Integer, CopyReport> digests) {
    long[] first = digests.firstEntry().getValue().digest();
    due.remove(number);
    // While some node runs an earlier release, the upgrade needs every copy.
    if (digests.values().stream().allMatch(report -> report.revision() != null)
        && digests.values().stream().anyMatch(report -> !Arrays.equals(report.digest(), first))) {
      due.put(
          number,
          digests.entrySet().stream()
              .filter(each ->
                  (Shard.ROWS >> each.getKey() & 1) != 0 && !Revisions.isCurrent(each.getValue()))
              .map(each -> fleet.node(number, each.getKey()))
              .collect(Collectors.toSet()));
    }
  }

  /** Meanwhile a sibling's files would bring the same rows back. */
  boolean isUnderWay(int number) {
    return !due.getOrDefault(number, Set.of()).isEmpty();
  }

  /** The shard, less a copy that is to be replayed now. */
  public Shard step(int number, Shard shard) {
    long rows = Shard.ROWS & fleet.all(number);
    if (!isUnderWay(number)
        || shard.wish().paused()
        || shard.phase() == Shard.Phase.ROLLING_BACK
        || shard.check().passedCut() == 0
        || (rows & (~fleet.following(number, shard.version()) | fleet.unvouched(number, 0))) != 0
        || (rows & ~(shard.readable() & fleet.live(number))) != 0) {
      return shard;
    }
    long stale = rows & fleet.on(number, due.getOrDefault(number, Set.of())::contains);
    return stale == 0 ? shard : Arbiter.withoutRows(shard, Long.lowestOneBit(stale));
  }
}
