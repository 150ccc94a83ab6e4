package feedshift.harness;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Writes events as lines of JSON into one reused buffer, with no allocation for each event. */
final class EventWriter {
  static final String PHOTO_URL = "https://photos.platewise.example/p/";

  private static final int LONGEST_LINE = Words.LONGEST_TEXT + 512;
  private static final byte[] ID = ascii("{\"id\":");
  private static final byte[] ACTOR = ascii(",\"actor\":");
  private static final byte[] TIME = ascii(",\"time\":");
  private static final byte[] RESTAURANT = ascii(",\"restaurant\":");
  private static final byte[] RATING = ascii(",\"rating\":");
  private static final byte[] URL = ascii(",\"url\":\"" + PHOTO_URL);
  private static final byte[] TEXT = ascii(",\"text\":\"");
  private static final byte[] USER = ascii(",\"user\":");
  private static final byte[] POST_AUTHOR = ascii(",\"post\":{\"author\":");
  private static final byte[] POST_ID = ascii(",\"id\":");
  private static final byte[][] TYPES =
      Counter.ALL.stream()
          .map(c -> ascii(",\"type\":\"" + c.eventType() + "\""))
          .toArray(byte[][]::new);

  private final Workload workload;
  private final byte[] digits = new byte[20];
  private byte[] bytes = new byte[4 * LONGEST_LINE];
  private int size;
  private int events;

  EventWriter(Workload workload) {
    this.workload = workload;
  }

  int events() {
    return events;
  }

  /** Hands over the lines written so far, and starts afresh. */
  byte[] take() {
    byte[] lines = Arrays.copyOf(bytes, size);
    size = 0;
    events = 0;
    return lines;
  }

  /** Writes an event of the main stream. */
  void write(int dc, long position) {
    write(workload.kindAt(position), workload.numberAt(dc, position));
  }

  void writeSide(int side, int dc, long position) {
    Mix mix = workload.sideStreams().get(side).mix();
    Kind kind = mix.kindAt(position);
    write(kind, workload.sideNumber(side, kind, 2 * mix.rankAt(position) + dc));
  }

  private void write(Kind kind, long number) {
    if (size + LONGEST_LINE > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * bytes.length);
    }
    Counter type = workload.counter(kind, number);
    int subject = workload.subject(kind, number);
    put(ID, workload.eventId(kind, number));
    put(ACTOR, workload.userId(workload.actor(kind, number)));
    put(TIME, workload.time(kind, number));
    put(TYPES[type.ordinal()]);
    switch (kind) {
      case POST -> putPost(type, number, subject);
      case FOLLOW, UNFOLLOW -> put(USER, workload.userId(subject));
      default -> {
        put(POST_AUTHOR, workload.userId(workload.actor(Kind.POST, subject)));
        put(POST_ID, workload.eventId(Kind.POST, subject));
        bytes[size++] = '}';
      }
    }
    if (kind == Kind.POST || kind == Kind.EDIT) {
      put(TEXT);
      int length = workload.textLength(kind, number);
      Words.copy(workload.textRoll(kind, number), length, bytes, size);
      size += length;
      bytes[size++] = '"';
    }
    bytes[size++] = '}';
    bytes[size++] = '\n';
    events++;
  }

  private void putPost(Counter type, long post, int restaurant) {
    put(RESTAURANT, workload.restaurantId(restaurant));
    if (type == Counter.REVIEWS) {
      put(RATING, workload.rating(post));
    } else if (type == Counter.PHOTOS) {
      put(URL, workload.eventId(Kind.POST, post));
      bytes[size++] = '"';
    }
  }

  private void put(byte[] text) {
    System.arraycopy(text, 0, bytes, size, text.length);
    size += text.length;
  }

  private void put(byte[] label, long value) {
    put(label);
    int at = digits.length;
    do {
      digits[--at] = (byte) ('0' + value % 10);
      value /= 10;
    } while (value > 0);
    System.arraycopy(digits, at, bytes, size, digits.length - at);
    size += digits.length - at;
  }

  private static byte[] ascii(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }
}
