package feedshift.harness.busy;

import java.util.Set;

/** What hosts take from their machines. */
@FunctionalInterface
interface Steal {
  /**
   * What one machine loses at some moment.
   *
   * @param share of its time, from 0 to below 1
   */
  record Loss(double share, double shortestPauseMs, double longestPauseMs) {
    static final Loss NONE = new Loss(0, 0, 0);
    static final Loss HALF = new Loss(0.5, 5, 40);
  }

  Loss at(Machine machine, double seconds);

  /** The first machine of each of these roles, in each data center, loses half of its time. */
  static Steal halfOfOne(Set<String> roles) {
    return (machine, _) ->
        machine.number() == 0 && roles.contains(machine.role()) ? Loss.HALF : Loss.NONE;
  }
}
