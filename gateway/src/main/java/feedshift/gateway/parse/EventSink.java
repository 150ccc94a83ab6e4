package feedshift.gateway.parse;

import feedshift.core.event.Event;

/** Takes the valid events that {@link EventParser} finds in a body. */
public interface EventSink {
  /** How many it has taken, which is the next one's position in the request. */
  int size();

  void add(Event event);

  /**
   * Takes an event whose original had this content hash, before its text was erased.
   *
   * @param isDeleteLost whether its export lacks the post's delete, which it then implies
   */
  void addErased(Event event, long contentHash, boolean isDeleteLost);

  /** Takes an event that is dated too far ahead, unless it is a repeat. */
  void addFuture(Event event, int line);
}
