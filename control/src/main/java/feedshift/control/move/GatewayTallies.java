package feedshift.control.move;

import feedshift.core.api.ControlApi.GatewayReport;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Adds up the gateways' histograms of one kind of call, but for those of a minority whose calls go
 * far worse than the others'. That is a fault of those gateways or their links, and says nothing of
 * a store. See journal/bugs/one-cut-off-gateway-undoes-the-cutover.md.
 */
final class GatewayTallies {
  /** A gateway is judged by about its last ten periods. */
  private static final double DECAY = 0.9;

  /** With fewer bad calls, any gateway may stand out by chance. */
  private static final int LEAST_BAD_CALLS = 3;

  private static final int FAR_WORSE = 5;

  private static final class Tally {
    final int[] period;
    final double[] recent;

    Tally(int buckets) {
      period = new int[buckets];
      recent = new double[buckets];
    }

    double from(int bucket) {
      return Arrays.stream(recent, bucket, recent.length).sum();
    }
  }

  private record Calls(String gateway, double all, double bad) {}

  private final int buckets;
  private final Map<String, Tally> byGateway = new TreeMap<>();
  private final Set<String> worst = new TreeSet<>();

  GatewayTallies(int buckets) {
    this.buckets = buckets;
  }

  void add(GatewayReport report, int[] counts) {
    String gateway = report.file() == null ? "" : report.file().gateway();
    Tally tally = byGateway.computeIfAbsent(gateway, _ -> new Tally(buckets));
    for (int bucket = 0; bucket < Math.min(buckets, counts.length); bucket++) {
      tally.period[bucket] += counts[bucket];
    }
  }

  /**
   * The period's histogram.
   *
   * @param mayLeaveOut says so of a gateway that stands out
   * @param badBuckets for each way to judge a call, the first bucket of the bad ones
   */
  int[] endPeriod(Predicate<String> mayLeaveOut, int... badBuckets) {
    for (Tally tally : byGateway.values()) {
      Arrays.setAll(tally.recent, bucket -> tally.recent[bucket] * DECAY + tally.period[bucket]);
    }
    byGateway.values().removeIf(tally -> tally.from(0) < 1);
    worst.clear();
    Arrays.stream(badBuckets).forEach(this::findTheWorst);
    int[] sum = new int[buckets];
    byGateway.forEach((gateway, tally) -> {
      if (!worst.contains(gateway) || !mayLeaveOut.test(gateway)) {
        Arrays.setAll(sum, bucket -> sum[bucket] + tally.period[bucket]);
      }
      Arrays.fill(tally.period, 0);
    });
    return sum;
  }

  /** The gateways that stood out in the last period. */
  Set<String> worst() {
    return worst;
  }

  private void findTheWorst(int badBucket) {
    List<Calls> gateways =
        byGateway.entrySet().stream()
            .map(it -> new Calls(it.getKey(), it.getValue().from(0), it.getValue().from(badBucket)))
            .toList();
    double all = gateways.stream().mapToDouble(Calls::all).sum();
    double bad = gateways.stream().mapToDouble(Calls::bad).sum();
    List<Calls> worse =
        gateways.stream()
            .filter(it -> it.bad >= LEAST_BAD_CALLS && it.bad / it.all > bad / all)
            .toList();
    if (2 * worse.size() > gateways.size()) {
      return;
    }
    // The others' next call may be a bad one, so a few good ones prove little.
    double ofOthers =
        (bad - worse.stream().mapToDouble(Calls::bad).sum() + 1)
            / (all - worse.stream().mapToDouble(Calls::all).sum());
    worse.stream()
        .filter(it -> it.bad / it.all > FAR_WORSE * ofOthers)
        .forEach(it -> worst.add(it.gateway));
  }
}
