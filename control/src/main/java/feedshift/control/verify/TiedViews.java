package feedshift.control.verify;

import feedshift.control.ledger.Shard;
import feedshift.core.api.ControlApi.CopyReport;
import feedshift.core.api.ControlApi.Served;
import feedshift.core.config.View;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Knows which views must answer no reads, because a shard's row copies are in dispute. If those
 * agree in their main tables they go on serving, and only the views in which they differ are
 * barred. The dispute is recorded and those views are not, so a new leader bars all views.
 */
final class TiedViews {
  private static final List<View> ALL = List.of(View.values());

  private final Map<Integer, Set<View>> byShard = new HashMap<>();

  /** Call in every round, for every shard, before the other methods. */
  void watch(int number, Shard shard) {
    if (!isDisputed(shard)) {
      byShard.remove(number);
    }
  }

  /**
   * Notes a verdict without a majority, on a shard as it was before. Returns whether the copies
   * agree in their main tables.
   */
  boolean note(int number, Shard shard, Collection<CopyReport> reports) {
    Set<View> tied = EnumSet.noneOf(View.class);
    tied.addAll(of(number, shard));
    ALL.stream().filter(view -> !agreeIn(1 + view.ordinal(), reports)).forEach(tied::add);
    byShard.put(number, tied);
    return agreeIn(0, reports) && Digests.agreeInShardSums(reports);
  }

  List<View> of(int number, Shard shard) {
    Set<View> known = byShard.get(number);
    return !isDisputed(shard) ? List.of() : known == null ? ALL : List.copyOf(known);
  }

  private static boolean isDisputed(Shard shard) {
    return shard.rowsAreRead() && (shard.disputed() & Shard.ROWS) != 0;
  }

  /** Takes the number of one of {@link Served#parts}. A report that lacks it agrees with none. */
  private static boolean agreeIn(int part, Collection<CopyReport> reports) {
    long[] hashes =
        reports.stream()
            .map(CopyReport::served)
            .filter(Objects::nonNull)
            .filter(served -> part < served.parts().length)
            .mapToLong(served -> served.parts()[part])
            .toArray();
    return hashes.length == reports.size() && Arrays.stream(hashes).distinct().count() == 1;
  }
}
