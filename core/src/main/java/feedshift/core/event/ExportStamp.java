package feedshift.core.event;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.NewerFormat;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * What the first and the last line of an export say about it. A stamp is spelled in spaces and
 * tabs, which JSON ignores, so every line of an export is an event to any other reader. See
 * docs/formats/export.md.
 *
 * @param version exports of version 1 have no checksum
 * @param start present on the first line
 * @param end present on the last line
 */
public record ExportStamp(int version, @Nullable Start start, @Nullable End end) {
  /** The {@link Start#since} of an export that begins with the first event. */
  public static final int FROM_THE_START = 0;

  private static final int VERSION = 2;
  private static final int HAS_START = 1;
  private static final int HAS_END = 2;

  public ExportStamp(@Nullable Start start, @Nullable End end) {
    this(VERSION, start, end);
  }

  /**
   * The start of an export.
   *
   * @param since the {@link #fingerprint} of the position that it goes on from
   * @param position where it ends
   * @param millis when it began, by the gateway's clock
   */
  public record Start(int since, String position, long millis) {}

  /**
   * The end of an export.
   *
   * @param position the {@link #fingerprint} of its position
   * @param checksum the sum of its lines' {@link #hash}es, which is the same in any order
   */
  public record End(int position, long events, long checksum) {}

  public boolean hasChecksum() {
    return version >= 2;
  }

  /** The hash of a line, from its first brace up to the blanks before its last. */
  public static long hash(byte[] line, int offset, int length) {
    // A CRC is linear, so changes to two lines could cancel out in a sum of plain ones.
    return Bytes.mix(Bytes.checksum(line, offset, length), length);
  }

  /** Stands before the last brace of each line that has no stamp there. */
  public static void writeMark(ByteWriter line) {
    line.putByte('\t').putByte(' ');
  }

  /** Whether an export's checksum covers this event. An input may mix such events with others. */
  public static boolean isCovered(byte[] event) {
    int brace = event.length - 1;
    if (brace - startOfBlanks(event, brace) == 2) {
      return event[brace - 3] > ' ' && event[brace - 2] == '\t' && event[brace - 1] == ' ';
    }
    ExportStamp stamp = endingAt(event, brace);
    return stamp != null && stamp.hasChecksum();
  }

  /** Where the spaces and tabs begin that end just before index {@code to}. */
  public static int startOfBlanks(byte[] line, int to) {
    int from = to;
    while (from > 0 && (line[from - 1] == ' ' || line[from - 1] == '\t')) {
      from--;
    }
    return from;
  }

  /** A short name for a position. It is never {@link #FROM_THE_START}. */
  public static int fingerprint(String position) {
    byte[] text = position.getBytes(StandardCharsets.UTF_8);
    return Bytes.checksum(text, 0, text.length) | 1;
  }

  /** Appends the stamp, with a space for each 0 bit and a tab for each 1, and then one space. */
  public void writeTo(ByteWriter line) {
    ByteWriter out = new ByteWriter().putByte(version);
    out.putByte((start == null ? 0 : HAS_START) | (end == null ? 0 : HAS_END));
    if (start != null) {
      out.putInt(start.since).putSized(Base64.getUrlDecoder().decode(start.position));
      out.putSignedVarLong(start.millis);
    }
    if (end != null) {
      out.putInt(end.position).putVarLong(end.events).putLong(end.checksum);
    }
    for (byte each : out.putInt(Bytes.checksum(out.array(), 0, out.size())).toArray()) {
      for (int bit = Byte.SIZE - 1; bit >= 0; bit--) {
        line.putByte((each >> bit & 1) == 0 ? ' ' : '\t');
      }
    }
    line.putByte(' ');
  }

  /** The stamp that ends just before index {@code to}, or null if the blanks there are not one. */
  public static @Nullable ExportStamp endingAt(byte[] line, int to) {
    int from = startOfBlanks(line, to);
    int size = (to - from) / Byte.SIZE - Integer.BYTES;
    if (size < 2 || (to - from) % Byte.SIZE != 1) {
      return null;
    }
    byte[] bytes = new byte[size + Integer.BYTES];
    for (int bit = 0; bit < bytes.length * Byte.SIZE; bit++) {
      int at = bit / Byte.SIZE;
      bytes[at] = (byte) (bytes[at] << 1 | (line[from + bit] == '\t' ? 1 : 0));
    }
    return Bytes.getInt(bytes, size) == Bytes.checksum(bytes, 0, size)
        ? read(new ByteReader(bytes, 0, size))
        : null;
  }

  private static ExportStamp read(ByteReader in) {
    int version = in.getByte();
    NewerFormat.check("the export", version, VERSION);
    int parts = in.getByte();
    Base64.Encoder base64 = Base64.getUrlEncoder().withoutPadding();
    return new ExportStamp(
        version,
        (parts & HAS_START) == 0
            ? null
            : new Start(in.getInt(), base64.encodeToString(in.getSized()), in.getSignedVarLong()),
        (parts & HAS_END) == 0
            ? null
            : new End(in.getInt(), in.getVarLong(), version < 2 ? 0 : in.getLong()));
  }
}
