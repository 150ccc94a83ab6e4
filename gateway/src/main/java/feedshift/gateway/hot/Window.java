package feedshift.gateway.hot;

import feedshift.core.api.Cut;
import java.util.Arrays;
import java.util.List;

/**
 * The cuts at which a hot set can be read. Immutable.
 *
 * @param generation see {@link Contents#read}
 * @param era the data center's era, within which a cut's number and positions name its events
 * @param base every item in the table is current as of this cut, or a later one
 * @param changes those of the later cuts, oldest first
 * @param hasAllKeys whether the filter has every key that an event up to the base has named
 */
record Window(long generation, long era, Cut base, List<CutChanges> changes, boolean hasAllKeys) {
  /** How many of the changes lead from the base to a cut, or -1 if the window lacks it. */
  int stepsTo(Cut cut) {
    for (int steps = changes.size(); steps >= 0; steps--) {
      Cut held = cutAfter(steps);
      if (held.number() == cut.number()) {
        return Arrays.equals(held.positions(), cut.positions()) ? steps : -1;
      }
    }
    return -1;
  }

  Cut cutAfter(int steps) {
    return steps == 0 ? base : changes.get(steps - 1).to;
  }

  Cut newest() {
    return cutAfter(changes.size());
  }
}
