package feedshift.control.verify;

import feedshift.control.fleet.StoreNodeTracker;
import feedshift.control.ledger.Shard;
import feedshift.core.api.ControlApi.CopyReport;
import java.util.Arrays;
import java.util.BitSet;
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
  /** What it takes to tell whether the two stores of a second move have the same totals. */
  public enum Need {
    NOTHING,
    REPLAY,
    COMPARISON
  }

  private final StoreNodeTracker fleet;

  /**
   * By shard whose copies differ, the nodes whose row copies are to be replayed, with the likeliest
   * to be wrong first.
   */
  private final Map<Integer, List<Integer>> due = new HashMap<>();

  /** The shards that need a current copy, since the sums of a second move's stores differ. */
  private final BitSet doubted = new BitSet();

  private Need need = Need.NOTHING;

  Renewal(StoreNodeTracker fleet) {
    this.fleet = fleet;
  }

  /** Takes the digests that have passed, by copy. */
  void passed(int number, NavigableMap<Integer, CopyReport> digests) {
    due.remove(number);
    // While some node runs an earlier release, the upgrade needs every copy.
    if (!Revisions.haveOneForm(digests.values())) {
      return;
    }
    List<Map.Entry<Integer, CopyReport>> old =
        digests.entrySet().stream()
            .filter(each ->
                (Shard.ROWS >> each.getKey() & 1) != 0 && !Revisions.isCurrent(each.getValue()))
            .sorted(Comparator.comparingLong(each -> support(each.getValue(), digests.values())))
            .toList();
    long[] first = digests.firstEntry().getValue().digest();
    if (digests.values().stream().anyMatch(Revisions::isCurrent)) {
      doubted.clear(number);
    }
    if (doubted.get(number)
        || digests.values().stream().anyMatch(report -> !Arrays.equals(report.digest(), first))) {
      due.put(number, old.stream().map(each -> fleet.node(number, each.getKey())).toList());
    }
  }

  /**
   * The shard after a verdict that has {@link #passed}. If the totals differ, an absent copy must
   * be compared before it serves again, and an old one that a current one contradicts does not
   * begin.
   */
  Shard withoutSuspects(
      int number, Shard before, Shard judged, NavigableMap<Integer, CopyReport> digests) {
    if (!isUnderWay(number) || !judged.isOnRowStore()) {
      return judged;
    }
    long compared = 0;
    long contradicted = 0;
    for (var each : digests.entrySet()) {
      compared |= 1L << each.getKey();
      contradicted |= isContradicted(each.getValue(), digests.values()) ? 1L << each.getKey() : 0;
    }
    Shard next =
        judged.with(
            judged.check().withVerified(judged.check().verified() & Shard.recorded(compared)));
    long newcomers = contradicted & Shard.ROWS & ~before.readable();
    return newcomers == 0 || newcomers == (compared & Shard.ROWS)
        ? next
        : next.heldBy(next.holders() & ~newcomers)
            .with(next.check().withVerified(next.check().verified() & ~newcomers));
  }

  private static boolean isContradicted(CopyReport report, Collection<CopyReport> all) {
    return all.stream()
        .anyMatch(
            other -> Revisions.isCurrent(other) && !Arrays.equals(other.digest(), report.digest()));
  }

  /** Has the shard's row copies replayed until one is current. */
  void doubt(int number) {
    doubted.set(number);
    if (!isUnderWay(number)) {
      due.put(
          number,
          Arrays.stream(fleet.nodes(number, Shard.ROWS & fleet.all(number))).boxed().toList());
    }
  }

  /** What a shard that was {@linkplain #doubt doubted} needs. A sick store is not waited for. */
  Need needOf(int number) {
    if (!doubted.get(number)) {
      return Need.COMPARISON;
    }
    return isUnderWay(number) && canSpareACopy(number) ? Need.REPLAY : Need.NOTHING;
  }

  void setNeed(Need next) {
    need = next;
  }

  public Need need() {
    return need;
  }

  /** Whether the copies had different totals in this leader's last verdict that passed them. */
  public boolean hasExcused(int number) {
    return due.containsKey(number);
  }

  /** How much speaks for a digest. One current copy that has it outweighs all the old ones. */
  private static long support(CopyReport report, Collection<CopyReport> all) {
    return all.stream()
        .filter(other -> Arrays.equals(other.digest(), report.digest()))
        .mapToLong(other -> Revisions.isCurrent(other) ? all.size() : 1)
        .sum();
  }

  /** Meanwhile a sibling's files would bring the same rows back. */
  public boolean isUnderWay(int number) {
    return !due.getOrDefault(number, List.of()).isEmpty();
  }

  /** A dead node may never return, and the wrong totals would serve for as long. */
  private long presentRows(int number) {
    return Shard.ROWS & fleet.all(number) & fleet.reachable(number);
  }

  private boolean canSpareACopy(int number) {
    long rows = presentRows(number);
    return Long.bitCount(rows) >= Verifier.LEAST_ROW_COPIES && (rows & fleet.stuck(number)) == 0;
  }

  /** The shard, less a copy that is to be replayed now. */
  public Shard step(int number, Shard shard) {
    long rows = presentRows(number);
    if (!isUnderWay(number)
        || !canSpareACopy(number)
        || shard.wish().paused()
        || shard.phase() == Shard.Phase.ROLLING_BACK
        || (rows & (~fleet.following(number, shard.version()) | fleet.unvouched(number, 0))) != 0
        || (rows & ~(shard.readable() & fleet.live(number))) != 0) {
      return shard;
    }
    if (shard.check().passedCut() == 0) {
      return shard.check().fault().isEmpty() ? shard.with(shard.check().at(0)) : shard;
    }
    return due.getOrDefault(number, List.of()).stream()
        .map(node -> rows & fleet.on(number, node::equals))
        .filter(stale -> stale != 0)
        .findFirst()
        .map(stale -> Arbiter.withoutRows(shard, stale))
        .orElse(shard);
  }
}
