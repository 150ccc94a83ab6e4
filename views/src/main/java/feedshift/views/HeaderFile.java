package feedshift.views;

import feedshift.runtime.Bytes;
import feedshift.runtime.DiskFile;
import feedshift.runtime.NewerFormat;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Headers by ordinal, in pages of fixed-size records with a checksum each. With a file, all but the
 * newest pages are mapped from it; without, all stay on the heap. One thread appends, and any
 * thread reads the ordinals that it has been handed.
 */
final class HeaderFile {
  private static final int FORMAT = 1;
  private static final int PREAMBLE_BYTES = 16;
  private static final int RECORD_BYTES = 44;
  private static final int PAGE_BITS = 14;
  private static final int PAGE_RECORDS = 1 << PAGE_BITS;
  private static final int PAGE_BYTES = PAGE_RECORDS * RECORD_BYTES;
  private static final int OFFSET_BITS = 48;

  /** Linux gives a process 65,530 mappings by default, and a full file has twice as many pages. */
  private static final int MOST_PAGES_PER_MAPPING = 16;

  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  private static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private final @Nullable DiskFile file;
  private volatile MemorySegment[] pages = new MemorySegment[16];

  /** The pages from the one that holds record {@code written} on. */
  private final ArrayDeque<byte[]> unwritten = new ArrayDeque<>();

  private int cachedPages;
  private int mappedPages;
  private int size;
  private int written;

  HeaderFile(@Nullable DiskFile file, long cacheBytes) {
    this.file = file;
    cachedPages = (int) (cacheBytes / PAGE_BYTES);
  }

  /**
   * Passes on the file's records, and trims it at the first that is torn, damaged or unreadable.
   */
  void load(Consumer<Header> loaded) {
    if (file == null) {
      return;
    }
    checkPreamble(file);
    Header header = new Header();
    while (positionOf(size + 1) <= file.size()) {
      byte[] page = startPage();
      int bytes = (int) Math.min(PAGE_BYTES, file.size() - positionOf(size));
      try {
        file.read(positionOf(size), page, 0, bytes);
      } catch (UncheckedIOException badSector) {
        break;
      }
      int end = size + bytes / RECORD_BYTES;
      for (; size < end && tryRead(size, header); written = ++size) {
        loaded.accept(header);
      }
      if (size < end || size % PAGE_RECORDS != 0) {
        break;
      }
      retirePage(file);
    }
    file.truncate(positionOf(size));
    // Or a power loss could bring trimmed records back, behind new ones.
    file.sync();
  }

  private static void checkPreamble(DiskFile file) {
    byte[] preamble = new byte[PREAMBLE_BYTES];
    if (file.size() >= PREAMBLE_BYTES) {
      file.read(0, preamble, 0, PREAMBLE_BYTES);
      if (Bytes.getInt(preamble, Integer.BYTES) == Bytes.checksum(preamble, 0, Integer.BYTES)) {
        NewerFormat.check("the post directory", Bytes.getInt(preamble, 0), FORMAT);
        return;
      }
    }
    Bytes.setInt(preamble, 0, FORMAT);
    Bytes.setInt(preamble, Integer.BYTES, Bytes.checksum(preamble, 0, Integer.BYTES));
    file.truncate(0);
    file.write(0, preamble, 0, PREAMBLE_BYTES);
  }

  int size() {
    return size;
  }

  int append(Header header) {
    if (size == Integer.MAX_VALUE) {
      throw new DirectoryFull();
    }
    byte[] page =
        size >>> PAGE_BITS == (written >>> PAGE_BITS) + unwritten.size()
            ? startPage()
            : unwritten.getLast();
    int at = size % PAGE_RECORDS * RECORD_BYTES;
    long place = (2L * header.stream + (header.delete ? 1 : 0)) << OFFSET_BITS | header.offset;
    Bytes.setLong(page, at, header.time);
    Bytes.setLong(page, at + 8, header.id);
    Bytes.setLong(page, at + 16, header.author);
    Bytes.setLong(page, at + 24, header.restaurant);
    Bytes.setLong(page, at + 32, place);
    Bytes.setInt(page, at + 40, checksum(size, header, place));
    return size++;
  }

