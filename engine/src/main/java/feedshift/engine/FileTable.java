package feedshift.engine;

import feedshift.engine.cache.Ring;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * One table in a row file. Its summaries are read in place from the node's cache, where the
 * directory points straight at them, and from the file when they have been evicted.
 */
final class FileTable {
  /** A probe's answer when the filter is on its way from the disk. */
  static final int COLD = -1;

  private static final ThreadLocal<ByteBuffer> SCRATCH =
      ThreadLocal.withInitial(FileTable::newSummaryBuffer);

  final FileRun file;
  final Directory directory;

  /** How much of the table has been preloaded. A cursor looks for its blocks if this is not 0. */
  volatile long preloadedBytes;

  FileTable(FileRun file, Directory directory) {
    this.file = file;
    this.directory = directory;
  }

  static ByteBuffer newSummaryBuffer() {
    return ByteBuffer.allocate(Summary.MOST_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** As {@link Filter#probe}, or COLD. A row that spans segments is in the filter of each. */
  int probe(long row, long column, long hash, boolean mayWait) {
    return probeSegment(directory.segmentOf(row, column), hash, mayWait);
  }

  int probeSegment(int segment, long hash, boolean mayWait) {
    int lines = directory.filterLines(segment);
    Ring ring = ringOf(segment);
    long position = directory.cachedAt(segment);
    if (ring.holds(position)) {
      int found = Filter.probe(ring.bytes(), ring.offsetOf(position), lines, hash);
      if (confirm(ring, segment, position)) {
        return found;
      }
    }
    ByteBuffer summary = SCRATCH.get();
    return fetch(segment, summary, mayWait) ? Filter.probe(summary, 0, lines, hash) : COLD;
  }

  /** Starts the read of the key's block. */
  void prefetchBlockOf(long row, long column) {
    if (preloadedBytes == 0) {
      Summary.Block block = new Summary.Block();
      find(row, column, block);
      file.prefetch(block.position, block.length);
    }
  }

  /** Finds the only block that can hold the key. */
  void find(long row, long column, Summary.Block into) {
    locate(directory.segmentOf(row, column), -1, row, column, into);
  }

  /** Finds a block by its number. */
  void describe(int segment, int number, Summary.Block into) {
    locate(segment, number, 0, 0, into);
  }

  private void locate(int segment, int number, long row, long column, Summary.Block into) {
    Ring ring = ringOf(segment);
    long position = directory.cachedAt(segment);
    if (ring.holds(position)) {
      locate(ring.bytes(), ring.offsetOf(position), segment, number, row, column, into);
      if (confirm(ring, segment, position)) {
        return;
      }
    }
    ByteBuffer summary = SCRATCH.get();
    fetch(segment, summary, true);
    locate(summary, 0, segment, number, row, column, into);
  }

  private void locate(
      ByteBuffer bytes,
      int at,
      int segment,
      int number,
      long row,
      long column,
      Summary.Block into) {
    int block = number >= 0 ? number : Summary.blockOf(bytes, at, directory, segment, row, column);
    Summary.describe(bytes, at, directory, segment, block, into);
  }

  /** Brings a summary into the cache before it is needed. */
  void preloadSummary(int segment) {
    if (!ringOf(segment).holds(directory.cachedAt(segment))) {
      fetch(segment, SCRATCH.get(), true);
    }
  }

  /** Reads and verifies a summary, past the cache. False if it may not wait and would have to. */
  @SuppressWarnings("ByteBufferBackingArray") // it comes from newSummaryBuffer
  boolean readSummary(int segment, ByteBuffer into, boolean mayWait) {
    long position = directory.position(segment) + directory.blockBytes(segment);
    int length = summaryBytes(segment);
    if (!file.read(position, into.array(), length, mayWait)) {
      return false;
    }
    file.verify(position, into.array(), 0, length);
    return true;
  }

  private boolean fetch(int segment, ByteBuffer into, boolean mayWait) {
    if (!readSummary(segment, into, mayWait)) {
      return false;
    }
    file.cache().summaryMisses.increment();
    Ring ring = ringOf(segment);
    if (ring.tryLock()) {
      try {
        store(ring, segment, into, 0);
      } finally {
        ring.unlock();
      }
    }
    return true;
  }

  /** Whether a read of a cached summary was good. If so, the summary is kept from eviction. */
  private boolean confirm(Ring ring, int segment, long position) {
    if (!ring.stillHolds(position)) {
      return false;
    }
    if (ring.isAging(position) && ring.tryLock()) {
      try {
        if (directory.cachedAt(segment) == position && ring.holds(position)) {
          store(ring, segment, ring.bytes(), ring.offsetOf(position));
        }
      } finally {
        ring.unlock();
      }
    }
    return true;
  }

  private void store(Ring ring, int segment, ByteBuffer from, int at) {
    int length = summaryBytes(segment);
    long position = ring.reserve(length, Filter.LINE_BYTES);
    if (position != Ring.NOWHERE) {
      ring.bytes().put(ring.offsetOf(position), from, at, length);
      directory.setCachedAt(segment, position);
    }
  }

  private int summaryBytes(int segment) {
    return Summary.bytes(directory.filterLines(segment), directory.blocks(segment));
  }

  /** The part of the cache that has the segment's summary, if any has. */
  Ring ringOf(int segment) {
    return file.cache().partitionOf(file.owner() + segment).ring();
  }
}
