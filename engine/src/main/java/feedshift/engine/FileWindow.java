package feedshift.engine;

/**
 * A cursor's own copy of part of a file. It holds one block for a point read, and more the longer
 * the cursor reads in order. Checksums are verified on the copy, which cannot change afterwards.
 */
final class FileWindow {
  /** What {@link #load} gives for a block that is on its way from the disk. */
  static final int COLD = -1;

  private static final int SCAN_BYTES = 64 << 10;

  /** Past the page cache nothing reads ahead, so each read is longer. */
  private static final int UNCACHED_SCAN_BYTES = 1016 << 10;

  /** How far a scan keeps the disk ahead of itself. */
  private static final int READ_AHEAD_BYTES = 8 * SCAN_BYTES;

  private final FileTable table;
  private final FileRun file;
  private final Values copy = new Values(0);
  private long start;
  private long lastBlockEnd;
  private long bytesInOrder;
  private long prefetchedTo;

  FileWindow(FileTable table) {
    this.table = table;
    file = table.file;
  }

  byte[] bytes() {
    return copy.array();
  }

  /** Whether the cursor has read so much in order that it is likely to go on. */
  boolean isScanning() {
    return bytesInOrder >= SCAN_BYTES;
  }

  /** Gives the place in {@link #bytes} of a verified block, or COLD. */
  int load(Summary.Block block, boolean mayWait, boolean readsWholeTable) {
    long position = block.position;
    // A segment's summary lies between its blocks and those of the next.
    boolean follows =
        position == lastBlockEnd
            || (block.number == 0 && Math.abs(position - lastBlockEnd) < Summary.MOST_BYTES);
    bytesInOrder = follows ? bytesInOrder + block.length : 0;
    lastBlockEnd = position + block.length;
    if (position < start || position + block.length > start + copy.size()) {
      start = position;
      copy.truncate(0);
      if (readsWholeTable && file.isLarge()) {
        readUncached(block);
      } else if ((isScanning() || !readCached(block)) && !read(block, mayWait)) {
        return COLD;
      }
    }
    int at = (int) (position - start);
    file.verify(position, copy.array(), at, block.length);
    return at;
  }

  private boolean read(Summary.Block block, boolean mayWait) {
    if (isScanning()) {
      readAhead();
    }
    int length = makeRoom(block, SCAN_BYTES);
    if (!file.read(start, copy.array(), length, mayWait)) {
      return false;
    }
    copy.truncate(length);
    return true;
  }

  private void readUncached(Summary.Block block) {
    int length = makeRoom(block, UNCACHED_SCAN_BYTES);
    file.readInOrder(start, copy.array(), length);
    copy.truncate(length);
  }

  /** Returns how much to read. If the read fails, nothing of the buffer may be used again. */
  private int makeRoom(Summary.Block block, int mostBytes) {
    int length =
        (int)
            Math.max(
                block.length, Math.min(Math.min(bytesInOrder, mostBytes), file.bytes() - start));
    copy.extend(length);
    copy.truncate(0);
    return length;
  }

  private void readAhead() {
    if (prefetchedTo < start || prefetchedTo > start + 2 * READ_AHEAD_BYTES) {
      prefetchedTo = start;
    }
    for (; prefetchedTo < start + READ_AHEAD_BYTES; prefetchedTo += 2 * SCAN_BYTES) {
      file.prefetch(prefetchedTo, 2 * SCAN_BYTES);
    }
  }

  private boolean readCached(Summary.Block block) {
    copy.extend(block.length);
    boolean isCached = table.readCached(block, copy.array());
    copy.truncate(isCached ? block.length : 0);
    return isCached;
  }
}
