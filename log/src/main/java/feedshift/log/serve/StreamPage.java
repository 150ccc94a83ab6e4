package feedshift.log.serve;

import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.Place;
import feedshift.core.api.StreamApi;
import feedshift.core.config.Dc;
import feedshift.core.event.EventView;
import feedshift.runtime.ByteWriter;

/**
 * Collects one answer for a stream's reader. It takes events in the log's order, so it can stop
 * after any of them, and a range that starts there counts each pair of twins rightly.
 */
final class StreamPage {
  private final StreamApi.ReadQuery query;
  private final ByteWriter out = new ByteWriter();
  private final long[] reached;
  private int events;

  StreamPage(StreamApi.ReadQuery query) {
    this.query = query;
    reached = new long[] {query.range().from().east(), query.range().from().west()};
  }

  void add(EventView event, Dc stream, long offset, boolean counts) {
    if (isFull()) {
      return;
    }
    reached[stream.ordinal()] = offset + 1;
    if (counts && query.filter().matches(event.type(), event.actor())) {
      out.putSized(event.array(), event.offset(), event.length());
      events++;
    }
  }

  boolean isFull() {
    return events >= query.mostEvents() || out.size() >= query.mostBytes();
  }

  Place reached() {
    return new Place(reached[0], reached[1]);
  }

  LogApi.Events finish() {
    return new LogApi.Events(reached(), out.toArray(), new int[0]);
  }
}
