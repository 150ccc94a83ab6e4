package feedshift.harness.history;

import java.util.ArrayList;
import java.util.List;

/** What is known of one event, and since when. Arrays are indexed by data center. */
final class Fate {
  static final long NEVER = Long.MAX_VALUE;

  final Event event;
  final List<Exchange> attempts = new ArrayList<>(1);

  /** The start of the first attempt that may have saved it. */
  final long[] offered = {NEVER, NEVER};

  final long[] acknowledged = {NEVER, NEVER};

  /** When everyone has to see it, even in an answer that says that it is behind. */
  final long[] due = {NEVER, NEVER};

  /** The end of the first read that showed it to someone other than its actor. */
  final long[] shown = {NEVER, NEVER};

  final long[] shownToActor = {NEVER, NEVER};

  /** The end of the first read that showed an event which may not overtake it. */
  final long[] implied = {NEVER, NEVER};

  /** The start of the last read that lacked it. */
  final long[] hidden = {Long.MIN_VALUE, Long.MIN_VALUE};

  Fate(Event event) {
    this.event = event;
  }

  long firstOffered() {
    return Math.min(offered[0], offered[1]);
  }

  boolean isSaved() {
    return acknowledged[0] != NEVER || acknowledged[1] != NEVER;
  }

  /** By when everyone is known to have seen it. */
  long visible(int dc) {
    return Math.min(shown[dc], implied[dc]);
  }

  /** Its home, or -1 if both data centers may have saved it. */
  int onlyHome() {
    return offered[1] == NEVER ? 0 : offered[0] == NEVER ? 1 : -1;
  }

  /** Whether a read in {@code dc} that includes {@code later} has to include this event. */
  boolean precedes(Fate later, int dc) {
    int home = later.onlyHome();
    if (home < 0) {
      return false;
    }
    if (event.actor() == later.event.actor() && acknowledged[home] < later.offered[home]) {
      return true;
    }
    return home != dc
        && (visible(home) < later.offered[home]
            || (onlyHome() == home && visible(home) < later.hidden[home]));
  }

  @Override
  public String toString() {
    return "%s %s (sent %s, acknowledged %s, shown %s)"
        .formatted(
            event.type().word(),
            event.identity(),
            times(offered),
            times(acknowledged),
            times(shown));
  }

  private static String times(long[] times) {
    return Exchange.seconds(times[0]) + "/" + Exchange.seconds(times[1]);
  }
}
