package feedshift.control.verify;

import feedshift.control.fleet.Fleet;
import feedshift.control.ledger.Shard;
import feedshift.core.api.ControlApi.CopyReport;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/**
 * Has the row copies of a shard replayed that passed a verification only by the leniency of {@link
 * Revisions}. It takes one at a time, while the others serve. Nothing here is recorded, so a new
 * leader goes on after the next verification.
 */
public final class Renewal {
  private final Fleet fleet;

  /** By shard, the nodes whose copies are to be replayed, with the likeliest to be wrong first. */
  private final Map<Integer, List<Integer>> due = new HashMap<>();

  Renewal(Fleet fleet) {
    this.fleet = fleet;
  }

  /** Takes the digests that have passed, by copy. */
  void passed(int number, NavigableMap<Integer, CopyReport> digests) {
    due.remove(number);
    // While some node runs an earlier release, the upgrade needs every copy.
    if (digests.values().stream().anyMatch(report -> report.revision() == null)) {
      return;
    }
    List<Map.Entry<Integer, CopyReport>> old =
        digests.entrySet().stream()
            .filter(each ->
                (Shard.ROWS >> each.getKey() & 1) != 0 && !Revisions.isCurrent(each.getValue()))
            .sorted(Comparator.comparingLong(each -> support(each.getValue(), digests.values())))
            .toList();
    long[] first = digests.firstEntry().getValue().digest();
    if (digests.values().stream().anyMatch(report -> !Arrays.equals(report.digest(), first))) {
      due.put(number, old.stream().map(each -> fleet.node(number, each.getKey())).toList());
    }
  }

  /** How much speaks for a digest. One current copy that has it outweighs all the old ones. */
  private static long support(CopyReport report, Collection<CopyReport> all) {
    return all.stream()
        .filter(other -> Arrays.equals(other.digest(), report.digest()))
        .mapToLong(other -> Revisions.isCurrent(other) ? all.size() : 1)
        .sum();
  }

  /** Meanwhile a sibling's files would bring the same rows back. */
  boolean isUnderWay(int number) {
    return !due.getOrDefault(number, List.of()).isEmpty();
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
    return due.getOrDefault(number, List.of()).stream()
        .map(node -> rows & fleet.on(number, node::equals))
        .filter(stale -> stale != 0)
        .findFirst()
        .map(stale -> Arbiter.withoutRows(shard, stale))
        .orElse(shard);
  }
}
