package feedshift.harness.history;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The events that a read has to include, by some of the promises, and those it cannot include.
 *
 * @param session what the read's session has written or seen
 * @param claimedComplete see {@link CatchUps#claimedComplete}
 */
record Bounds(Read read, Set<Fate> session, long claimedComplete, List<Promise> promises)
    implements Presence.Known {
  /** The promises that make a read include an event and need no clock, in the order of blame. */
  static final List<Promise> UNTIMED =
      List.of(
          Promise.NEVER_LOST,
          Promise.OWN_WRITES,
          Promise.NEVER_BACKWARD,
          Promise.SESSION,
          Promise.NEVER_REORDERED);

  Bounds and(Promise promise) {
    return new Bounds(
        read,
        session,
        claimedComplete,
        Stream.concat(promises.stream(), Stream.of(promise)).toList());
  }

  @Override
  public Presence of(Fate fate) {
    if (fate.firstOffered() > read.exchange.end()) {
      return Presence.OUT;
    }
    // From the back, since the last promises settle nearly every event.
    for (int i = promises.size() - 1; i >= 0; i--) {
      if (requires(promises.get(i), fate)) {
        return Presence.IN;
      }
    }
    return Presence.OPEN;
  }

  private boolean requires(Promise promise, Fate fate) {
    int dc = read.exchange.dc();
    long start = read.exchange.start();
    boolean own = fate.event.actor() == read.viewer;
    return switch (promise) {
      case NEVER_LOST -> read.exchange.call().isFinal() && fate.isSaved();
      case OWN_WRITES -> own && fate.acknowledged[dc] < start;
      case NEVER_BACKWARD -> fate.shown[dc] < start || (own && fate.shownToActor[dc] < start);
      case SESSION -> session.contains(fate);
      case FRESH_AT_HOME ->
          fate.due[dc] < start && fate.acknowledged[dc] <= fate.acknowledged[1 - dc];
      case FRESH_ABROAD -> fate.due[dc] < start || fate.acknowledged[1 - dc] < claimedComplete;
      case NEVER_REORDERED -> fate.visible(dc) < start;
      default -> false;
    };
  }
}
