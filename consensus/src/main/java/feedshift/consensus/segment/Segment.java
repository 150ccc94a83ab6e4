package feedshift.consensus.segment;

import feedshift.consensus.group.Ballot;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import feedshift.runtime.NewerFormat;
import feedshift.runtime.SmallFile;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One file of records, open only while it is in use. One thread writes, and any may read. */
public final class Segment implements Records {
  public static final int HEADER_BYTES = 12;
  static final String SUFFIX = ".log";
  static final String INDEX_SUFFIX = ".idx";
  private static final int MAGIC = 0x46535246;
  static final int VERSION = 1;
  private static final int SECTOR_BYTES = 512;
  private static final int LARGEST_SECTOR_BYTES = 4096;
  private static final Logger LOG = LoggerFactory.getLogger(Segment.class);

  private final Disk folder;
  private final long firstIndex;
  private final Consumer<Segment> onOpen;
  private final ReadWriteLock shrinking = new ReentrantReadWriteLock();
  private final Filler filler = new Filler();
  private volatile @Nullable DiskFile file;
  private volatile @Nullable SparseIndex index;
  private volatile long size;
  private volatile boolean headerIsIntact;
  private volatile boolean wasRead;
  private volatile boolean isGone;

  /** Whether a power loss could still bring back the file that a draft has replaced. */
  private volatile boolean isRenameUnsynced;

  private volatile String readError = "";

  Segment(Disk folder, long firstIndex, Consumer<Segment> onOpen) {
    this.onOpen = onOpen;
    this.folder = folder;
    this.firstIndex = firstIndex;
  }

