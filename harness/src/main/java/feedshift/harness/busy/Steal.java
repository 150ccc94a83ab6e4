package feedshift.harness.busy;

import java.util.Collection;
import java.util.Collections;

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

  /** In each data center, one machine of a role loses half of its time for each mention of it. */
  static Steal halfOfOne(Collection<String> roles) {
    return (machine, _) ->
        machine.number() < Collections.frequency(roles, machine.role()) ? Loss.HALF : Loss.NONE;
  }
}
