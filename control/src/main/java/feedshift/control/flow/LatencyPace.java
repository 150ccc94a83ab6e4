package feedshift.control.flow;

/**
 * Finds the pace of background work at which requests are about as quick as before it: low at
 * first, down by a factor while they suffer, and up by a step otherwise. See journal/pace.md.
 *
 * <p>Pages count only if they are slow for two periods running. Slow acknowledgements are added up
 * instead, since a busy disk stalls them in bursts, and light traffic has few in a period.
 */
final class LatencyPace {
  static final double FLOOR = 0.03;
  private static final double START = 0.3;
  private static final double RAMP_RISE = 1.5;

  /** Only slow acknowledgements take the pace below this, since a disk may need that. */
  private static final double NEAR_FLOOR = 0.1;

  private static final double DECREASE = 0.75;
  private static final double STEEP_DECREASE = 0.65;
  private static final double INCREASE = 0.04;
  private static final int BAD_PERIODS = 2;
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

  private final Latencies pages;
  private final Latencies acks;
  private double pace = START;
  private String heldBy = "";

  /** Caps the first second or two, in which the work's code is cold and costs many times more. */
  private double ramp = FLOOR;

  private int badPeriods;
  private int periodsAtFloor;

  /** The slow acknowledgements beyond those allowed. */
  private double ackDebt;

  LatencyPace(Latencies pages, Latencies acks) {
    this.pages = pages;
    this.acks = acks;
  }

  /** New work starts gently. */
  void restart() {
    pace = START;
    ramp = FLOOR;
    heldBy = "a gentle start";
    badPeriods = 0;
    periodsAtFloor = 0;
    ackDebt = 0;
  }

  /** Judges a period of paced work, and says whether its latencies belong in the baseline. */
  boolean endPeriod(boolean rowStoreServes) {
    ramp = Math.min(1, ramp * RAMP_RISE);
    if (!pages.isQuiet() || !acks.isQuiet()) {
      adjust(arePagesSlow(rowStoreServes));
    }
    // What is still slow near the floor is not the work's doing.
    periodsAtFloor = pace <= NEAR_FLOOR ? periodsAtFloor + 1 : 0;
    if (periodsAtFloor > SETTLING_PERIODS) {
      acks.forgetOldest();
    }
    return periodsAtFloor > SETTLING_PERIODS;
  }

  double pace() {
    return Math.min(pace, ramp);
  }

  String heldBy() {
    return heldBy;
  }

  private void adjust(boolean arePagesSlow) {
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

    badPeriods = arePagesSlow ? badPeriods + 1 : 0;
    if (ackDebt > chance && excess > 0) {
      pace = Math.max(FLOOR, pace * (ackDebt == most ? STEEP_DECREASE : DECREASE));
      heldBy = "ack latency";
    } else if (badPeriods >= BAD_PERIODS) {
      pace = Math.max(Math.min(pace, NEAR_FLOOR), pace * DECREASE);
      heldBy = "page latency";
    } else if (badPeriods == 0 && ackDebt <= chance) {
      pace = Math.min(1, pace + Math.min(INCREASE, pace / 8));
    }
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
