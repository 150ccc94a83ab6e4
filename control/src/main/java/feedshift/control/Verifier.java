package feedshift.control;

import feedshift.control.Shard.Check;
import feedshift.control.Shard.Phase;
import feedshift.core.ControlApi.CopyReport;
import feedshift.core.StoreApi;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Has a shard's copies digest one cut, and judges the result. */
final class Verifier {
  static final int LEAST_ROW_COPIES = 2;

  /** Finds the rows behind a mismatch. */
  @FunctionalInterface
  interface Inspector {
    /** Says how two nodes' copies differ in a bucket, or returns null until it knows. */
    @Nullable String describe(StoreApi.BucketQuery bucket, int node, int otherNode);
  }

  private final Fleet fleet;
  private final Inspector inspector;

  Verifier(Fleet fleet, Inspector inspector) {
    this.fleet = fleet;
    this.inspector = inspector;
  }

  /** What keeps the row copies from being ready to compare, or empty. */
  String rowShortage(int number, Shard shard) {
    int rows = shard.holders() & Shard.ROWS;
    int live = rows & fleet.live(number);
    int behind = takingPart(number, shard) & rows & ~live;
    if (behind == 0 && Integer.bitCount(live) >= LEAST_ROW_COPIES) {
      return "";
    }
    int shortOfDisk = rows & ~live & fleet.shortOfDisk(number);
    if (shortOfDisk != 0) {
      return "too little free disk on " + fleet.names(number, shortOfDisk);
    }
    return behind != 0
        ? "waiting for " + fleet.names(number, behind) + " to catch up"
        : "needs two live row copies; none on "
            + fleet.names(number, fleet.all() & Shard.ROWS & ~live);
  }

  /** Takes a wanted verification one step on. {@code freshCut} is yet to be made. */
  NextStep step(int number, Shard shard, long freshCut) {
    int copies = takingPart(number, shard);
    int rebuilding = copies & ~fleet.built(number);
    Check check = shard.check();
    if (check.cut() == 0) {
      String shortage = rowShortage(number, shard);
      if (!shortage.isEmpty()) {
        return new NextStep(shard, shortage);
      }
      return rebuilding != 0
          ? new NextStep(shard, "waiting for " + fleet.names(number, rebuilding) + " to rebuild")
          : new NextStep(shard.with(check.at(freshCut)), "verifying");
    }
    boolean spoiled =
        (rebuilding & fleet.reporting(number)) != 0
            || Integer.bitCount(copies & Shard.ROWS) < LEAST_ROW_COPIES;
    NavigableMap<Integer, CopyReport> digests = new TreeMap<>();
    int missing = 0;
    for (int copy : Shard.each(copies).toArray()) {
      CopyReport report = fleet.report(number, copy);
      if (report == null || report.digestCut() != check.cut()) {
        missing |= 1 << copy;
      } else {
        spoiled |= report.digest().length == 0;
        digests.put(copy, report);
      }
    }
    if (spoiled) {
      return new NextStep(shard.with(check.at(0)), "verifying");
    }
    return missing != 0
        ? new NextStep(
            shard, "verifying: waiting for the digest of " + fleet.names(number, missing))
        : judge(number, shard, copies, digests);
  }

  /** A dead node does not hold up the move, and nor does one that has no room to catch up. */
  private int takingPart(int number, Shard shard) {
    return shard.holders()
        & fleet.reachable(number)
        & ~(fleet.shortOfDisk(number) & ~fleet.live(number));
  }

  private NextStep judge(
      int number, Shard shard, int copies, NavigableMap<Integer, CopyReport> digests) {
    CopyReport common = digests.firstEntry().getValue();
    for (CopyReport report : digests.values()) {
      if (Integer.bitCount(agreeing(digests, report))
          > Integer.bitCount(agreeing(digests, common))) {
        common = report;
      }
    }
    int agreed = agreeing(digests, common);
    int odd = copies & ~agreed;
    if (odd == 0) {
      int verified = shard.check().verified() | agreed;
      Shard passed =
          shard.with(new Check(false, shard.check().cut(), verified, common.entries(), ""));
      return NextStep.to(shard.isOnRowStore() ? passed : passed.in(Phase.READY));
    }
    int oddCopy = Integer.numberOfTrailingZeros(odd);
    long cut = shard.check().cut();
    int bucket =
        Arrays.mismatch(common.digest(), Objects.requireNonNull(digests.get(oddCopy)).digest());
    String rows =
        inspector.describe(
            new StoreApi.BucketQuery(number, cut, bucket),
            fleet.node(number, oddCopy),
            fleet.node(number, Integer.numberOfTrailingZeros(agreed)));
    if (rows == null) {
      return new NextStep(shard, "verifying: looking into a mismatch");
    }
    String fault =
        "at cut %d, the copy on %s differs from that on %s: %s"
            .formatted(cut, fleet.names(number, odd), fleet.names(number, agreed), rows);
    if (!shard.isOnRowStore()) {
      return NextStep.to(
          shard.in(Phase.FAILED).with(new Check(false, 0, 0, common.entries(), fault)));
    }
    boolean hasMajority = Integer.bitCount(agreed) > Integer.bitCount(odd);
    int freed = hasMajority ? odd & Shard.ROWS : 0;
    // An outvoted list copy stays, since a fault of the row store would be in all of its copies.
    // Without a majority any copy may be wrong, so none is read, and they are compared again.
    int verified =
        hasMajority
            ? (shard.check().verified() | copies) & ~freed
            : shard.check().verified() & ~copies;
    return NextStep.to(
        shard
            .heldBy(shard.holders() & ~freed)
            .with(new Check(false, hasMajority ? cut : 0, verified, common.entries(), fault)));
  }

  private static int agreeing(NavigableMap<Integer, CopyReport> digests, CopyReport with) {
    return digests.entrySet().stream()
        .filter(entry -> Arrays.equals(entry.getValue().digest(), with.digest()))
        .mapToInt(entry -> 1 << entry.getKey())
        .sum();
  }
}
