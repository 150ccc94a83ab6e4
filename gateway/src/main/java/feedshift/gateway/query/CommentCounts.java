package feedshift.gateway.query;

import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.event.PostState;
import feedshift.gateway.http.JsonOut;
import org.jspecify.annotations.Nullable;

/** What {@code include=comments} adds to a read's entries, which are the first of its posts. */
public final class CommentCounts {
  private static final byte[] COMMENTS = JsonOut.encodeName("comments");

  private final Values values;
  private final long[] counts;

  CommentCounts(Values values) {
    this.values = values;
    counts = new long[values.postIds.size()];
  }

  public int posts() {
    return counts.length;
  }

  public void set(int post, long count) {
    counts[post] = count;
  }

  /** Notes that one of the viewer's own writes has changed a {@link PostState}. */
  void changed(byte[] before, byte[] after) {
    add(PostState.shown(before), -1);
    add(PostState.shown(after), 1);
  }

  private void add(@Nullable Event shown, int change) {
    if (shown != null && shown.type() == EventType.COMMENT) {
      int post = values.indexOfPost(shown.subject(), shown.post());
      if (post >= 0 && post < counts.length) {
        counts[post] += change;
      }
    }
  }

  void write(JsonOut json, int post) {
    json.name(COMMENTS).number(counts[post]);
  }
}
