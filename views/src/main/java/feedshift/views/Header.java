package feedshift.views;

import feedshift.core.EventType;
import feedshift.core.EventView;
import feedshift.core.FeedKey;
import feedshift.core.PostState;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;

/** What feeds need to know of a post or of a delete. Mutable, so that scans reuse one. */
final class Header {
  long author;
  long id;
  long time;
  long restaurant;
  boolean delete;
  int stream;
  long offset;

  Header set(EventView event, int stream, long offset) {
    delete = event.type() == EventType.DELETE;
    author = event.actor();
    id = PostState.postId(event);
    time = event.time();
    restaurant = delete ? 0 : event.subject();
    this.stream = stream;
    this.offset = offset;
    return this;
  }

  /** Time and offset travel as steps from the header before, which for the first is a new one. */
  void write(Header last, ByteWriter out) {
    out.putLong(author).putLong(id).putLong(restaurant).putSignedVarLong(time - last.time);
    out.putVarLong(2L * stream + (delete ? 1 : 0)).putSignedVarLong(offset - last.offset);
  }

  Header read(Header last, ByteReader in) {
    author = in.getLong();
    id = in.getLong();
    restaurant = in.getLong();
    time = last.time + in.getSignedVarLong();
    long streamAndKind = in.getVarLong();
    stream = (int) (streamAndKind >>> 1);
    delete = (streamAndKind & 1) != 0;
    offset = last.offset + in.getSignedVarLong();
    return this;
  }

  boolean isInside(long[] positions) {
    return offset < positions[stream];
  }

  /** A hash of the feed entry that all nodes agree on. It is not negative. */
  int fingerprint() {
    return (int) Bytes.mix(Bytes.mix(time, id), Bytes.mix(author, restaurant)) & Integer.MAX_VALUE;
  }

  int compareInFeed(Header other) {
    return FeedKey.compare(time, id, author, other.time, other.id, other.author);
  }
}
