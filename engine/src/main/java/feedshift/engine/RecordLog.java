package feedshift.engine;

import feedshift.runtime.ByteReader;
import feedshift.runtime.Bytes;
import java.util.Arrays;

/**
 * A {@link Memtable}'s records, in the order of their writing. A record never changes, and its
 * address is above those of all earlier ones. One thread writes, and any thread reads a record
 * whose address has been published to it.
 *
 * <p>A record is a row, the address of its key's previous record, a length, a word, and a value.
 * For a table that is read by cell, the word is the column. Otherwise see {@link RowParts}.
 */
final class RecordLog {
  static final int HEAD_BYTES = 3 * Long.BYTES;

  /** No record has this address. */
  static final int NONE = 0;

  private static final int PREVIOUS = Long.BYTES;
  private static final int LENGTH = PREVIOUS + Integer.BYTES;
  private static final int WORD = LENGTH + Integer.BYTES;
  private static final int PAGE_BITS = 17;
  private static final int OFFSET_MASK = (1 << PAGE_BITS) - 1;
  private static final int LEAST_PAGE_BYTES = 128;

  /** One more step can double the records, and their addresses must still fit an int. */
  private static final int MOST_PAGES = 1 << (Integer.SIZE - PAGE_BITS - 3);

  /** The first stays empty, since no address is 0. */
  private volatile byte[][] pages = new byte[4][];

  private byte[] page = {};
  private int pageNumber;
  private int size;
  private long bytes;

  int add(long row, long word, int previous, byte[] value, int offset, int length) {
    int needed = HEAD_BYTES + length + BlockWriter.SLACK;
    if (size + needed > page.length) {
      addPage(needed);
    }
    byte[] out = page;
    int at = size;
    Bytes.setLong(out, at, row);
    Bytes.setInt(out, at + PREVIOUS, previous);
    Bytes.setInt(out, at + LENGTH, length);
    Bytes.setLong(out, at + WORD, word);
    System.arraycopy(value, offset, out, at + HEAD_BYTES, length);
    size = at + HEAD_BYTES + length;
    return pageNumber << PAGE_BITS | at;
  }

  /** Pages grow with the log, so a small one takes little. A long record gets its own. */
  private void addPage(int needed) {
    page = new byte[Math.max(needed, Math.clamp(bytes / 8, LEAST_PAGE_BYTES, 1 << PAGE_BITS))];
    size = 0;
    bytes += page.length;
    byte[][] all = ++pageNumber < pages.length ? pages : Arrays.copyOf(pages, 2 * pageNumber);
    all[pageNumber] = page;
    pages = all;
  }

  /** All records so far have lower addresses, and all later ones have at least this. */
  int end() {
    return (pageNumber << PAGE_BITS) + Math.min(size, 1 << PAGE_BITS);
  }

  boolean isFull() {
    return pageNumber >= MOST_PAGES;
  }

  long bytes() {
    return bytes;
  }

  byte[] pageOf(int address) {
    return pages[address >>> PAGE_BITS];
  }

  /** Where a record's value starts in its page. */
  static int valueAt(int address) {
    return (address & OFFSET_MASK) + HEAD_BYTES;
  }

  ByteReader value(int address, ByteReader into) {
    return into.wrap(pageOf(address), valueAt(address), length(address));
  }

  long row(int address) {
    return Bytes.getLong(pageOf(address), address & OFFSET_MASK);
  }

  long word(int address) {
    return Bytes.getLong(pageOf(address), (address & OFFSET_MASK) + WORD);
  }

  int previous(int address) {
    return Bytes.getInt(pageOf(address), (address & OFFSET_MASK) + PREVIOUS);
  }

  int length(int address) {
    return Bytes.getInt(pageOf(address), (address & OFFSET_MASK) + LENGTH);
  }

  /** Touches a short record; see {@link Touches}. */
  long touch(int address) {
    byte[] in = pageOf(address);
    int at = address & OFFSET_MASK;
    return (long) in[at] + in[Math.min(at + Touches.LINE_BYTES - 1, in.length - 1)];
  }
}
