package feedshift.consensus.segment;

import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import java.util.Arrays;

/** The layout of a record, and a buffered view of the records in one segment. */
public final class RecordCursor {
  static final int HEADER_BYTES = 32;
  private static final int LENGTH = 4;
  private static final int INDEX = 8;
  private static final int TERM = 16;
  private static final int COMMITTED = 20;
  private static final int BODY_CHECKSUM = 28;
  private static final int FIRST_READ_BYTES = SparseIndex.SPACING_BYTES + 4096;
  private static final int LARGEST_READ_BYTES = 384 << 10;
  private static final int LARGE_RECORD_BYTES = LARGEST_READ_BYTES / 8;

  private final Records segment;
  private byte[] buffer = new byte[0];
  private long bufferStart;
  private int buffered;
  private int readBytes = FIRST_READ_BYTES;
  private long offset;

  public RecordCursor(Records segment, long offset) {
    this.segment = segment;
    this.offset = offset;
  }

  public static void encode(Entry entry, ByteWriter out) {
    int start = out.size();
    byte[] body = entry.bytes();
    out.putInt(0)
        .putInt(entry.internal() ? ~entry.termBefore() : body.length)
        .putLong(entry.index())
        .putInt(entry.term())
        .putLong(entry.committed())
        .putInt(Bytes.checksum(body, 0, body.length))
        .put(body, 0, body.length);
    Bytes.setInt(out.array(), start, headerChecksum(out.array(), start));
  }

  /** Whether either the checksum of an entry's header, or all the rest of it, lies at an offset. */
  static boolean hasPartOfHeader(Records segment, long offset, Entry entry) {
    byte[] found = new byte[HEADER_BYTES];
    ByteWriter due = new ByteWriter(entry.size());
    encode(entry, due);
    return segment.read(offset, found, HEADER_BYTES) == HEADER_BYTES
        && (Arrays.equals(found, 0, LENGTH, due.array(), 0, LENGTH)
            || Arrays.equals(found, LENGTH, HEADER_BYTES, due.array(), LENGTH, HEADER_BYTES));
  }

  /** {@link #impliedTermBefore()} of the record with an index, if its header lies at an offset. */
  static int impliedTermBefore(Records segment, long offset, long index) {
    RecordCursor cursor = new RecordCursor(segment, offset);
    cursor.readBytes = HEADER_BYTES;
    return cursor.hasHeader() && cursor.index() == index ? cursor.impliedTermBefore() : 0;
  }

  private static int headerChecksum(byte[] bytes, int start) {
    return Bytes.checksum(bytes, start + LENGTH, HEADER_BYTES - LENGTH);
  }

  /** It covers the checksum of the body too. */
  public int headerChecksum() {
    return Bytes.getInt(buffer, at());
  }

  public long offset() {
    return offset;
  }

  /** Whether an intact header starts here. The accessors below need that. */
  boolean hasHeader() {
    return load(HEADER_BYTES)
        && Bytes.getInt(buffer, at()) == headerChecksum(buffer, at())
        && length() <= Entry.MAX_BYTES;
  }

  /** Whether the whole record with this index starts here. */
  public boolean holds(long index) {
    return hasHeader() && index() == index && hasBody();
  }

  boolean hasBody() {
    return load(HEADER_BYTES + length())
        && Bytes.getInt(buffer, at() + BODY_CHECKSUM) == Bytes.checksum(buffer, bodyAt(), length());
  }

  public long index() {
    return Bytes.getLong(buffer, at() + INDEX);
  }

  int term() {
    return Bytes.getInt(buffer, at() + TERM);
  }

  long committed() {
    return Bytes.getLong(buffer, at() + COMMITTED);
  }

  public boolean isInternal() {
    return Bytes.getInt(buffer, at() + LENGTH) < 0;
  }

  /** As in {@link Entry}. An internal record has no body, so its length field holds this. */
  private int termBefore() {
    return isInternal() ? ~Bytes.getInt(buffer, at() + LENGTH) : 0;
  }

  /** The term that the record before this one must have, or 0 if this one does not show it. */
  int impliedTermBefore() {
    return isInternal() ? termBefore() : term();
  }

  public int length() {
    return Math.max(0, Bytes.getInt(buffer, at() + LENGTH));
  }

  public byte[] array() {
    return buffer;
  }

  public int bodyAt() {
    return at() + HEADER_BYTES;
  }

  public Entry toEntry() {
    byte[] body = Arrays.copyOfRange(buffer, bodyAt(), bodyAt() + length());
    return new Entry(index(), term(), committed(), isInternal(), body, termBefore());
  }

  public void nextRecord() {
    offset += HEADER_BYTES + length();
  }

  void nextByte() {
    offset++;
  }

  private int at() {
    return (int) (offset - bufferStart);
  }

  /** Reads grow, so that a look-up reads little and a scan makes few calls. */
  private boolean load(int length) {
    if (offset + length <= bufferStart + buffered) {
      return true;
    }
    if (offset + length > segment.size()) {
      return false;
    }
    // A record that a read cuts short is read again, so a large one ends the read with the next
    // header.
    int ahead = length > LARGE_RECORD_BYTES ? 0 : readBytes;
    int wanted = (int) Math.min(Math.max(length + HEADER_BYTES, ahead), segment.size() - offset);
    if (buffer.length < wanted) {
      buffer = new byte[Math.max(wanted, Math.min(2 * buffer.length, LARGEST_READ_BYTES * 3))];
    }
    readBytes = Math.min(readBytes * 4, LARGEST_READ_BYTES);
    bufferStart = offset;
    buffered = segment.read(offset, buffer, wanted);
    return buffered >= length;
  }
}
