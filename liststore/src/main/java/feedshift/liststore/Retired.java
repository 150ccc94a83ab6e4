package feedshift.liststore;

import feedshift.engine.Lines;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/**
 * The blocks that only readers of older versions need, oldest first. The queue lies in the blocks
 * themselves. It has several lanes, so that freeing waits for many of their cache misses at once.
 */
final class Retired {
  private static final int LANES = 32;

  /** Garbage that is not counted looks like data, for which the overflow would grow. */
  private static final int MOST_UNCOUNTED_BYTES = 16 << 10;

  private final Pages pages;
  private final Allocator allocator;
  private final int[] firsts = new int[LANES];
  private final int[] lasts = new int[LANES];

  /**
   * For each moment that retired blocks, the moment and then how many had been added by its end.
   */
  private final LongArrayFIFOQueue moments = new LongArrayFIFOQueue();

  private final Lines lines = new Lines();
  private long added;
  private long dated;
  private long freed;
  private long bytes;
  private long countedBytes;

  Retired(Pages pages, Allocator allocator) {
    this.pages = pages;
    this.allocator = allocator;
  }

  void add(int block) {
    int lane = (int) (added % LANES);
    if (added++ - freed < LANES) {
      firsts[lane] = block;
    } else {
      pages.setInt(lasts[lane], Blocks.QUEUED_NEXT, block);
    }
    lasts[lane] = block;
    bytes += allocator.bytes(block);
    if (bytes - countedBytes > MOST_UNCOUNTED_BYTES) {
      countAsGarbage();
    }
  }

  /** Says from which moment on the blocks just added are not needed, and returns their number. */
  int endMoment(long moment) {
    int count = (int) (added - dated);
    if (count > 0) {
      moments.enqueue(moment);
      moments.enqueue(added);
    }
    dated = added;
    return count;
  }

  /** Frees up to so many of the blocks that readers from a moment on do not need. */
  void free(long moment, int most) {
    long end = freed + most;
    while (freed < end && !moments.isEmpty() && moments.firstLong() <= moment) {
      long retiredAt = moments.dequeueLong();
      while (freed < Math.min(end, moments.firstLong())) {
        freeNext((int) Math.min(LANES, Math.min(end, moments.firstLong()) - freed));
      }
      if (freed == moments.firstLong()) {
        moments.dequeueLong();
      } else {
        moments.enqueueFirst(retiredAt);
      }
    }
  }

  private void freeNext(int count) {
    for (int i = 0; i < count; i++) {
      lines.add(pages.line(firsts[(int) ((freed + i) % LANES)], 0));
    }
    lines.touch();
    for (int i = 0; i < count; i++) {
      int lane = (int) (freed++ % LANES);
      int block = firsts[lane];
      firsts[lane] = pages.getInt(block, Blocks.QUEUED_NEXT);
      bytes -= allocator.bytes(block);
      allocator.recycle(block);
    }
  }

  /** Tells the node's pages how many bytes will come back by themselves, and returns that. */
  long countAsGarbage() {
    if (bytes != countedBytes) {
      pages.addGarbage(bytes - countedBytes);
      countedBytes = bytes;
    }
    return bytes;
  }

  /** For a store whose pages have all gone back. */
  void forget() {
    bytes = 0;
  }
}
