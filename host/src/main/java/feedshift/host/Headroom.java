package feedshift.host;

/**
 * Says how much background work a shared machine has room for. A low priority is not enough there:
 * once no core is idle, waking threads queue behind each other, and every hop of a request waits. A
 * node that has its machine to itself sets no such limit.
 */
final class Headroom {
  static final double LEAST_PACE = 0.12;

  /** The pace rises from nothing to full between these shares of idle processor time. */
  private static final double LEAST_IDLE = 0.22;

  private static final double AMPLE_IDLE = 0.58;

  /** The machine is shared if other processes take this much of it. */
  private static final double LEAST_FOREIGN = 0.25;

  /** All nodes on a machine react to the same figure, and would swing if they did so at once. */
  private static final double SMOOTHING = 0.25;

  /** Running totals over the cores that this process may use, in any one unit. */
  record Times(long total, long idle, long foreign) {}

  private Times earlier;
  private double idle = 1;
  private double foreign;
  private volatile double pace = 1;

  Headroom(Times now) {
    earlier = now;
  }

  /** The share of time in which background threads should work. Safe on any thread. */
  double pace() {
    return pace;
  }

  void look(Times now) {
    double total = now.total() - earlier.total();
    if (total > 0) {
      double idleNow = (now.idle() - earlier.idle()) / total;
      double foreignNow = (now.foreign() - earlier.foreign()) / total;
      idle += SMOOTHING * (idleNow - idle);
      foreign += SMOOTHING * (foreignNow - foreign);
      double room = (idle - LEAST_IDLE) / (AMPLE_IDLE - LEAST_IDLE);
      pace = foreign >= LEAST_FOREIGN ? Math.clamp(room, LEAST_PACE, 1) : 1;
    }
    earlier = now;
  }
}
