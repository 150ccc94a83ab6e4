package feedshift.core.event;

import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import java.util.Arrays;

/**
 * Erases an event's text and URL in place. The event keeps its length, its CRC-32C and its content
 * hash. A CRC is linear, so every checksum over the event stays right too: its Raft record's, its
 * log's fingerprint and its stream's. Replicas may therefore erase at different times.
 *
 * <p>The highest bit of the rating's byte marks the event. The content hash follows that byte, then
 * zeros, and then four bytes that restore the CRC. See docs/formats/log-entries.md.
 */
public final class ErasedText {
  static final int MARK = 0x80;

  private static final int KEPT_BYTES = Long.BYTES + Integer.BYTES;

  /** What an event needs from its rating on, to be erased in place. */
  static final int ROOM_BYTES = 1 + KEPT_BYTES;

  /** That of CRC-32C, with its bits reversed. */
  private static final int POLYNOMIAL = 0x82f63b78;

  private ErasedText() {}

  /**
   * Writes an event for the log. A text under 9 bytes is followed by zeros, so that what an erasure
   * keeps will fit. They are no part of the content, but releases before 0.10.0 would hash them.
   */
  public static void writeWithRoom(Event event, ByteWriter out) {
    event.writeHead(out);
    int end = out.size() + ROOM_BYTES;
    event.writeTail(out);
    while (out.size() < end && (event.text() != null || event.url() != null)) {
      out.putByte(0);
    }
  }

  /** Whether the event has a text to erase, and room for what is kept. */
  public static boolean fitsIn(EventView event) {
    return event.hasText() && event.offset() + event.length() - event.ratingAt() >= ROOM_BYTES;
  }

  /** Changes the bytes under the view, which must be of an event that it {@link #fitsIn}. */
  public static void erase(EventView event) {
    if (!fitsIn(event)) {
      throw new IllegalArgumentException("the event has no text that can be erased in place");
    }
    byte[] bytes = event.array();
    long hash = event.contentHash();
    int crc = Bytes.checksum(bytes, event.offset(), event.length());
    int hashAt = event.ratingAt() + 1;
    int patchAt = event.offset() + event.length() - Integer.BYTES;

    bytes[event.ratingAt()] |= (byte) MARK;
    Arrays.fill(bytes, hashAt, patchAt, (byte) 0);
    Bytes.setLong(bytes, hashAt, hash);
    int reached = ~Bytes.checksum(bytes, event.offset(), patchAt - event.offset());
    Bytes.setInt(bytes, patchAt, reached ^ beforeFourZeros(~crc));
  }

  /** Writes the shortest erased form of an event whose original had this content hash. */
  public static void write(Event event, long contentHash, ByteWriter out) {
    event.writeHead(out);
    out.putByte(event.rating() | MARK).putLong(contentHash);
  }

  /** Runs the CRC's register backward, to the value that four zero bytes turn into this one. */
  private static int beforeFourZeros(int register) {
    int earlier = register;
    for (int bit = 0; bit < Integer.SIZE; bit++) {
      earlier = earlier < 0 ? (earlier ^ POLYNOMIAL) << 1 | 1 : earlier << 1;
    }
    return earlier;
  }
}
