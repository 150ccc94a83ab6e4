package feedshift.views.sort;

import feedshift.engine.CacheLoans;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Numbered blocks in a file that is deleted when it is closed. Their checksums stay in memory. One
 * thread appends, and then any thread reads. A large file goes past the page cache. What a {@link
 * Writer} appends may be among its {@link HeldBlocks}, and never reach the disk.
 */
public final class ScratchFile implements AutoCloseable {
  /** All that it takes to read a file's blocks after a restart. */
  public record Blocks(long[] starts, int[] lengths, int[] checksums) {
    public static final Blocks NONE = new Blocks(new long[0], new int[0], new int[0]);
  }

  private static final Logger LOG = LoggerFactory.getLogger(ScratchFile.class);

  /** A file's start stays in the page cache, so a small one never reaches the disk. */
  private static final long CACHED_BYTES = 4 << 20;

  /** Shorter blocks would each wait longer for the disk than they take to copy. */
  private static final int LEAST_UNCACHED_BYTES = 16 << 10;

  /**
   * On a virtual machine each call to the disk costs more than its bytes do. A longer one than this
   * is split by the usual driver anyway.
   */
  private static final int TRANSFER_BYTES = 960 << 10;

  private final Disk folder;
  private final String name;
  private final DiskFile file;
  private final @Nullable HeldBlocks held;
  private final boolean isMapped;
  private final LongArrayList starts = new LongArrayList();
  private final IntArrayList lengths = new IntArrayList();
  private final IntArrayList checksums = new IntArrayList();
  private long end;

  ScratchFile(Disk folder, String name, boolean isMapped, @Nullable CacheLoans loans) {
    this.isMapped = isMapped;
    this.folder = folder;
    this.name = name;
    file = folder.open(name);
    held = loans == null ? null : new HeldBlocks(loans, file);
  }

  void goOnAfter(Blocks synced) {
    starts.addElements(0, synced.starts);
    lengths.addElements(0, synced.lengths);
    checksums.addElements(0, synced.checksums);
    end = starts.isEmpty() ? 0 : starts.topLong() + lengths.topInt();
  }

  /** Makes the blocks durable. */
  public Blocks sync() {
    file.sync();
    return new Blocks(starts.toLongArray(), lengths.toIntArray(), checksums.toIntArray());
  }

  public int blocks() {
    return checksums.size();
  }

  public void append(byte[] block, int length) {
    addBlock(write(block, length), block, 0, length);
  }

  /** Returns where in the file the bytes start. */
  private long write(byte[] bytes, int length) {
    long start = isUncached(end, length) ? DiskFile.inWholePages(end) : end;
    if (isUncached(end, length)) {
      file.writeUncached(start, bytes, 0, length);
    } else {
      file.write(start, bytes, 0, length);
    }
    end = start + length;
    return start;
  }

  private long holdOrWrite(byte[] bytes, int length) {
    if (held == null || !held.add(end, bytes, length)) {
      return write(bytes, length);
    }
    end += length;
    return end - length;
  }

  private boolean isHeld(int block) {
    return held != null && held.has(starts.getLong(block));
  }

  private void addBlock(long start, byte[] bytes, int offset, int length) {
    starts.add(start);
    lengths.add(length);
    checksums.add(Bytes.checksum(bytes, offset, length));
  }

  /** Appends several blocks with each write. They count as the file's once they are flushed. */
  final class Writer {
    private final long mostBytes;
    private final ByteWriter pending = new ByteWriter(0);
    private final IntArrayList pendingLengths = new IntArrayList();

    /** Takes how much it may hold back. */
    Writer(long mostBytes) {
      this.mostBytes = Math.min(mostBytes, TRANSFER_BYTES);
    }

    void append(byte[] block, int length) {
      if (pending.size() + length > mostBytes) {
        flush();
      }
      pending.put(block, 0, length);
      pendingLengths.add(length);
    }

    void flush() {
      if (pendingLengths.isEmpty()) {
        return;
      }
      long start = holdOrWrite(pending.array(), pending.size());
      int offset = 0;
      for (int length : pendingLengths) {
        addBlock(start + offset, pending.array(), offset, length);
        offset += length;
      }
      pending.clear();
      pendingLengths.clear();
    }
  }

