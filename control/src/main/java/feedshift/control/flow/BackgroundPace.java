package feedshift.control.flow;

import feedshift.core.ControlApi;
import java.time.Duration;

/**
 * Sets the pace of backfill and repair, which take what all else leaves: low at first, down by a
 * factor while others suffer, and up by a step otherwise.
 *
 * <p>Pages and lag count only if they are bad for two periods running. Slow acknowledgements are
 * added up instead, since a busy disk stalls them in bursts, and light traffic has few in a period.
 */
public final class BackgroundPace {
  public static final Duration PERIOD = Duration.ofMillis(250);
  static final double FLOOR = 0.03;
  static final double START = 0.3;

  /** Only slow acknowledgements take the pace below this, since a disk may need that. */
  private static final double NEAR_FLOOR = 0.1;

  private static final double DECREASE = 0.75;
  private static final double STEEP_DECREASE = 0.65;
  private static final double INCREASE = 0.04;
  private static final int BAD_PERIODS = 2;
  private static final int QUIET_PERIODS = 6;
  private static final double ACK_TOLERANCE = 1.2;
  private static final double PAGE_TOLERANCE = 1.25;
  private static final long LEAST_ACK_SLACK_MICROS = 500;
  private static final long ACK_LIMIT_WITHOUT_BASELINE_MICROS = 25_000;
  private static final long PAGE_GOAL_MICROS = 15_000;

  /** A period has too few pages to show their p99 in time. The p90 warns of a busy machine. */
  private static final long PAGE_P90_GOAL_MICROS = 6000;

  private static final double PAGE_P90_TOLERANCE = 1.5;
  private static final long ROW_STORE_EXTRA_MICROS = 4000;

  /** The share of acknowledgements that may be over their limit, unless more were before. */
  private static final double SLOW_ACK_SHARE = 0.01;

  /** The debt and the credit of slow acknowledgements are each at most 15 seconds' allowance. */
  private static final int DEBT_PERIODS = 60;

  /** The p99 of fewer acknowledgements is mostly chance. */
  private static final int LEAST_BASELINE_ACKS = 500;

  /** What earlier work wrote takes a while to reach the disk. */
  private static final int SETTLING_PERIODS = 12;

  /** What the stores do in the background. */
  public enum Work {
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
  private int periodsAtFloor;

  /** The slow acknowledgements beyond those allowed. */
  private double ackDebt;

  private boolean isInForce;
  private boolean isHurried;
  private boolean hasReports;
  private int unreadPeriods;

  public void add(ControlApi.GatewayReport report) {
    pages.add(report.pages());
    acks.add(report.acks());
    hasReports = true;
  }

  /** {@code yieldsTo} names more urgent work that is being held back, or is empty. */
  void endPeriod(Work work, boolean rowStoreServes, String yieldsTo) {
    String trouble = arePagesSlow(rowStoreServes) ? "page latency" : yieldsTo;
    unreadPeriods = pages.isQuiet() ? unreadPeriods + (hasReports ? 1 : 0) : 0;
    hasReports = false;
    boolean quiet = trouble.isEmpty() && pages.isQuiet() && acks.isQuiet();
    quietPeriods = quiet ? quietPeriods + 1 : 0;
    if (!isInForce || !applies(work)) {
      restart(work);
    } else if (!quiet) {
      adjust(trouble);
    }
    // What is still slow near the floor is not the move's doing, so it becomes the baseline.
    periodsAtFloor = pace <= NEAR_FLOOR && yieldsTo.isEmpty() ? periodsAtFloor + 1 : 0;
    boolean isBaseline = work == Work.NONE || periodsAtFloor > SETTLING_PERIODS;
    if (periodsAtFloor > SETTLING_PERIODS) {
      acks.forgetOldest();
    }
    pages.endPeriod(isBaseline);
    acks.endPeriod(isBaseline);
  }

  private void adjust(String trouble) {
    long usual = acks.baselineQuantile(1 - SLOW_ACK_SHARE);
    long limit = Math.max((long) (usual * ACK_TOLERANCE), usual + LEAST_ACK_SLACK_MICROS);
    if (acks.baselineCount() < LEAST_BASELINE_ACKS) {
      limit = Math.max(limit, ACK_LIMIT_WITHOUT_BASELINE_MICROS);
    }
    double allowed =
        acks.count() * Math.max(SLOW_ACK_SHARE, 2 * acks.baselineShareSlowerThan(limit));
    double excess = acks.slowerThan(limit) - allowed;
    double chance = 3 + 4 * Math.sqrt(allowed);
    double most = Math.max(2 * chance, DEBT_PERIODS * allowed);
    // Light traffic would take minutes to repay a debt, so time repays it too.
    double forgiven = excess <= 0 && ackDebt > 0 ? Math.max(0, most / DEBT_PERIODS - allowed) : 0;
    ackDebt = Math.clamp(ackDebt + excess - forgiven, -most, most);

    badPeriods = trouble.isEmpty() ? 0 : badPeriods + 1;
    if (ackDebt > chance && excess > 0) {
      pace = Math.max(FLOOR, pace * (ackDebt == most ? STEEP_DECREASE : DECREASE));
      heldBy = "ack latency";
    } else if (badPeriods >= BAD_PERIODS) {
      pace = Math.max(Math.min(pace, NEAR_FLOOR), pace * DECREASE);
      heldBy = trouble;
    } else if (badPeriods == 0 && ackDebt <= chance) {
      pace = Math.min(1, pace + Math.min(INCREASE, pace / 8));
    }
  }

  /** Slow acknowledgements are better than refused writes. */
  void setHurried(boolean isHurried) {
    this.isHurried = isHurried;
  }

  /** Starts gently at once. Until the period's end, new work would fill the machine. */
  public void notice(Work work) {
    if (!isInForce) {
      restart(work);
    }
  }

  private boolean applies(Work work) {
    return work == Work.THROTTLED && quietPeriods < QUIET_PERIODS && !isHurried;
  }

  private void restart(Work work) {
    isInForce = applies(work);
    pace = isInForce ? START : 1;
    heldBy = "a gentle start";
    badPeriods = 0;
    ackDebt = 0;
  }

  /** Whether the gateways have reported for a while, with no page served. */
  boolean isUnread() {
    return unreadPeriods >= QUIET_PERIODS;
  }

  public double pace() {
    return pace;
  }

  /** Whether there is throttled work, and traffic that it could harm. */
  public boolean isInForce() {
    return isInForce;
  }

  public String heldBy() {
    return pace < 1 ? heldBy : "";
  }

  public long pageP99Micros() {
    return pages.recentP99();
  }

  public long ackP99Micros() {
    return acks.recentP99();
  }

  private boolean arePagesSlow(boolean rowStoreServes) {
    long extra = rowStoreServes ? ROW_STORE_EXTRA_MICROS : 0;
    long p99Limit = (long) (pages.baselineQuantile(0.99) * PAGE_TOLERANCE) + extra;
    long p90Limit = (long) (pages.baselineQuantile(0.9) * PAGE_P90_TOLERANCE);
    return pages.quantileExceeds(0.99, Math.max(p99Limit, PAGE_GOAL_MICROS))
        || (p90Limit > 0
            && pages.quantileExceeds(0.9, Math.max(p90Limit, PAGE_P90_GOAL_MICROS) + extra));
  }
}
