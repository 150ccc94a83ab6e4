package feedshift.harness;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.AbstractHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.IntCountsHistogram;

/** Histograms of times, one for each metric, data center and second. Any thread may record. */
final class Measurements {
  /** Stands for the infinite latency of a failed read. */
  static final double FAILED_MS = 1_000_000;

  static final long FAILED_NANOS = (long) (FAILED_MS * 1e6);
  static final int BOTH = -1;

  private static final long UNIT_NANOS = 1000;
  private static final long HIGHEST = FAILED_NANOS / UNIT_NANOS;
  private static final int DIGITS = 2;

  enum Metric {
    PAGE,
    /** The pages that asked for 200 entries. */
    LONG_PAGE,
    /** The pages that followed their reader's own write. */
    REFRESH,
    /** The pages that were served, but not wholly from a hot set. */
    GATHERED_PAGE,
    COUNTER_READ,
    ACK,
    /** One sample for each try of a write that was refused or not answered. */
    FAILED_WRITE,
    /** The reads that failed, by when in its second each was due. */
    FAILED_READ_DUE,
    /** The tries of writes that failed, by when in its second each was sent. */
    FAILED_WRITE_SENT,
    /** The reads whose answer had {@code Feedshift-Behind}, by when in its second each came. */
    BEHIND,
    /** One sample for each event, in the second of its acknowledgement. */
    EVENT,
    SCHEDULE_LAG,
    /** One sample for each {@link Stint} that its own lane sent. */
    KEPT_STINT,
    /** One for each that it passed on to another load machine. */
    PASSED_STINT,
    VISIBLE_AT_HOME,
    VISIBLE_AWAY,
    AROUND_CUTOVER,
    /** Indexed by shard instead of by second. */
    SHARD_PAGE,
    /** Live reads, from their sending, indexed by the gateway's place in its data center. */
    GATEWAY_READ,
    /** The same for live writes. */
    GATEWAY_WRITE
  }

  record Key(Metric metric, int dc, int index) {}

  /** A histogram on its way to another machine. */
  record Packed(Key key, String histogram) {}

  /** Some histograms added up. */
  record Spread(Histogram histogram) {
    long count() {
      return histogram.getTotalCount();
    }

    long failed() {
      return histogram.getCountAtValue(HIGHEST);
    }

    double ms(double percentile) {
      return Math.min(FAILED_MS, histogram.getValueAtPercentile(percentile) * UNIT_NANOS / 1e6);
    }
  }

  private final Map<Key, AbstractHistogram> histograms = new HashMap<>();

  static int second(long nanos) {
    return (int) (nanos / 1_000_000_000);
  }

  void record(Metric metric, int dc, int index, long nanos) {
    record(metric, dc, index, nanos, 1);
  }

  synchronized void record(Metric metric, int dc, int index, long nanos, int count) {
    at(new Key(metric, dc, index))
        .recordValueWithCount(Math.clamp(nanos / UNIT_NANOS, 0, HIGHEST), count);
  }

  /**
   * Adds up the indexes from {@code from} to just before {@code to}, in one data center or both.
   */
  Spread spread(Metric metric, int dc, int from, int to) {
    Histogram sum = new Histogram(HIGHEST, DIGITS);
    for (int index = from; index < to; index++) {
      for (int side = 0; side < 2; side++) {
        if (dc == BOTH || dc == side) {
          addTo(sum, new Key(metric, side, index));
        }
      }
    }
    return new Spread(sum);
  }

  synchronized List<Key> keys(Metric metric) {
    return histograms.keySet().stream().filter(key -> key.metric() == metric).toList();
  }

  synchronized List<Packed> pack() {
    List<Packed> all = new ArrayList<>();
    histograms.forEach((key, histogram) -> {
      ByteBuffer bytes = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      int length = histogram.encodeIntoCompressedByteBuffer(bytes);
      all.add(
          new Packed(
              key, Base64.getEncoder().encodeToString(Arrays.copyOf(bytes.array(), length))));
    });
    return all;
  }

  synchronized void merge(List<Packed> others) {
    try {
      for (Packed other : others) {
        ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(other.histogram()));
        at(other.key()).add(Histogram.decodeFromCompressedByteBuffer(bytes, HIGHEST));
      }
    } catch (DataFormatException e) {
      throw new RunFailed("a load machine sent a damaged histogram", e);
    }
  }

  private synchronized void addTo(Histogram sum, Key key) {
    AbstractHistogram histogram = histograms.get(key);
    if (histogram != null) {
      sum.add(histogram);
    }
  }

  private AbstractHistogram at(Key key) {
    return histograms.computeIfAbsent(key, _ -> new IntCountsHistogram(HIGHEST, DIGITS));
  }
}
