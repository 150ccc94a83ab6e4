package feedshift.control;

import feedshift.core.ControlApi;
import java.time.Duration;

/**
 * Sets the pace of background work: low at first, down by a factor while foreground latency or lag
 * stays high, and up by a step otherwise. A single bad period is taken for noise.
 */
final class BackfillPace {
  static final Duration PERIOD = Duration.ofMillis(250);
  static final double FLOOR = 0.1;
  static final double START = 0.3;

  private static final double DECREASE = 0.75;
  private static final double INCREASE = 0.04;
  private static final int BAD_PERIODS = 2;
  private static final int QUIET_PERIODS = 6;
  private static final double ACK_TOLERANCE = 1.15;
  private static final double PAGE_TOLERANCE = 1.25;
  private static final long LEAST_ACK_SLACK_MICROS = 500;
  private static final long ACK_LIMIT_WITHOUT_BASELINE_MICROS = 25_000;
  private static final long PAGE_GOAL_MICROS = 15_000;

  /** A period has too few pages to show their p99 in time. The p90 warns of a busy machine. */
  private static final long PAGE_P90_GOAL_MICROS = 6000;

  private static final double PAGE_P90_TOLERANCE = 1.5;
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
  private boolean isInForce;

  void add(ControlApi.GatewayReport report) {
    pages.add(report.pages());
    acks.add(report.acks());
  }

  void endPeriod(Work work, boolean rowStoreServes, long lagMillis) {
    String trouble = trouble(rowStoreServes, lagMillis);
    boolean quiet = trouble.isEmpty() && pages.isQuiet() && acks.isQuiet();
    quietPeriods = quiet ? quietPeriods + 1 : 0;
    if (!isInForce || !applies(work)) {
      restart(work);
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

  /** Starts gently at once. Until the period's end, new work would fill the machine. */
  void notice(Work work) {
    if (!isInForce) {
      restart(work);
    }
  }

  private boolean applies(Work work) {
    return work == Work.THROTTLED && quietPeriods < QUIET_PERIODS;
  }

  private void restart(Work work) {
    isInForce = applies(work);
    pace = isInForce ? START : 1;
    heldBy = "a gentle start";
    badPeriods = 0;
  }

  double pace() {
    return pace;
  }

  /** Whether there is throttled work, and traffic that it could harm. */
  boolean isInForce() {
    return isInForce;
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
    long extra = rowStoreServes ? ROW_STORE_EXTRA_MICROS : 0;
    long p99Limit = (long) (pages.baselineQuantile(0.99) * PAGE_TOLERANCE) + extra;
    long p90Limit = (long) (pages.baselineQuantile(0.9) * PAGE_P90_TOLERANCE);
    if (pages.quantileExceeds(0.99, Math.max(p99Limit, PAGE_GOAL_MICROS))
        || (p90Limit > 0
            && pages.quantileExceeds(0.9, Math.max(p90Limit, PAGE_P90_GOAL_MICROS) + extra))) {
      return "page latency";
    }
    long usualAck = acks.baselineQuantile(0.99);
    long ackLimit = Math.max((long) (usualAck * ACK_TOLERANCE), usualAck + LEAST_ACK_SLACK_MICROS);
    if (acks.quantileExceeds(0.99, usualAck == 0 ? ACK_LIMIT_WITHOUT_BASELINE_MICROS : ackLimit)) {
      return "ack latency";
    }
    return lagMillis > LAG_LIMIT_MILLIS ? "store lag" : "";
  }
}
