package feedshift.control.move;

import feedshift.control.flow.Latencies;
import feedshift.core.api.ControlApi.GatewayReport;
import feedshift.core.api.ControlApi.Outcomes;
import java.util.Arrays;
import java.util.Set;

/**
 * Says once a period how the row store treats readers. Its calls are compared with the list store's
 * over the same seconds, since a slow machine slows both. The calls of a gateway that has a fault
 * of its own are {@linkplain GatewayTallies left out}.
 */
public final class RowStoreWatch {
  /** What one period showed. */
  public enum Verdict {
    /** For seconds, too few reads have come to load either store. */
    IDLE,
    /** There is traffic, but no call to the row store ended. Its calls may all be stuck. */
    UNSEEN,
    FINE,
    /** Much slower than the list store. */
    SLOW,
    /** It makes many calls stall or many reads fail, and the list store did not when last seen. */
    HARMFUL
  }

  private static final long SLOW_MEDIAN_MICROS = 30_000;
  private static final long SLOW_P90_MICROS = 250_000;

  /** A page makes two or three rounds of calls, so with these it takes over a second. */
  private static final long STALLED_MICROS = 500_000;

  private static final int SLOW_BUCKET = GatewayReport.bucketOf(SLOW_MEDIAN_MICROS);
  private static final int STALLED_BUCKET = GatewayReport.bucketOf(STALLED_MICROS);

  private static final double HARMFUL_SHARE = 0.1;
  private static final double HARMFUL_READ_SHARE = 0.02;
  private static final int MUCH_SLOWER = 4;
  private static final int LEAST_CALLS = 20;
  private static final long IDLE_PERIODS = CutoverGuard.periodsIn(3000);

  private final Latencies list = new Latencies();
  private final Latencies row = new Latencies();
  private final Latencies both = new Latencies();
  private final GatewayTallies listTallies = new GatewayTallies(GatewayReport.BUCKETS);
  private final GatewayTallies rowTallies = new GatewayTallies(GatewayReport.BUCKETS);

  /** The good reads, and then the failed ones. */
  private final GatewayTallies readTallies = new GatewayTallies(2);

  private long lightPeriods;

  public void add(GatewayReport report) {
    both.add(report.listCalls());
    both.add(report.rowCalls());
    listTallies.add(report, report.listCalls());
    rowTallies.add(report, report.rowCalls());
    Outcomes outcomes = report.outcomes();
    readTallies.add(report, new int[] {(int) outcomes.goodReads(), (int) outcomes.failedReads()});
  }

  public Verdict endPeriod() {
    int[] rowCounts = rowTallies.endPeriod(_ -> true, SLOW_BUCKET, STALLED_BUCKET);
    int[] reads = readTallies.endPeriod(_ -> true, 1);
    list.add(listTallies.endPeriod(_ -> true, SLOW_BUCKET, STALLED_BUCKET));
    row.add(rowCounts);
    list.endPeriod();
    row.endPeriod();
    both.endPeriod();
    lightPeriods = both.recentCount() < LEAST_CALLS ? lightPeriods + 1 : 0;
    return judge(rowCounts, reads[0], reads[1]);
  }

  public double callsPerSecond() {
    return both.recentCount();
  }

  /** A call that takes longer is much slower than the list store's were when last seen. */
  public long farAboveListMicros() {
    return MUCH_SLOWER * list.recentQuantile(0.9);
  }

  /** The gateways whose calls to the row store did not count in the last period. */
  public Set<String> leftOut() {
    return rowTallies.worst();
  }

  /** The gateways that the list store serves far worse than the others. */
  public Set<String> withoutListStore() {
    return listTallies.worst();
  }

  private Verdict judge(int[] rowCounts, int goodReads, int failedReads) {
    long rowCalls = Arrays.stream(rowCounts).sum();
    long stalledRowCalls = Arrays.stream(rowCounts).skip(STALLED_BUCKET).sum();
    long farAboveList = farAboveListMicros();
    // Gateways refuse reads before the calls of those that they let in can stall.
    boolean costsReads =
        failedReads > HARMFUL_READ_SHARE * goodReads
            && rowCalls >= LEAST_CALLS
            && row.recentQuantile(0.9) > Math.max(SLOW_MEDIAN_MICROS, farAboveList);
    if ((stalledRowCalls > HARMFUL_SHARE * rowCalls || costsReads)
        && farAboveList < STALLED_MICROS) {
      return Verdict.HARMFUL;
    }
    if (Math.min(list.recentCount(), row.recentCount()) >= LEAST_CALLS
        && (row.recentQuantile(0.5) > Math.max(SLOW_MEDIAN_MICROS, farAboveList)
            || row.recentQuantile(0.9) > Math.max(SLOW_P90_MICROS, farAboveList))) {
      return Verdict.SLOW;
    }
    if (lightPeriods >= IDLE_PERIODS) {
      return Verdict.IDLE;
    }
    return rowCalls == 0 ? Verdict.UNSEEN : Verdict.FINE;
  }
}
