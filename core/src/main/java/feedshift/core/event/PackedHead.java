package feedshift.core.event;

import feedshift.runtime.DamagedData;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * An event's ids, time, type and rating in fewer bytes, which makes room for what an {@link
 * ErasedText} keeps of a short text. The type's byte stays where it is, and marks this form. The
 * other bytes are one string of bits. See docs/formats/log-entries.md.
 */
final class PackedHead {
  private static final int TYPE_AT = 2 * Long.BYTES;
  private static final int MARK = 0x80;
  private static final int RATING_BITS = 3;
  private static final int ID_BITS = 63;
  private static final int TIME_BITS = 48;

  /** An id of up to so many hexadecimal digits follows their count. */
  private static final int MOST_DIGITS = 14;

  /**
   * The types by their four-bit codes. Only a type with a text can use one, so event types are not
   * limited to sixteen. A comment has none: it names four ids, so a short one is padded instead.
   */
  private static final Map<Integer, EventType> TYPES =
      Map.of(0, EventType.REVIEW, 1, EventType.PHOTO, 2, EventType.CHECKIN, 5, EventType.EDIT);

  private static final Map<EventType, Integer> CODES =
      TYPES.entrySet().stream().collect(Collectors.toMap(Map.Entry::getValue, Map.Entry::getKey));

  private final byte[] bytes;
  private final int offset;
  private final int endBit;
  private int nextBit;

  private PackedHead(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.offset = offset;
    endBit = bitsIn(length);
  }

  static boolean isIn(byte[] bytes, int offset, int length) {
    return length > TYPE_AT && (bytes[offset + TYPE_AT] & MARK) != 0;
  }

  /** Whether the head of a post or an edit fits in so many bytes. */
  static boolean fits(EventView event, int length) {
    long target = event.type().isPost() ? event.subject() : event.post();
    return CODES.containsKey(event.type())
        && (event.type().isPost() || event.subject() == event.actor())
        && widthOf(event.time()) <= TIME_BITS
        && bitsOfId(event.actor()) + bitsOfId(event.id()) + bitsOfId(target) + widthOf(event.time())
            <= bitsIn(length);
  }

  /** Writes a head that {@link #fits}. An edit's subject is its actor, and is left out. */
  static void write(Event event, byte[] bytes, int offset, int length) {
    Arrays.fill(bytes, offset, offset + length, (byte) 0);
    bytes[offset + TYPE_AT] =
        (byte)
            (MARK
                | Objects.requireNonNull(CODES.get(event.type())) << RATING_BITS
                | event.rating());
    PackedHead head = new PackedHead(bytes, offset, length);
    head.putId(event.actor());
    head.putId(event.id());
    head.putId(event.type().isPost() ? event.subject() : event.post());
    head.put(event.time(), widthOf(event.time()));
  }

  static Event read(byte[] bytes, int offset, int length) {
    int typeAndRating = bytes[offset + TYPE_AT] & (MARK - 1);
    EventType type = TYPES.get(typeAndRating >> RATING_BITS);
    if (length <= TYPE_AT || type == null) {
      throw new DamagedData("an event has no valid type");
    }
    PackedHead head = new PackedHead(bytes, offset, length);
    long actor = head.getId();
    long id = head.getId();
    long target = head.getId();
    long time = head.get(Math.min(TIME_BITS, head.endBit - head.nextBit));
    int rating = typeAndRating & ((1 << RATING_BITS) - 1);
    return new Event(
        actor,
        id,
        time,
        type,
        type.isPost() ? target : actor,
        type.isPost() ? 0 : target,
        rating,
        null,
        null);
  }

  private static int bitsIn(int length) {
    return (length - 1) * Byte.SIZE;
  }

  private static int widthOf(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  private static int digitsOf(long id) {
    return Math.ceilDiv(widthOf(id), 4);
  }

  private static int bitsOfId(long id) {
    return 1 + (digitsOf(id) > MOST_DIGITS ? ID_BITS : 4 + 4 * digitsOf(id));
  }

  private void putId(long id) {
    int digits = digitsOf(id);
    if (digits > MOST_DIGITS) {
      put(1, 1);
      put(id, ID_BITS);
    } else {
      put(0, 1);
      put(digits, 4);
      put(id, 4 * digits);
    }
  }

  private long getId() {
    return get(get(1) == 1 ? ID_BITS : 4 * (int) get(4));
  }

  private void put(long value, int width) {
    for (int bit = 0; bit < width; bit++, nextBit++) {
      bytes[nextByte()] |= (byte) ((value >>> bit & 1) << (nextBit % Byte.SIZE));
    }
  }

  private long get(int width) {
    if (nextBit + width > endBit) {
      throw new DamagedData("an erased event ends early");
    }
    long value = 0;
    for (int bit = 0; bit < width; bit++, nextBit++) {
      value |= (bytes[nextByte()] >> (nextBit % Byte.SIZE) & 1L) << bit;
    }
    return value;
  }

  private int nextByte() {
    int index = nextBit / Byte.SIZE;
    return offset + (index < TYPE_AT ? index : index + 1);
  }
}
