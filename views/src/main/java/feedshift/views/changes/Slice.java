package feedshift.views.changes;

import feedshift.core.event.Counters;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import java.util.Arrays;
import java.util.function.LongConsumer;

/**
 * One shard's part of a {@link ChangeSet}: its sections in order, each after its length. A preface
 * may come before them, after its length with all bits inverted.
 */
public record Slice(byte[] bytes, int offset, int length) {
  /** The parts of a slice. */
  public enum Section {
    /** {@link FollowChange}s of the shard's users. */
    FOLLOWS,
    /** {@link RestaurantChange}s. */
    RESTAURANT_POSTS,
    /** The sized posts and comments of the shard's users, and the events that change those. */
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

  /** How many hides the range has, in any shard. Only a shard with feeds is told. */
  public long hides() {
    ByteReader in = readPreface();
    return in.hasRemaining() ? in.getVarLong() : 0;
  }

  /** Visits the users whose accounts the range closes, in any shard. */
  public void forEachClosed(LongConsumer visitor) {
    passClosed(visitor);
  }

  /** The preface's {@link CommentChange}s. */
  ByteReader readComments() {
    return passClosed(_ -> {});
  }

  private ByteReader passClosed(LongConsumer visitor) {
    ByteReader in = readPreface();
    if (in.hasRemaining()) {
      in.getVarLong(); // the number of hides
      for (int left = in.getSize(); left > 0; left--) {
        visitor.accept(in.getLong());
      }
    }
    return in;
  }

  /** What {@link PrefaceWriter} has written, which is usually nothing. */
  private ByteReader readPreface() {
    int end = prefaceEnd();
    return end == 0
        ? new ByteReader()
        : new ByteReader(bytes, offset + Integer.BYTES, end - Integer.BYTES);
  }

  private int prefaceEnd() {
    int first = length == 0 ? 0 : Bytes.getInt(bytes, offset);
    return first < 0 ? Integer.BYTES + ~first : 0;
  }

  private ByteReader afterPreface() {
    ByteReader in = new ByteReader(bytes, offset, length);
    in.skip(prefaceEnd());
    return in;
  }

  static byte[] withPreface(ByteWriter preface, byte[] slice) {
    ByteWriter out = new ByteWriter(Integer.BYTES + preface.size() + slice.length);
    out.putInt(~preface.size()).put(preface.array(), 0, preface.size());
    return out.put(slice, 0, slice.length).toArray();
  }

  public ByteReader read(Section section) {
    ByteReader in = afterPreface();
    if (!in.hasRemaining()) {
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
    ByteReader in = afterPreface();
    for (int section = 0; section < SECTIONS && in.hasRemaining(); section++) {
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
