package feedshift.control.move;

import feedshift.control.flow.Latencies;
import feedshift.core.api.ControlApi.GatewayReport;
import feedshift.core.api.ControlApi.Outcomes;
import java.util.Arrays;

/**
 * Says once a period how the row store treats readers. Its calls are compared with the list store's
 * over the same seconds, since a slow machine or gateway slows both.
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

  private static final double HARMFUL_SHARE = 0.1;
  private static final double HARMFUL_READ_SHARE = 0.02;
  private static final int MUCH_SLOWER = 4;
  private static final int LEAST_CALLS = 20;
  private static final long IDLE_PERIODS = CutoverGuard.periodsIn(3000);

  private final Latencies list = new Latencies();
  private final Latencies row = new Latencies();
  private long rowCalls;
  private long stalledRowCalls;
  private long lightPeriods;
  private Outcomes outcomes = Outcomes.NONE;

  public void add(GatewayReport report) {
    list.add(report.listCalls());
    row.add(report.rowCalls());
    outcomes = outcomes.plus(report.outcomes());
    rowCalls += Arrays.stream(report.rowCalls()).sum();
    stalledRowCalls +=
        Arrays.stream(report.rowCalls()).skip(GatewayReport.bucketOf(STALLED_MICROS)).sum();
  }

  public Verdict endPeriod() {
    list.endPeriod();
    row.endPeriod();
    lightPeriods = list.recentCount() + row.recentCount() < LEAST_CALLS ? lightPeriods + 1 : 0;
    Verdict verdict = judge();
    rowCalls = 0;
    stalledRowCalls = 0;
    outcomes = Outcomes.NONE;
    return verdict;
  }

  public double callsPerSecond() {
    return list.recentCount() + row.recentCount();
  }

  /** A call that takes longer is much slower than the list store's were when last seen. */
  public long farAboveListMicros() {
    return MUCH_SLOWER * list.recentQuantile(0.9);
  }

  private Verdict judge() {
    long farAboveList = farAboveListMicros();
    // Gateways refuse reads before the calls of those that they let in can stall.
    boolean costsReads =
        outcomes.failedReads() > HARMFUL_READ_SHARE * outcomes.goodReads()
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
