package feedshift.control;

import feedshift.core.ControlApi;
import java.time.Duration;

/**
 * Sets the pace of background work: down by a factor while foreground latency or lag stays high,
 * and up by a step otherwise. A single bad period is taken for noise.
 */
final class BackfillPace {
  static final Duration PERIOD = Duration.ofMillis(250);
  static final double FLOOR = 0.1;

  private static final double DECREASE = 0.75;
  private static final double INCREASE = 0.05;
  private static final int BAD_PERIODS = 2;
  private static final int QUIET_PERIODS = 6;
  private static final double ACK_TOLERANCE = 1.15;
  private static final double PAGE_TOLERANCE = 1.25;
  private static final long LEAST_ACK_SLACK_MICROS = 500;
  private static final long ACK_LIMIT_WITHOUT_BASELINE_MICROS = 25_000;
  private static final long PAGE_GOAL_MICROS = 15_000;
  private static final long ROW_STORE_EXTRA_MICROS = 4000;
  private static final long LAG_LIMIT_MILLIS = 400;

  /** What the stores do in the background. */
  enum Work {
    NONE,
    THROTTLED,
    FLAT_OUT
  }

  private final Latencies pages = new Latencies();
  private final Latencies acks = new Latencies();
  private double pace = 1;
  private String heldBy = "";
  private int badPeriods;
  private int quietPeriods;

  void add(ControlApi.GatewayReport report) {
    pages.add(report.pages());
    acks.add(report.acks());
  }

  void endPeriod(Work work, boolean rowStoreServes, long lagMillis) {
    String trouble = trouble(rowStoreServes, lagMillis);
    boolean quiet = trouble.isEmpty() && pages.isQuiet() && acks.isQuiet();
    quietPeriods = quiet ? quietPeriods + 1 : 0;
    if (work != Work.THROTTLED || quietPeriods >= QUIET_PERIODS) {
      pace = 1;
      badPeriods = 0;
    } else if (!trouble.isEmpty()) {
      if (++badPeriods >= BAD_PERIODS) {
        pace = Math.max(FLOOR, pace * DECREASE);
        heldBy = trouble;
      }
    } else if (!quiet) {
      badPeriods = 0;
      pace = Math.min(1, pace + INCREASE);
    }
    // What is still slow at the floor is not the move's doing, so it becomes the baseline.
    boolean isBaseline = work == Work.NONE || pace <= FLOOR;
    pages.endPeriod(isBaseline);
    acks.endPeriod(isBaseline);
  }

  double pace() {
    return pace;
  }

  String heldBy() {
    return pace < 1 ? heldBy : "";
  }

  long pageP99Micros() {
    return pages.recentP99();
  }

  long ackP99Micros() {
    return acks.recentP99();
  }

  private String trouble(boolean rowStoreServes, long lagMillis) {
    long pageLimit =
        (long) (pages.baselineP99() * PAGE_TOLERANCE)
            + (rowStoreServes ? ROW_STORE_EXTRA_MICROS : 0);
    if (pages.p99Exceeds(Math.max(pageLimit, PAGE_GOAL_MICROS))) {
      return "page latency";
    }
    long usualAck = acks.baselineP99();
    long ackLimit = Math.max((long) (usualAck * ACK_TOLERANCE), usualAck + LEAST_ACK_SLACK_MICROS);
    if (acks.p99Exceeds(usualAck == 0 ? ACK_LIMIT_WITHOUT_BASELINE_MICROS : ackLimit)) {
      return "ack latency";
    }
    return lagMillis > LAG_LIMIT_MILLIS ? "store lag" : "";
  }
}
