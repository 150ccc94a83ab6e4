package feedshift.client;

import feedshift.client.Batcher.Pending;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;

/**
 * The actors whose events wait for the archive, and their events in order. Its batcher's lock
 * guards it.
 */
final class SetAside {
  private final Map<Long, List<Pending>> byActor = new HashMap<>();
  private int size;

  int size() {
    return size;
  }

  /**
   * Takes out of a batch all events of the actors who are likely to need the archive, and gives
   * them by actor. The refusal names no event, so those are the actors of the older half of the
   * request's span of time. If that leaves one out, the next request is refused too.
   */
  List<List<Pending>> takeOldest(List<Pending> batch, int sent) {
    List<Event> refused = batch.subList(0, sent).stream().map(Pending::event).toList();
    LongSummaryStatistics times = refused.stream().mapToLong(Event::millis).summaryStatistics();
    long newest = Math.min(times.getMax(), System.currentTimeMillis());
    long middle = Math.max(times.getMin(), times.getMin() / 2 + newest / 2);
    Map<Long, List<Pending>> oldest = new LinkedHashMap<>();
    for (Event event : refused) {
      if (event.millis() <= middle) {
        oldest.put(event.actor(), new ArrayList<>());
      }
    }
    byActor.putAll(oldest);
    batch.removeIf(this::holdsBack);
    return oldest.values().stream().map(List::copyOf).toList();
  }

  /** Keeps the event if its actor is set aside, and says so. */
  boolean holdsBack(Pending pending) {
    List<Pending> held = byActor.get(pending.event().actor());
    if (held != null) {
      held.add(pending);
      size++;
    }
    return held != null;
  }

  /** Ends an actor's wait, and gives all their events. */
  List<Pending> release(long actor) {
    List<Pending> held = Objects.requireNonNull(byActor.remove(actor));
    size -= held.size();
    return held;
  }
}