  /** The first index of each segment in a folder. */
  static NavigableSet<Long> firstIndexesIn(Disk folder) {
    return folder.list().stream()
        .filter(name -> name.matches("0\\d{19}\\.log"))
        .map(name -> Long.parseLong(name.replace(SUFFIX, "")))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  @Override
  public long firstIndex() {
    return firstIndex;
  }

  @Override
  public String name() {
    return nameOf(firstIndex, SUFFIX);
  }

  static String nameOf(long firstIndex, String suffix) {
    return String.format(Locale.ROOT, "%020d%s", firstIndex, suffix);
  }

  @Override
  public long size() {
    return size > 0 ? size : measure();
  }

  private synchronized long measure() {
    if (size == 0 && !isGone) {
      try (DiskFile open = openAgain()) {
        size = Math.max(HEADER_BYTES, open.size());
      }
    }
    return size;
  }

  /** A descriptor of the caller's own. Throws {@link DamagedData} once the file is deleted. */
  public synchronized DiskFile openAgain() {
    if (isGone) {
      throw new DamagedData(name() + " has left the disk");
    }
    return folder.open(name());
  }

  boolean isGone() {
    return isGone;
  }

  /** A sector that the disk cannot read gives zeros, so that it is mended like other damage. */
  @Override
  public int read(long offset, byte[] into, int length) {
    wasRead = true;
    shrinking.readLock().lock();
    try {
      int available = Math.clamp(size() - offset, 0, length);
      DiskFile open = file();
      try {
        open.read(offset, into, 0, available);
      } catch (UncheckedIOException e) {
        readError = " (" + e.getMessage() + ")";
        if (!readGoodSectors(open, offset, into, available) && !diskAnswers(open)) {
          throw e; // the whole disk may be away, and its data sound
        }
      }
      return available;
    } catch (DamagedData cutShort) {
      return 0;
    } finally {
      shrinking.readLock().unlock();
    }
  }

  /** Whether there was any. */
  private static boolean readGoodSectors(DiskFile open, long offset, byte[] into, int length) {
    boolean hasRead = false;
    for (int done = 0; done < length; ) {
      int part = (int) Math.min(length - done, SECTOR_BYTES - (offset + done) % SECTOR_BYTES);
      try {
        open.read(offset + done, into, done, part);
        hasRead = true;
      } catch (UncheckedIOException _) {
        Arrays.fill(into, done, done + part, (byte) 0);
      }
      done += part;
    }
    return hasRead;
  }

  /** Tries both ends of the file. One bad sector can cover a small one, so then the ballot too. */
  private boolean diskAnswers(DiskFile open) {
    if (canRead(open, 0) || canRead(open, open.size() - 1)) {
      return true;
    }
    if (open.size() > LARGEST_SECTOR_BYTES || !folder.list().contains(Ballot.FILE)) {
      return false;
    }
    try (DiskFile ballot = folder.open(Ballot.FILE)) {
      return canRead(ballot, 0);
    }
  }

  private static boolean canRead(DiskFile open, long offset) {
    try {
      open.read(offset, new byte[1], 0, 1);
      return true;
    } catch (UncheckedIOException | DamagedData _) {
      return false;
    }
  }

  /** What the disk last said of a read that failed, to follow a sentence. Else empty. */
  String readError() {
    return readError;
  }

  /** {@code fullBytes} is the size from which the segment counts as full. */
  void append(List<Entry> entries, long fullBytes) {
    SparseIndex marks = index();
    long start = size();
    write(start, entries, 0);
    change(open -> filler.renew(open, start, size, fullBytes));
    long offset = start;
    for (Entry entry : entries) {
      marks.offer(entry.index(), offset);
      offset += entry.size();
    }
  }

  /**
   * Durably writes a peer's copies of records over the damaged ones.
   *
   * @param blanksRest whether the same write also zeroes up to a sector after them
   */
  void overwrite(long offset, List<Entry> entries, boolean blanksRest) {
    long before = size();
    long end = offset + entries.stream().mapToLong(Entry::size).sum();
    write(offset, entries, blanksRest ? Math.clamp(before - end, 0, LARGEST_SECTOR_BYTES) : 0);
    settle();
    if (size != before) {
      index = null;
    }
  }

  private void write(long offset, List<Entry> entries, int zeros) {
    ByteWriter out = new ByteWriter(entries.stream().mapToInt(Entry::size).sum());
    // A disk replaces a bad sector only if one write covers it, and the first one has the header.
    long start = offset == HEADER_BYTES ? 0 : offset;
    if (start == 0) {
      putHeader(out);
    }
    entries.forEach(entry -> RecordCursor.encode(entry, out));
    out.put(new byte[zeros], 0, zeros);
    change(open -> open.write(start, out.array(), 0, out.size()));
    size = Math.max(size, start + out.size());
  }

  private void change(Consumer<DiskFile> how) {
    DiskFile open = file();
    try {
      how.accept(open);
    } catch (UncheckedIOException e) {
      throw giveUp(open, e);
    }
  }

  /** A descriptor that has failed may no longer be this file's, so it is never used again. */
  private UncheckedIOException giveUp(DiskFile open, UncheckedIOException cause) {
    try {
      if (open.equals(file)) {
        letGoOf(open);
      }
    } catch (UncheckedIOException alsoFailed) {
      cause.addSuppressed(alsoFailed);
    }
    return cause;
  }

  private void letGoOf(DiskFile open) {
    shrinking.writeLock().lock();
    try {
      file = null;
      open.close();
    } finally {
      shrinking.writeLock().unlock();
    }
  }

  private static void putHeader(ByteWriter empty) {
    empty.putInt(MAGIC).putInt(VERSION);
    empty.putInt(Bytes.checksum(empty.array(), 0, empty.size()));
  }

  /** Hides the bytes from the offset on. {@link #settle} removes them. */
  void endAt(long offset) {
    index().forgetFrom(offset);
    size = offset;
  }

  /** Makes the file durably hold its header and its records, and nothing more. */
  void settle() {
    filler.forget();
    change(this::settleIn);
    folder.sync();
  }

  private void settleIn(DiskFile open) {
    if (!headerIsIntact) {
      ByteWriter header = new ByteWriter();
      putHeader(header);
      open.write(0, header.array(), 0, HEADER_BYTES);
      headerIsIntact = true;
    }
    shrinking.writeLock().lock();
    try {
      if (open.size() > size) {
        open.truncate(size);
      }
    } finally {
      shrinking.writeLock().unlock();
    }
    open.sync();
  }

  void sync() {
    change(this::syncThrough);
  }

  private void syncThrough(DiskFile open) {
    open.sync();
    syncRename();
  }

  /** A sync for another thread, through the descriptor that has taken the writes so far. */
  final class Sync {
    private final DiskFile open = file();

    void run() {
      syncThrough(open);
    }

    /** Only the writing thread may call it. */
    UncheckedIOException failed(UncheckedIOException cause) {
      return giveUp(open, cause);
    }
  }

  /**
   * Puts a draft in the file's place, with what has been appended since it was made. Only the
   * writing thread may call it. A read sees one file or the other.
   */
  void replaceWith(SegmentDraft draft) {
    DiskFile replaced = file();
    isRenameUnsynced = true;
    filler.forget();
    try {
      draft.finish(replaced::read, size, name());
    } finally {
      // A rename that has failed may still have taken effect, so the file is opened again anyway.
      letGoOf(replaced);
    }
  }

  /** Safe on any thread, but not during {@link #replaceWith}. */
  void syncRename() {
    if (isRenameUnsynced) {
      folder.sync();
      isRenameUnsynced = false;
    }
  }

  void saveIndex() {
    indexFile().replaceDurably(index().save(size));
  }

  /** Reads the whole file, and trusts no saved index. */
  SegmentScan scan() {
    SegmentScan scan = SegmentScan.of(this);
    index = scan.marks();
    return scan;
  }

  @Override
  public SparseIndex index() {
    SparseIndex known = index;
    return known != null ? known : loadIndex();
  }

  private synchronized SparseIndex loadIndex() {
    SparseIndex known = index;
    if (known == null) {
      SparseIndex.Saved saved = savedIndex();
      known = saved != null ? new SparseIndex(saved) : scan().marks();
      index = known;
    }
    return known;
  }

  /** Null unless the segment was full at its present size, so that another was begun. */
  SparseIndex.@Nullable Saved savedIndex() {
    try {
      SparseIndex.Saved saved = indexFile().read();
      return saved != null && saved.segmentBytes() == size() ? saved : null;
    } catch (DamagedData e) {
      LOG.warn("Rebuilding an index: {}", e.getMessage());
      return null;
    }
  }

  private SmallFile<SparseIndex.Saved> indexFile() {
    return new SmallFile<>(folder, nameOf(firstIndex, INDEX_SUFFIX), VERSION, SparseIndex.CODEC);
  }

  /**
   * Closes a full segment and forgets its index, unless it has been read since the last call. Only
   * the writing thread may call it. The next read opens the file again.
   */
  boolean releaseIfIdle() {
    boolean isBusy = wasRead;
    wasRead = false;
    if (isBusy || !shrinking.writeLock().tryLock()) {
      return false;
    }
    try {
      close();
      return true;
    } finally {
      shrinking.writeLock().unlock();
    }
  }

  void close() {
    DiskFile open = file;
    file = null;
    index = null;
    if (open != null) {
      open.close();
    }
  }

  /** Safe on any thread, once the segment is full. Reads that are under way find nothing. */
  void delete() {
    synchronized (this) {
      isGone = true;
    }
    shrinking.writeLock().lock();
    try {
      close();
    } finally {
      shrinking.writeLock().unlock();
    }
    folder.delete(indexFile().name());
    folder.delete(name());
    folder.sync();
  }

  private DiskFile file() {
    DiskFile open = file;
    return open != null ? open : open();
  }

  private synchronized DiskFile open() {
    DiskFile open = file;
    if (open == null) {
      open = openAgain();
      checkHeader(open);
      size = size > 0 ? size : Math.max(HEADER_BYTES, open.size());
      file = open;
      onOpen.accept(this);
    }
    return open;
  }

  /** A broken header loses nothing, because each record carries its own checks. */
  private void checkHeader(DiskFile open) {
    if (open.size() < HEADER_BYTES) {
      return;
    }
    byte[] header = new byte[HEADER_BYTES];
    try {
      open.read(0, header, 0, HEADER_BYTES);
    } catch (UncheckedIOException _) {
      return;
    }
    ByteReader in = new ByteReader(header);
    int magic = in.getInt();
    int version = in.getInt();
    if (magic == MAGIC && in.getInt() == Bytes.checksum(header, 0, 2 * Integer.BYTES)) {
      NewerFormat.check(name(), version, VERSION);
      headerIsIntact = true;
    }
  }
}