  /** Writes what was appended, without a sync. If the disk is full, a later call carries on. */
  void flush() {
    while (file != null && written < size) {
      int first = written % PAGE_RECORDS;
      int count = Math.min(size - written, PAGE_RECORDS - first);
      file.write(
          positionOf(written), unwritten.getFirst(), first * RECORD_BYTES, count * RECORD_BYTES);
      written += count;
      if (written % PAGE_RECORDS == 0) {
        // Or a backfill's first sync would write the whole file, while the log's syncs wait.
        file.writeBack();
        retirePage(file);
      }
    }
  }

  Header read(int ordinal, Header into) {
    if (!tryRead(ordinal, into)) {
      throw new DamagedDirectory(ordinal);
    }
    return into;
  }

  /** Reads both ends of a record, which may lie in two cache lines. */
  long touch(int ordinal) {
    MemorySegment page = pages[ordinal >>> PAGE_BITS];
    long at = (long) (ordinal % PAGE_RECORDS) * RECORD_BYTES;
    return page.get(LONG, at) + page.get(INT, at + 40);
  }

  private boolean tryRead(int ordinal, Header into) {
    MemorySegment page = pages[ordinal >>> PAGE_BITS];
    long at = (long) (ordinal % PAGE_RECORDS) * RECORD_BYTES;
    into.time = page.get(LONG, at);
    into.id = page.get(LONG, at + 8);
    into.author = page.get(LONG, at + 16);
    into.restaurant = page.get(LONG, at + 24);
    long place = page.get(LONG, at + 32);
    into.offset = place & ((1L << OFFSET_BITS) - 1);
    into.delete = ((place >>> OFFSET_BITS) & 1) != 0;
    into.stream = (int) (place >>> (OFFSET_BITS + 1));
    return page.get(INT, at + 40) == checksum(ordinal, into, place);
  }

  /** A multiplicative hash: on 40 bytes that are already in registers it is cheaper than a CRC. */
  private static int checksum(int ordinal, Header header, long place) {
    return (int)
        (Bytes.mix(
                Bytes.mix(header.time + ordinal, header.id)
                    ^ Bytes.mix(header.author, header.restaurant)
                    ^ place)
            >>> 32);
  }

  private byte[] startPage() {
    byte[] page = new byte[PAGE_BYTES];
    unwritten.add(page);
    setPage(size >>> PAGE_BITS, MemorySegment.ofArray(page));
    return page;
  }

  private void retirePage(DiskFile file) {
    unwritten.removeFirst();
    mapOldPages(file);
  }

  /** Lowers how much of the file stays on the heap. */
  void limitCache(long bytes) {
    cachedPages = (int) Math.min(cachedPages, bytes / PAGE_BYTES);
    if (file != null) {
      mapOldPages(file);
    }
  }

  private void mapOldPages(DiskFile file) {
    while (true) {
      int count = Math.clamp(mappedPages / 4, 1, MOST_PAGES_PER_MAPPING);
      if (mappedPages + count > (written >>> PAGE_BITS) - cachedPages) {
        return;
      }
      MemorySegment mapping =
          file.map(positionOf(mappedPages << PAGE_BITS), (long) count * PAGE_BYTES);
      for (long page = 0; page < count; page++) {
        setPage(mappedPages++, mapping.asSlice(page * PAGE_BYTES, PAGE_BYTES));
      }
    }
  }

  private void setPage(int index, MemorySegment page) {
    MemorySegment[] grown = index < pages.length ? pages : Arrays.copyOf(pages, 2 * index);
    grown[index] = page;
    pages = grown;
  }

  private static long positionOf(int ordinal) {
    return PREAMBLE_BYTES + (long) ordinal * RECORD_BYTES;
  }
}
