package feedshift.log;

import feedshift.core.LogApi.Place;

/**
 * A partition's log just after one entry.
 *
 * @param index the entry's Raft index
 * @param eventBytes the size of all events up to here
 */
public record LogPoint(long index, Place place, long eventBytes) {
  static final LogPoint START = new LogPoint(0, Places.START, 0);
}
