package feedshift.control;

import feedshift.core.ControlApi.GatewayReport;
import java.util.Arrays;

/** One kind of request's latencies: in this period, lately, and before the move. */
final class Latencies {
  private static final double RECENT_DECAY = 0.75;
  private static final double BASELINE_DECAY = 0.975;
  private static final double LEAST_BASELINE_REQUESTS = 50;

  private final double[] period = new double[GatewayReport.BUCKETS];
  private final double[] recent = new double[GatewayReport.BUCKETS];
  private final double[] baseline = new double[GatewayReport.BUCKETS];

  void add(int[] counts) {
    for (int i = 0; i < Math.min(counts.length, period.length); i++) {
      period[i] += counts[i];
    }
  }

  boolean isQuiet() {
    return count(period, 0) == 0;
  }

  /** The p99 of about the last second, or 0 without traffic. */
  long recentP99() {
    return count(recent, 0) < 0.1 ? 0 : quantile(recent, 0.99);
  }

  /** About how many requests the last second had. */
  double recentCount() {
    return count(recent, 0);
  }

  /** What this share of about the last second's requests stayed under. */
  long recentQuantile(double share) {
    return quantile(recent, share);
  }

  /** The p99 before the move, or 0 if too few requests were seen. */
  long baselineP99() {
    return count(baseline, 0) < LEAST_BASELINE_REQUESTS ? 0 : quantile(baseline, 0.99);
  }

  /** Whether more than 1% of this period's requests were slower, by more than chance explains. */
  boolean p99Exceeds(long micros) {
    double allowed = count(period, 0) / 100;
    int bucket = GatewayReport.bucketOf(micros);
    double slowerPart = (double) (GatewayReport.bucketMicros(bucket + 1) - micros) / width(bucket);
    double slower = count(period, bucket + 1) + period[bucket] * Math.clamp(slowerPart, 0, 1);
    return slower > allowed + 3 * Math.sqrt(allowed) + 2;
  }

  void endPeriod(boolean isBaseline) {
    boolean learns = isBaseline && !isQuiet();
    for (int i = 0; i < period.length; i++) {
      recent[i] = recent[i] * RECENT_DECAY + period[i];
      if (learns) {
        baseline[i] = baseline[i] * BASELINE_DECAY + period[i];
      }
    }
    Arrays.fill(period, 0);
  }

  private static double count(double[] histogram, int fromBucket) {
    return Arrays.stream(histogram, fromBucket, histogram.length).sum();
  }

  private static long quantile(double[] histogram, double share) {
    double slowest = count(histogram, 0) * (1 - share);
    int bucket = histogram.length - 1;
    double above = histogram[bucket];
    while (bucket > 0 && above <= slowest) {
      above += histogram[--bucket];
    }
    // Buckets are 9% wide, and rounding up here and in a comparison would double the tolerance.
    double fasterPart = above > slowest ? (above - slowest) / histogram[bucket] : 1;
    return GatewayReport.bucketMicros(bucket) + (long) (width(bucket) * fasterPart);
  }

  private static long width(int bucket) {
    return GatewayReport.bucketMicros(bucket + 1) - GatewayReport.bucketMicros(bucket);
  }
}
