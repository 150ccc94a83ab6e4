package feedshift.views.posts;

import static feedshift.views.posts.PostPacking.HAS_BODY;
import static feedshift.views.posts.PostPacking.HAS_POST;
import static feedshift.views.posts.PostPacking.HAS_REST;
import static feedshift.views.posts.PostPacking.HAS_TEXT;
import static feedshift.views.posts.PostPacking.HAS_URL;

import feedshift.core.event.EventType;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.views.bits.BitWriter;
import java.util.Arrays;
import java.util.List;

/**
 * A sized event in a post's cell, taken apart so that it can be put together to the very same
 * bytes. Unlike an {@link feedshift.core.event.EventView} it takes any bytes, and refuses those
 * that it could not give back. What follows the fields that it knows, as in an erased or a trimmed
 * post, is the event's <em>rest</em>.
 */
final class EventFields {
  /**
   * The types by their codes in a packed block. Likes and follows are never in a post's cell, so
   * later types have their places.
   */
  private static final List<EventType> TYPES =
      List.of(
          EventType.REVIEW,
          EventType.PHOTO,
          EventType.CHECKIN,
          EventType.COMMENT,
          EventType.HIDE,
          EventType.EDIT,
          EventType.DELETE,
          EventType.UNHIDE);

  /** For each value of an event's type byte, its code, or -1. */
  private static final int[] CODES = new int[1 << Byte.SIZE];

  static {
    Arrays.fill(CODES, -1);
    TYPES.forEach(type -> CODES[type.ordinal()] = TYPES.indexOf(type));
  }

  /** The actor, the id, the type and the subject. */
  private static final int FIXED_BYTES = 3 * Long.BYTES + 1;

  /** Times of this length, and their differences, stay far from the sign bit. */
  private static final int MOST_VARINT_BYTES = 8;

  int flags;
  int typeCode;
  int rating;
  long id;
  long subject;
  long time;
  long post;
  int textAt;
  int textLength;
  int urlAt;
  int urlLength;
  int restAt;
  int restLength;

  private byte[] bytes = {};
  private int at;
  private int end;

  boolean has(int flag) {
    return (flags & flag) != 0;
  }

  /** Passes the reader's next event. False, with nothing passed, if it is not of the usual form. */
  boolean read(ByteReader cell, long actor) {
    bytes = cell.array();
    at = cell.position();
    end = at + cell.remaining();
    long size = varint();
    if (size <= FIXED_BYTES || size > end - at || Bytes.getLong(bytes, at) != actor) {
      return false;
    }
    end = at + (int) size;
    id = Bytes.getLong(bytes, at + Long.BYTES);
    typeCode = CODES[bytes[at + 2 * Long.BYTES] & 0xff];
    subject = Bytes.getLong(bytes, at + 2 * Long.BYTES + 1);
    at += FIXED_BYTES;
    time = varint();
    if ((id | subject | time | typeCode) < 0) {
      return false;
    }
    flags = 0;
    if (TYPES.get(typeCode).namesPost() && end - at >= Long.BYTES) {
      flags = HAS_POST;
      post = Bytes.getLong(bytes, at);
      at += Long.BYTES;
    }
    restAt = at;
    restAt = readBody() ? at : restAt;
    restLength = end - restAt;
    flags |= restLength > 0 ? HAS_REST : 0;
    cell.skip(end - cell.position());
    return true;
  }

  private boolean readBody() {
    if (at == end || (bytes[at] & 0xff) >>> PostPacking.RATING_BITS != 0) {
      return false;
    }
    rating = bytes[at++];
    int text = optional();
    textLength = Math.max(0, text - 1);
    textAt = at - textLength;
    int url = optional();
    urlLength = Math.max(0, url - 1);
    urlAt = at - urlLength;
    if (text < 0 || url < 0) {
      return false;
    }
    flags |= HAS_BODY | (text > 0 ? HAS_TEXT : 0) | (url > 0 ? HAS_URL : 0);
    return true;
  }

  /** Passes a field, and gives its length plus one, or 0 if it is missing, or -1 for a flaw. */
  private int optional() {
    int isThere = at == end ? -1 : bytes[at++];
    if (isThere != 1) {
      return isThere == 0 ? 0 : -1;
    }
    long length = varint();
    if (length < 0 || length > end - at) {
      return -1;
    }
    at += (int) length;
    return (int) length + 1;
  }

  /** Gives -1 unless the number is written in its shortest form. */
  private long varint() {
    long value = 0;
    for (int length = 0; length < MOST_VARINT_BYTES && at < end; length++) {
      byte next = bytes[at++];
      value |= (next & 0x7fL) << (7 * length);
      if (next >= 0) {
        return next == 0 && length > 0 ? -1 : value;
      }
    }
    return -1;
  }

  /** Writes the event's size, and its fields up to its body. */
  void writeHead(long actor, ByteWriter out) {
    int size = FIXED_BYTES + varintBytes(time) + (has(HAS_POST) ? Long.BYTES : 0);
    size += has(HAS_BODY) ? 3 : 0;
    size += has(HAS_TEXT) ? varintBytes(textLength) + textLength : 0;
    size += has(HAS_URL) ? varintBytes(urlLength) + urlLength : 0;
    size += has(HAS_REST) ? restLength : 0;
    out.putVarLong(size)
        .putLong(actor)
        .putLong(id)
        .putByte(TYPES.get(typeCode).ordinal())
        .putLong(subject)
        .putVarLong(time);
    if (has(HAS_POST)) {
      out.putLong(post);
    }
  }

  private static int varintBytes(long value) {
    return (BitWriter.width(value | 1) + 6) / 7;
  }
}
