package feedshift.log.serve;

import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.core.config.Sharding;
import feedshift.core.event.EventView;
import feedshift.views.changes.ChangeWriter;

/** Ends a chunk early if its events derive to far more than their own size. */
final class ChunkLimit {
  private final Sharding sharding;
  private final long[] reached;
  private long bytesLeft;

  ChunkLimit(Place from, Sharding sharding, long bytes) {
    this.sharding = sharding;
    reached = new long[] {from.east(), from.west()};
    bytesLeft = bytes;
  }

  /**
   * Takes the events in the log's order. It admits the first, and none after one that it refuses.
   */
  boolean admits(EventView event, Dc stream, long offset) {
    if (bytesLeft < 0) {
      return false;
    }
    bytesLeft -= ChangeWriter.bytesToAllShards(event.type(), sharding);
    reached[stream.ordinal()] = offset + 1;
    return true;
  }

  /** The place after the admitted events. */
  Place reached() {
    return new Place(reached[0], reached[1]);
  }
}
