package feedshift.core.event;

import feedshift.runtime.Bytes;

/**
 * Reads a like, an unlike, a follow or an unfollow where it lies. Those are most of any log, and a
 * scan that only copies them spends more on an {@link EventView} than on the copy. They have no
 * text, so no erasure ever changes one. Each method takes an {@link Event}'s bytes.
 */
public final class ShortEvent {
  private static final int TYPE_AT = 2 * Long.BYTES;
  private static final int SUBJECT_AT = TYPE_AT + 1;
  private static final int TIME_AT = SUBJECT_AT + Long.BYTES;

  /** In a variable-length number, these bits say that another byte follows. */
  private static final long CONTINUATIONS = 0x8080808080808080L;

  private ShortEvent() {}

  /** Whether it is a like or an unlike, and ends with its post. */
  public static boolean isLikeOrUnlike(byte[] bytes, int offset, int length) {
    if (length <= TIME_AT + Long.BYTES
        || !(is(EventType.LIKE, bytes, offset) || is(EventType.UNLIKE, bytes, offset))) {
      return false;
    }
    long ends = ~Bytes.getLong(bytes, offset + TIME_AT) & CONTINUATIONS;
    int timeBytes = Long.numberOfTrailingZeros(ends) / Byte.SIZE + 1;
    return ends != 0 && length == TIME_AT + timeBytes + Long.BYTES;
  }

  public static boolean isFollowOrUnfollow(byte[] bytes, int offset, int length) {
    return length > TIME_AT
        && (is(EventType.FOLLOW, bytes, offset) || is(EventType.UNFOLLOW, bytes, offset));
  }

  /** Takes an event that has passed one of the two tests above, as the methods below do. */
  public static boolean is(EventType type, byte[] bytes, int offset) {
    return bytes[offset + TYPE_AT] == type.ordinal();
  }

  public static long actor(byte[] bytes, int offset) {
    return Bytes.getLong(bytes, offset);
  }

  public static long subject(byte[] bytes, int offset) {
    return Bytes.getLong(bytes, offset + SUBJECT_AT);
  }

  /** That of a like or an unlike. */
  public static long post(byte[] bytes, int offset, int length) {
    return Bytes.getLong(bytes, offset + length - Long.BYTES);
  }
}
