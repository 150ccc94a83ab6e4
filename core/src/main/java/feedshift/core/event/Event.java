package feedshift.core.event;

import com.dynatrace.hash4j.hashing.Hashing;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * An event as parsed. Equal content has equal bytes, so the bytes' hash compares content.
 *
 * @param subject the restaurant of a post, the author of a named post, the followed user, or 0 for
 *     a close
 * @param post the id of the named post, or 0
 * @param rating 1 to 5 for a review, or 0
 * @param text UTF-8
 * @param url UTF-8, for a photo
 * @param by who ordered a takedown or its end, or {@link #NOBODY}
 */
public record Event(
    long actor,
    long id,
    long time,
    EventType type,
    long subject,
    long post,
    int rating,
    byte @Nullable [] text,
    byte @Nullable [] url,
    long by) {
  public static final long NOBODY = -1;

  public static final int MAX_TEXT_BYTES = 32 * 1024;
  public static final int MAX_URL_BYTES = 4 * 1024;

  /** In an event's bytes, the time follows the actor, the id, the type and the subject. */
  static final int TIME_AT = 3 * Long.BYTES + 1;

  /** The most contents of one identity. The post directory's work grows with their square. */
  public static final int MOST_CONTENTS = 16;

  public Event(
      long actor,
      long id,
      long time,
      EventType type,
      long subject,
      long post,
      int rating,
      byte @Nullable [] text,
      byte @Nullable [] url) {
    this(actor, id, time, type, subject, post, rating, text, url, NOBODY);
  }

  /** The id of the post or comment that it is, or else of the one that it names. */
  public long postId() {
    return type.isPostOrComment() ? id : post;
  }

  /** The hash that tells its content from others of its identity. */
  public long contentHash() {
    ByteWriter bytes = new ByteWriter(64);
    write(bytes);
    return contentHash(bytes.array(), 0, bytes.size());
  }

  Event withText(byte @Nullable [] other) {
    return new Event(actor, id, time, type, subject, post, rating, other, url);
  }

  /** Writes the event with its length in front: the form it has in batches and in the log. */
  public void writeSized(ByteWriter out) {
    ByteWriter body =
        new ByteWriter(64 + (text == null ? 0 : text.length) + (url == null ? 0 : url.length));
    write(body);
    out.putSized(body.array(), 0, body.size());
  }

  /** Writes the fields that come before the rating. */
  void writeHead(ByteWriter out) {
    out.putLong(actor).putLong(id).putByte(type.ordinal()).putLong(subject).putVarLong(time);
    if (type.namesPost()) {
      out.putLong(post);
    }
  }

  public void write(ByteWriter out) {
    writeHead(out);
    if (type.hasBody()) {
      out.putByte(rating);
      writeOptional(text, out);
      writeOptional(url, out);
    } else if (by != NOBODY) {
      out.putLong(by);
    }
  }

  public static Event readSized(ByteReader in) {
    int length = in.getSize();
    return read(new ByteReader(in.array(), in.skip(length), length));
  }

  public static Event read(ByteReader in) {
    return new EventView().wrap(in.array(), in.position(), in.remaining()).toEvent();
  }

  /** The hash of an event's bytes. It is stored, so it never changes. */
  public static long contentHash(byte[] bytes, int offset, int length) {
    return Hashing.xxh3_64().hashBytesToLong(bytes, offset, length);
  }

  private static void writeOptional(byte @Nullable [] value, ByteWriter out) {
    out.putByte(value == null ? 0 : 1);
    if (value != null) {
      out.putSized(value);
    }
  }
}