  /** Replaces bytes of a file that is to be mapped, where the blocks' checksums are not used. */
  public void overwrite(long position, byte[] bytes, int length) {
    file.write(position, bytes, 0, length);
  }

  private boolean isUncached(long position, int length) {
    return !isMapped && position >= CACHED_BYTES && length >= LEAST_UNCACHED_BYTES;
  }

  public int length(int block) {
    return lengths.getInt(block);
  }

  /** Reads a block to the start of the array. */
  public void read(int block, byte[] into) {
    if (held == null || !held.read(starts.getLong(block), into, length(block))) {
      read(starts.getLong(block), into, length(block));
    }
    verify(block, into);
  }

  private void read(long position, byte[] into, int length) {
    if (isUncached(position, length)) {
      file.readUncached(position, into, 0, length);
    } else {
      file.read(position, into, 0, length);
    }
  }

  private long endOf(int block) {
    return starts.getLong(block) + length(block);
  }

  private void verify(int block, byte[] bytes) {
    if (Bytes.checksum(bytes, 0, length(block)) != checksums.getInt(block)) {
      throw new DamagedData("scratch file " + name + " fails its checksum");
    }
  }

  /** Reads some blocks in order, once, and frees their disk space as it goes. */
  public final class Reader {
    private static final long DISCARD_BYTES = 4 << 20;

    private final int endBlock;
    private final long mostBytesAhead;
    private int firstKept;
    private int next;

    /** The file's bytes from {@code windowStart} to {@code windowEnd}. */
    private byte[] window = {};

    private long windowStart;
    private long windowEnd;

    public Reader(int firstBlock, int endBlock) {
      this(firstBlock, endBlock, 0);
    }

    /** It takes several blocks from the disk at once, as far as they fit in so many bytes. */
    Reader(int firstBlock, int endBlock, long mostBytesAhead) {
      this.endBlock = endBlock;
      this.mostBytesAhead = Math.min(mostBytesAhead, TRANSFER_BYTES);
      firstKept = firstBlock;
      next = firstBlock;
    }

    public int blocksLeft() {
      return endBlock - next;
    }

    public int nextLength() {
      return length(next);
    }

    /** Reads the next block to the start of the array, and returns its length. */
    public int read(byte[] into) {
      int length = nextLength();
      if (endOf(next) <= windowEnd || readAhead()) {
        System.arraycopy(window, (int) (starts.getLong(next) - windowStart), into, 0, length);
        verify(next, into);
      } else {
        ScratchFile.this.read(next, into);
      }
      skip();
      return length;
    }

    /** Fills the window from the next block on. False if it would hold no more than that one. */
    private boolean readAhead() {
      long start = starts.getLong(next);
      int last = next;
      while (last + 1 < endBlock
          && endOf(last + 1) - start <= mostBytesAhead
          && !isHeld(last)
          && !isHeld(last + 1)) {
        last++;
      }
      if (last == next) {
        return false;
      }
      int length = (int) (endOf(last) - start);
      if (window.length < length) {
        window = new byte[(int) Math.min(mostBytesAhead, endOf(endBlock - 1) - start)];
      }
      ScratchFile.this.read(start, window, length);
      windowStart = start;
      windowEnd = start + length;
      return true;
    }

    /** Passes the next block without reading it. */
    public void skip() {
      long from = starts.getLong(firstKept);
      long to = starts.getLong(next) + nextLength();
      if (held != null) {
        held.discard(starts.getLong(next), nextLength());
      }
      next++;
      if (to - from >= DISCARD_BYTES) {
        file.discard(from, to - from);
        firstKept = next;
      }
    }
  }

  /** All the blocks, until the file is closed. The reader must check what it reads. */
  public MemorySegment map() {
    if (file.size() < end) {
      throw new DamagedData("scratch file " + name + " is cut short");
    }
    return file.map(0, end);
  }

  /** Closes the file, and leaves it on the disk. */
  public void leave() {
    file.close();
  }

  @Override
  public void close() {
    if (held != null) {
      held.close();
    }
    file.close();
    try {
      folder.delete(name);
    } catch (UncheckedIOException e) {
      LOG.warn("scratch file {} may stay until the next start: {}", name, e.getMessage());
    }
  }
}
