package feedshift.control.verify;

import feedshift.control.fleet.Fleet;
import feedshift.control.ledger.Shard;
import feedshift.control.ledger.StoreLedger;
import feedshift.core.api.ControlApi.CopyReport;
import feedshift.core.feed.RestaurantTag;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares two row stores that have different shards. Each number of a digest is a sum over rows,
 * so the digests of all shards add up to the same, however the rows are divided. The source's word
 * on a target shard is then its own total less the other target shards' digests.
 */
public final class StoreDigests {
  private final StoreLedger source;
  private final Fleet sourceFleet;
  private final StoreLedger target;
  private final Fleet targetFleet;

  /** By shard. They are kept, since a copy drops its digest once its own shard has a verdict. */
  private final Map<Integer, CopyReport> ofSource = new HashMap<>();

  private final Map<Integer, CopyReport> ofTarget = new HashMap<>();
  private long cut;
  private boolean isMissed;

  /** The source's total less the target's, once both are known. */
  private long @Nullable [] excess;

  public StoreDigests(
      StoreLedger source, Fleet sourceFleet, StoreLedger target, Fleet targetFleet) {
    this.source = source;
    this.sourceFleet = sourceFleet;
    this.target = target;
    this.targetFleet = targetFleet;
  }

  /** Collects the digests that have been reported at a cut, which is 0 between verifications. */
  public void follow(long verifyCut) {
    if (verifyCut != cut) {
      cut = verifyCut;
      ofSource.clear();
      ofTarget.clear();
      isMissed = false;
      excess = null;
    }
    if (reportedCut() >= 0) {
      return;
    }
    for (int number = 0; number < source.sharding().count(); number++) {
      long readable = source.shard(number).readable();
      // Each of these copies may serve, so none is passed over. If they differ, the source's own
      // verification settles that first.
      if (!areMoreComing(sourceFleet, number, readable) && !isSourceDivided(number)) {
        collect(sourceFleet, number, readable, ofSource);
      }
    }
    for (int number = 0; number < target.sharding().count(); number++) {
      Shard shard = target.shard(number);
      boolean takesPart = shard.check().wanted() && shard.check().cut() == cut;
      collect(targetFleet, number, takesPart ? shard.holders() : 0, ofTarget);
    }
    if (ofSource.size() == source.sharding().count()
        && ofTarget.size() == target.sharding().count()) {
      excess = subtract(ofSource.values(), ofTarget.values());
    }
  }

  /** Takes a shard's digest once two copies have it, or no further copy is going to answer. */
  private void collect(Fleet fleet, int shard, long holders, Map<Integer, CopyReport> into) {
    if (into.containsKey(shard)) {
      return;
    }
    long copies = holders & Shard.ROWS;
    List<CopyReport> reports = reports(fleet, shard, copies);
    boolean areMoreComing = areMoreComing(fleet, shard, copies);
    reports.stream()
        .filter(report -> agreeing(reports, report) > 1)
        .findFirst()
        .or(() -> reports.stream().filter(_ -> !areMoreComing).findFirst())
        .ifPresent(report -> into.put(shard, report));
    isMissed |= reports.isEmpty() && awaited(fleet, shard, copies) == 0;
  }

  private long awaited(Fleet fleet, int shard, long copies) {
    return copies & Shard.ROWS & ~fleet.stuck(shard) & ~fleet.answered(shard, cut);
  }

  private boolean areMoreComing(Fleet fleet, int shard, long copies) {
    return (awaited(fleet, shard, copies) & fleet.built(shard) & ~fleet.hungDigests(shard)) != 0;
  }

  private List<CopyReport> reports(Fleet fleet, int shard, long copies) {
    return Shard.each(copies & fleet.digested(shard, cut))
        .mapToObj(copy -> Objects.requireNonNull(fleet.report(shard, copy)))
        .toList();
  }

  private static long agreeing(List<CopyReport> reports, CopyReport with) {
    return reports.stream().filter(report -> Arrays.equals(report.digest(), with.digest())).count();
  }

  /** Tables that not every shard has yet are at a digest's end, and are left out. */
  private static long[] subtract(Collection<CopyReport> added, Collection<CopyReport> taken) {
    int buckets =
        Stream.concat(added.stream(), taken.stream())
            .mapToInt(it -> it.digest().length)
            .min()
            .orElse(0);
    long[] difference = new long[buckets];
    Arrays.setAll(
        difference,
        bucket ->
            RestaurantTag.decidesBucket(bucket) ? 0 : sum(added, bucket) - sum(taken, bucket));
    return difference;
  }

  private static long sum(Collection<CopyReport> reports, int bucket) {
    return reports.stream().mapToLong(report -> report.digest()[bucket]).sum();
  }

  /** As {@link CopyReport#digestCut}: negative while digests are still awaited. */
  public long reportedCut() {
    return excess != null || isMissed ? cut : -cut;
  }

  /** The digest that a target shard must have for the totals to agree, or none. */
  public long[] expectedOf(int shard) {
    long[] lacking = excess;
    if (lacking == null) {
      return new long[0];
    }
    long[] expected = Objects.requireNonNull(ofTarget.get(shard)).digest().clone();
    for (int bucket = 0; bucket < lacking.length; bucket++) {
      expected[bucket] += lacking[bucket];
    }
    return expected;
  }

  public long entriesOf(int shard) {
    CopyReport report = ofTarget.get(shard);
    return report == null ? 0 : report.entries();
  }

  public boolean isSourceDivided(int shard) {
    List<CopyReport> reports =
        reports(sourceFleet, shard, source.shard(shard).readable() & ~sourceFleet.stuck(shard));
    return !reports.isEmpty() && agreeing(reports, reports.getFirst()) < reports.size();
  }
}
