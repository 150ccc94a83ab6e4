package feedshift.views.changes;

import feedshift.core.event.Counters;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import java.util.Arrays;

/** One shard's part of a {@link ChangeSet}: its sections in order, each after its length. */
public record Slice(byte[] bytes, int offset, int length) {
  /** The parts of a slice. */
  public enum Section {
    /** {@link FollowChange}s of the shard's users. */
    FOLLOWS,
    /** {@link RestaurantChange}s. */
    RESTAURANT_POSTS,
    /** The sized post, edit and delete events of the shard's users. */
    POST_STATES,
    USER_COUNTERS,
    RESTAURANT_COUNTERS,
    POST_COUNTERS;

    /** The section with the subject's {@link CounterChanges}. */
    public static Section counting(Counters.Subject subject) {
      return switch (subject) {
        case USER -> USER_COUNTERS;
        case RESTAURANT -> RESTAURANT_COUNTERS;
        case POST -> POST_COUNTERS;
      };
    }
  }

  private static final int SECTIONS = Section.values().length;

  public Slice(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public byte[] toArray() {
    return Arrays.copyOfRange(bytes, offset, offset + length);
  }

  public ByteReader read(Section section) {
    ByteReader in = new ByteReader(bytes, offset, length);
    if (length == 0) {
      return in;
    }
    for (int earlier = 0; earlier < section.ordinal(); earlier++) {
      in.skip(in.getInt());
    }
    int size = in.getInt();
    return in.wrap(bytes, in.skip(size), size);
  }

  /** What follows the sections, which is nothing unless the range has mutes or blocks. */
  ByteReader readRestrictions() {
    ByteReader in = new ByteReader(bytes, offset, length);
    for (int section = 0; section < SECTIONS && length > 0; section++) {
      in.skip(in.getInt());
    }
    return in;
  }

  /** A writer that stands after a slice's sections, which an empty slice leaves out. */
  static ByteWriter withAllSections(byte[] slice) {
    byte[] sections = slice.length == 0 ? new byte[Integer.BYTES * SECTIONS] : slice;
    return new ByteWriter().put(sections, 0, sections.length);
  }
}
