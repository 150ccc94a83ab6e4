package feedshift.views.changes;

import feedshift.core.event.Counters;
import feedshift.runtime.ByteReader;
import java.util.Arrays;

/** One shard's part of a {@link ChangeSet}: its sections in order, each after its length. */
public record Slice(byte[] bytes, int offset, int length) {
  /** The parts of a slice. */
  public enum Section {
    /** {@link FollowChange}s of the shard's users. */
    FOLLOWS,
    /** {@link RestaurantChange}s. */
    RESTAURANT_POSTS,
    /** The sized post, comment, edit and delete events of the shard's users. */
    POST_STATES,
    USER_COUNTERS,
    RESTAURANT_COUNTERS,
    POST_COUNTERS,
    /** {@link CommentChange}s. A slice without any ends before it, as those of 0.9.0 do. */
    COMMENTS;

    /** The section with the subject's {@link CounterChanges}. */
    public static Section counting(Counters.Subject subject) {
      return switch (subject) {
        case USER -> USER_COUNTERS;
        case RESTAURANT -> RESTAURANT_COUNTERS;
        case POST -> POST_COUNTERS;
      };
    }
  }

  public Slice(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public byte[] toArray() {
    return Arrays.copyOfRange(bytes, offset, offset + length);
  }

  public ByteReader read(Section section) {
    ByteReader in = new ByteReader(bytes, offset, length);
    for (int earlier = 0; earlier < section.ordinal() && in.hasRemaining(); earlier++) {
      in.skip(in.getInt());
    }
    if (!in.hasRemaining()) {
      return in;
    }
    int size = in.getInt();
    return in.wrap(bytes, in.skip(size), size);
  }
}
