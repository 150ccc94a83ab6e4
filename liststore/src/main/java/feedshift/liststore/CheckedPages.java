package feedshift.liststore;

import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Host;
import feedshift.runtime.Reservation;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;

/**
 * The only way to the bytes of the {@link Overflow}. The system may put a mapped page on the disk
 * and read it back at any moment, so each access copies a sector to the heap, checks the copy, and
 * uses only that. The checksums stay in memory, where a write that the disk has lost cannot take
 * them along.
 *
 * <p>Places count bytes from the overflow's start, and no access leaves its page. One thread at a
 * time writes a page, and readers take no lock. Any access may tell the page's owner of damage, and
 * then throws {@link DamagedData}.
 */
final class CheckedPages {
  private static final int SECTOR_BYTES = 512;

  /** A writer that stays inside one write has lost its core, and may need this one. */
  private static final long WRITER_WAIT_NANOS = 10_000;

  private static final byte[] ZEROS = new byte[SECTOR_BYTES];

  /** A thread's checked copy of one sector, which is good until the next write to its page. */
  private static final class Copy {
    final byte[] bytes = new byte[SECTOR_BYTES];
    final ByteBuffer field = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
    long sector = -1;
    long writes;
  }

  private final ThreadLocal<Copy> copies = ThreadLocal.withInitial(Copy::new);
  private final Host host;
  private final int pageBits;
  private final int extentBits;
  private final MemorySegment[] extents;
  private final Reservation checksums;
  private final AtomicReferenceArray<Consumer<DamagedData>> owners;

  /** For each page, how often a write has begun or ended. It is odd during a write. */
  private final AtomicLongArray writes;

  CheckedPages(Host host, int pageBits, int extentBits, int mostExtents) {
    this.host = host;
    this.pageBits = pageBits;
    this.extentBits = extentBits;
    extents = new MemorySegment[mostExtents];
    checksums = host.reserve(checksumBytes(mostExtents));
    writes = new AtomicLongArray(mostExtents << (extentBits - pageBits));
    owners = new AtomicReferenceArray<>(writes.length());
  }

  private long checksumBytes(int extentCount) {
    return ((long) extentCount << extentBits) / SECTOR_BYTES * Integer.BYTES;
  }

  /** Extents come in their order. */
  void add(int extent, MemorySegment file) {
    extents[extent] = file;
    checksums.resize(checksumBytes(extent + 1));
  }

  /** Zeroes a page for its next owner, who thus meets no damage from before its time. */
  void handOver(long pageStart, Consumer<DamagedData> owner) {
    owners.set(pageOf(pageStart), owner);
    clear(pageStart, 1 << pageBits);
  }

  /** A buffer that starts with a field of up to eight bytes, and is good until the next call. */
  ByteBuffer get(long place, int length) {
    Copy copy = copies.get();
    read(copy, place, copy.field.array(), 0, length);
    return copy.field;
  }

  void set(long place, int length, long value) {
    Copy copy = copies.get();
    switch (length) {
      case Byte.BYTES -> copy.field.put(0, (byte) value);
      case Character.BYTES -> copy.field.putChar(0, (char) value);
      case Integer.BYTES -> copy.field.putInt(0, (int) value);
      default -> copy.field.putLong(0, value);
    }
    write(copy, place, copy.field.array(), 0, length);
  }

  void read(long place, byte[] into, int start, int length) {
    read(copies.get(), place, into, start, length);
  }

  private void read(Copy copy, long place, byte[] into, int start, int length) {
    for (int done = 0, part; done < length; done += part) {
      int within = within(place + done);
      part = Math.min(length - done, SECTOR_BYTES - within);
      load(copy, place + done - within);
      System.arraycopy(copy.bytes, within, into, start + done, part);
    }
  }

  void write(long place, byte[] from, int start, int length) {
    write(copies.get(), place, from, start, length);
  }

  private void write(Copy copy, long place, byte[] from, int start, int length) {
    for (int done = 0, part; done < length; done += part) {
      part = Math.min(length - done, SECTOR_BYTES - within(place + done));
      store(copy, place + done, from, start + done, part);
    }
  }

  /** Whole sectors are not read first, so clearing a page never fails. */
  void clear(long place, int length) {
    Copy copy = copies.get();
    for (int done = 0, part; done < length; done += part) {
      part = Math.min(length - done, SECTOR_BYTES - within(place + done));
      store(copy, place + done, ZEROS, 0, part);
    }
  }

  private void load(Copy copy, long sector) {
    int page = pageOf(sector);
    long before = writes.get(page);
    if (copy.sector == sector && copy.writes == before) {
      return;
    }
    copy.sector = -1;
    while (!copyIfSound(sector, copy.bytes)) {
      VarHandle.acquireFence();
      long after = writes.get(page);
      // A write that is under way has yet to set its checksum.
      if (after == before && after % 2 == 0) {
        DamagedData damage = new DamagedData("a sector of its overflow on the disk is damaged");
        owners.get(page).accept(damage);
        throw damage;
      }
      if (after == before) {
        host.rest(WRITER_WAIT_NANOS);
      }
      before = after;
    }
    copy.sector = sector;
    copy.writes = before;
  }

  private boolean copyIfSound(long sector, byte[] into) {
    MemorySegment.copy(
        extent(sector), ValueLayout.JAVA_BYTE, offset(sector), into, 0, SECTOR_BYTES);
    return Bytes.checksum(into, 0, SECTOR_BYTES)
        == checksums.bytes().getAtIndex(ValueLayout.JAVA_INT_UNALIGNED, sector / SECTOR_BYTES);
  }

  /** Writes within one sector. Its new checksum rests on checked bytes alone. */
  private void store(Copy copy, long place, byte[] from, int start, int length) {
    long sector = place - within(place);
    if (length < SECTOR_BYTES) {
      load(copy, sector);
    }
    System.arraycopy(from, start, copy.bytes, within(place), length);
    int checksum = Bytes.checksum(copy.bytes, 0, SECTOR_BYTES);
    int page = pageOf(sector);
    long before = writes.get(page);
    writes.setRelease(page, before + 1);
    VarHandle.storeStoreFence();
    MemorySegment.copy(from, start, extent(place), ValueLayout.JAVA_BYTE, offset(place), length);
    checksums.bytes().setAtIndex(ValueLayout.JAVA_INT_UNALIGNED, sector / SECTOR_BYTES, checksum);
    writes.setRelease(page, before + 2);
    copy.sector = sector;
    copy.writes = before + 2;
  }

  private static int within(long place) {
    return (int) place & (SECTOR_BYTES - 1);
  }

  private int pageOf(long place) {
    return (int) (place >>> pageBits);
  }

  private MemorySegment extent(long place) {
    return extents[(int) (place >>> extentBits)];
  }

  private long offset(long place) {
    return place & ((1L << extentBits) - 1);
  }
}
