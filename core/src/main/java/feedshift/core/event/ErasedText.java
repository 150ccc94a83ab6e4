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
 * zeros, and then four bytes that restore the CRC. A text under 9 bytes leaves too little room for
 * that, so its event gets a {@link PackedHead}. See docs/formats/log-entries.md.
 */
public final class ErasedText {
  static final int MARK = 0x80;

  private static final int KEPT_BYTES = Long.BYTES + Integer.BYTES;

  /** What an event needs from its rating on, to be erased with its head as it is. */
  static final int ROOM_BYTES = 1 + KEPT_BYTES;

  /** That of CRC-32C, with its bits reversed. */
  private static final int POLYNOMIAL = 0x82f63b78;

  private ErasedText() {}

  /** Whether the event has a text to erase, and room for what is kept. */
  public static boolean fitsIn(EventView event) {
    return event.hasText()
        && (!isShort(event) || PackedHead.fits(event, event.length() - KEPT_BYTES));
  }

  private static boolean isShort(EventView event) {
    return event.tailBytes() < ROOM_BYTES && event.hasText();
  }

  /** Whether its text is so short, and its ids are so long, that it cannot be erased as it is. */
  public static boolean lacksRoom(EventView event) {
    return isShort(event) && !fitsIn(event);
  }

  /**
   * Writes a sized event, followed by zeros if it {@link #lacksRoom}. They are no part of its
   * content, but releases up to 0.9.0 would hash them.
   */
  public static void writeWithRoom(EventView event, ByteWriter out) {
    int length = event.length() + (lacksRoom(event) ? ROOM_BYTES - event.tailBytes() : 0);
    byte[] bytes = new byte[length];
    System.arraycopy(event.array(), event.offset(), bytes, 0, event.length());
    out.putSized(bytes);
  }

  /** Changes the bytes under the view, which must be of an event that it {@link #fitsIn}. */
  public static void erase(EventView event) {
    if (!fitsIn(event)) {
      throw new IllegalArgumentException("the event has no text that can be erased in place");
    }
    byte[] bytes = event.array();
    long hash = event.contentHash();
    int crc = Bytes.checksum(bytes, event.offset(), event.length());
    int patchAt = event.offset() + event.length() - Integer.BYTES;

    if (isShort(event)) {
      PackedHead.write(event.toEvent(), bytes, event.offset(), event.length() - KEPT_BYTES);
      Bytes.setLong(bytes, patchAt - Long.BYTES, hash);
    } else {
      int hashAt = event.ratingAt() + 1;
      bytes[event.ratingAt()] |= (byte) MARK;
      Arrays.fill(bytes, hashAt, patchAt, (byte) 0);
      Bytes.setLong(bytes, hashAt, hash);
    }
    int reached = ~Bytes.checksum(bytes, event.offset(), patchAt - event.offset());
    Bytes.setInt(bytes, patchAt, reached ^ beforeFourZeros(~crc));
    event.wrap(bytes, event.offset(), event.length());
  }

  /** The shortest erased form of an event that has a {@link PackedHead}. */
  static byte[] unpacked(byte[] bytes, int offset, int length) {
    Event head = PackedHead.read(bytes, offset, length - KEPT_BYTES);
    ByteWriter out = new ByteWriter();
    write(head, Bytes.getLong(bytes, offset + length - KEPT_BYTES), out);
    return out.toArray();
  }

  /** A view of an event's shortest erased form, which every release since 0.8.0 reads. */
  public static EventView shortest(EventView event) {
    ByteWriter out = new ByteWriter();
    write(event.toEvent(), event.contentHash(), out);
    return new EventView().wrap(out.array(), 0, out.size());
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
