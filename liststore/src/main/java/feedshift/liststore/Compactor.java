package feedshift.liststore;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.stream.Stream;

/**
 * Gives memory back, a little in each call. It joins the feeds whose markers may have voided
 * entries. And when gaps take too much of the slabs, it closes the emptiest ones and sweeps the
 * index for the keys that have blocks there.
 */
final class Compactor {
  /** The gaps may take this part of a busy store, whose appends soon fill them. */
  private static final int BUSY_GAP_PART = 8;

  private static final int IDLE_GAP_PART = 128;

  /** A sweep moves this part of the store, which is in memory twice for a moment. */
  private static final int MOVED_PART = 32;

  private static final int LEAST_SLABS = 2;

  /** Work counts bytes. A call may do this much, or this part of the store. */
  private static final long LEAST_WORK = 2 << 20;

  private static final int WORK_PART = 1024;
  private static final int VISIT_WORK = 64;

  private final Lists[] tables;
  private final Slabs slabs;
  private final LongLinkedOpenHashSet[] marked;
  private final int buckets;

  /** The sweep has this many buckets left, of all the tables. */
  private int unswept;

  /** One long row or bucket leaves a debt. */
  private long credit;

  private long gapsBeforeSweep;

  /** What a sweep has failed to win, as when each block takes just over half a slab. */
  private long stubbornGaps;

  Compactor(Lists[] tables, Slabs slabs) {
    this.tables = tables;
    this.slabs = slabs;
    marked =
        Stream.generate(LongLinkedOpenHashSet::new)
            .limit(tables.length)
            .toArray(LongLinkedOpenHashSet[]::new);
    buckets = tables[0].buckets.length();
  }

  void mark(Lists feeds, long row) {
    marked[feeds.table.id()].add(row);
  }

  /** Whether a call would do nothing, even in an idle store. */
  boolean isDone() {
    return !slabs.hasClosed()
        && !hasGaps(IDLE_GAP_PART)
        && Stream.of(marked).allMatch(LongLinkedOpenHashSet::isEmpty);
  }

  void work(Appender appender, boolean isIdle) {
    credit = Math.min(credit, 0) + Math.max(LEAST_WORK, slabs.bytes() / WORK_PART);
    if (!slabs.hasClosed()) {
      planSweep(isIdle ? IDLE_GAP_PART : BUSY_GAP_PART);
    }
    for (Lists lists : tables) {
      LongLinkedOpenHashSet rows = marked[lists.table.id()];
      while (credit > 0 && !rows.isEmpty()) {
        long row = rows.removeFirstLong();
        credit -= VISIT_WORK + appender.rewrite(lists, lists.newest(lists.hash(row, 0), row, 0));
      }
    }
    while (credit > 0 && unswept > 0) {
      unswept--;
      Lists lists = tables[unswept / buckets];
      for (long slot : lists.buckets.get(unswept % buckets)) {
        if (isInClosedSlab(lists, (int) slot)) {
          credit -= appender.rewrite(lists, (int) slot);
        }
      }
    }
  }

  private void planSweep(int gapPart) {
    boolean hasFailed = gapsBeforeSweep > 0 && slabs.gapBytes() >= gapsBeforeSweep;
    stubbornGaps = hasFailed ? gapsBeforeSweep : Math.min(stubbornGaps, slabs.gapBytes());
    gapsBeforeSweep = 0;
    if (hasGaps(gapPart)) {
      gapsBeforeSweep = slabs.gapBytes();
      slabs.closeEmptiest(partOfSlabs(MOVED_PART));
    }
    unswept = slabs.hasClosed() ? tables.length * buckets : 0;
  }

  private boolean hasGaps(int part) {
    return slabs.gapBytes() - stubbornGaps > partOfSlabs(part);
  }

  private long partOfSlabs(int part) {
    return Math.max(slabs.bytes() / part, (long) LEAST_SLABS * slabs.slabBytes());
  }

  private boolean isInClosedSlab(Lists lists, int top) {
    int block = top;
    for (; block != 0 && !slabs.isClosed(block); block = lists.below(block)) {
      credit -= lists.byRow ? VISIT_WORK : 1;
    }
    return block != 0;
  }
}
