package feedshift.host;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides when one background thread leaves the idle priority. The first loan is short, since a
 * thread mostly starves behind one other while cores are free. Loans double for as long as it
 * starves again after each.
 */
final class Loans {
  static final long LOOK_MILLIS = 100;

  private static final int JUDGED_LOOKS = 2;
  private static final int LONGEST_LOOKS = 32;

  /** A twentieth of a core. A thread that wants one all the time and gets less is starving. */
  private static final long LEAST_NANOS =
      TimeUnit.MILLISECONDS.toNanos(JUDGED_LOOKS * LOOK_MILLIS) / 20;

  private int runnableLooks;
  private long cpuNanosBefore;
  private int looksLeft;
  private int nextLoan = 1;

  boolean isLent() {
    return looksLeft > 0;
  }

  /** To be called every {@link #LOOK_MILLIS}. */
  void look(boolean isRunnable, LongSupplier cpuNanos) {
    if (isLent()) {
      looksLeft--;
    }
    if (isLent() || !isRunnable) {
      runnableLooks = 0;
      nextLoan = isLent() ? nextLoan : Math.max(1, nextLoan - 1);
    } else if (runnableLooks++ % JUDGED_LOOKS == 0) {
      long before = cpuNanosBefore;
      cpuNanosBefore = cpuNanos.getAsLong();
      if (runnableLooks > 1) {
        judge(cpuNanosBefore - before);
      }
    }
  }

  private void judge(long gotNanos) {
    if (gotNanos < LEAST_NANOS) {
      looksLeft = nextLoan;
      nextLoan = Math.min(LONGEST_LOOKS, 2 * nextLoan);
      runnableLooks = 0;
    } else {
      nextLoan = Math.max(1, nextLoan / 2);
    }
  }
}
