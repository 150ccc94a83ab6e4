package feedshift.liststore;

import feedshift.runtime.SecretHash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenCustomHashSet;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Gives memory back, a little in each call. It joins feeds whose removals and markers void entries,
 * makes the {@link CellSums} that were put off, and empties sparse pages by moving their blocks. A
 * busy store with room to spare puts up with more of both, since its appends join rows and fill
 * gaps anyway.
 */
final class Compactor {
  /** About what a removal and its entry take. */
  private static final int VOID_BYTES = 26;

  /**
   * The parts of a store that void entries and gaps may take. A sweep may rewrite all of it, so a
   * busy store waits until that wins much, however short its pages are.
   */
  private static final int BUSY_VOID_PART = 20;

  private static final int IDLE_VOID_PART = 512;
  private static final int BUSY_GAP_PART = 8;
  private static final int SPARSEST_GAP_PART = 8;

  /** The newest pages are never full. */
  private static final int MOST_SPARSE_PAGES = 2;

  /** Work counts bytes. A call may do this much, or this part of the store. */
  private static final long LEAST_WORK = 512 << 10;

  private static final long LEAST_IDLE_WORK = 2 << 20;

  private static final int WORK_PART = 1024;

  /** While pages are short it does more, and the lag that this adds slows the writers. */
  private static final int SHORT_WORK_PART = 256;

  static final int VISIT_WORK = 64;

  /** Feeds with markers are joined at once, for their readers. A sweep finds any beyond these. */
  private static final int LEAST_MARKED = 512;

  private static final int BYTES_PER_MARK = 32 << 10;

  private final Blocks blocks;
  private final Allocator allocator;
  private final Index[] tables;
  private final LongLinkedOpenCustomHashSet[] marked;
  private final CellSums cells;
  private final Appender appender;

  /** Where the sweep for void entries stands. It is over at the end of the tables. */
  private int sweptTables;

  private long sweptHashes;

  /** Whether it goes on even in a busy store. */
  private boolean isSweepDue;

  private int nextPage;

  /** One long row leaves a debt. */
  private long credit;

  Compactor(Blocks blocks, Index[] tables) {
    this.blocks = blocks;
    this.tables = tables;
    allocator = blocks.allocator;
    marked =
        Stream.generate(() -> new LongLinkedOpenCustomHashSet(0, SecretHash.IDS))
            .limit(tables.length)
            .toArray(LongLinkedOpenCustomHashSet[]::new);
    cells = new CellSums(blocks, tables);
    appender = new Appender(blocks, tables, cells, this::mark);
    sweptTables = tables.length;
  }

  Appender appender() {
    return appender;
  }

  private void mark(Index feeds, long row) {
    if (marked[feeds.table.id()].size() < LEAST_MARKED + allocator.heldBytes() / BYTES_PER_MARK) {
      marked[feeds.table.id()].add(row);
    } else {
      isSweepDue = true;
    }
  }

  /** What joining all feeds would free at least. */
  long voidBytes() {
    return VOID_BYTES * appender.voids();
  }

  /** Whether a call would do nothing, even in an idle store. */
  boolean isDone() {
    return sweptTables == tables.length
        && !isSweepDue
        && cells.isDone()
        && !hasVoids(true)
        && !hasGaps(true)
        && Stream.of(marked).allMatch(LongLinkedOpenCustomHashSet::isEmpty);
  }

  void work(boolean isIdle) {
    boolean isEager = isIdle || blocks.pages.isShort();
    credit =
        Math.min(credit, 0)
            + Math.max(
                isIdle ? LEAST_IDLE_WORK : LEAST_WORK,
                allocator.heldBytes() / (blocks.pages.isShort() ? SHORT_WORK_PART : WORK_PART));
    if (isIdle && blocks.pages.spareBytes(Pages.Use.LONG_JOIN) <= 0) {
      winPages();
    }
    joinMarked();
    // Neither job may starve the other.
    sweep(isIdle, hasGaps(isEager) ? credit / 2 : 0);
    emptySparsePages(
        isEager,
        isEager ? allocator::isSparse : page -> allocator.hasGapsOver(page, BUSY_GAP_PART / 2));
    credit = cells.catchUp(credit);
  }

  /**
   * Joins turn free pages into gaps, and no page can be emptied without a free one. So near the end
   * the sparsest pages go first, and may use pages that joins must leave.
   */
  private void winPages() {
    Pages.Use before = allocator.use;
    allocator.use = before == Pages.Use.RESCUE ? before : Pages.Use.BUILD;
    for (int part = 2; part <= SPARSEST_GAP_PART; part *= 2) {
      int least = part;
      emptySparsePages(true, page -> allocator.hasGapsOver(page, least));
    }
    allocator.use = before;
  }

  private boolean hasVoids(boolean isIdle) {
    return voidBytes() > allocator.takenBytes() / (isIdle ? IDLE_VOID_PART : BUSY_VOID_PART);
  }

  private boolean hasGaps(boolean isEager) {
    return allocator.sparsePages() > MOST_SPARSE_PAGES
        && (isEager || allocator.gapBytes() > allocator.heldBytes() / BUSY_GAP_PART);
  }

  private void joinMarked() {
    for (Index feeds : tables) {
      LongLinkedOpenCustomHashSet rows = marked[feeds.table.id()];
      while (credit > 0 && !rows.isEmpty()) {
        long row = rows.removeFirstLong();
        join(feeds, newest(feeds, row), true);
        int top = newest(feeds, row);
        // No count of void entries would bring a sweep back to it, as a marker counts for one.
        if (top != 0 && blocks.voids(top) > 0 && blocks.pages.hasGarbage()) {
          rows.add(row);
          return;
        }
      }
    }
  }

  private static int newest(Index feeds, long row) {
    return feeds.newest(feeds.hash(row, 0), row, 0);
  }

  private void sweep(boolean isIdle, long creditLeft) {
    isSweepDue |= hasVoids(false);
    if (sweptTables == tables.length && (isSweepDue || hasVoids(isIdle))) {
      sweptTables = 0;
    }
    while ((isIdle || isSweepDue)
        && allocator.spareBytes() > blocks.pieceBytes
        && credit > Math.max(0, creditLeft)
        && sweptTables < tables.length) {
      Index index = tables[sweptTables];
      long bucket = index.isFeed ? index.bucket(sweptHashes) : 0;
      for (int at = 0; at < Index.slots(bucket); at++) {
        join(index, (int) index.slot(bucket, at), false);
      }
      sweptHashes = (sweptHashes + Index.span(bucket)) % Index.END;
      sweptTables += sweptHashes == 0 ? 1 : 0;
    }
    isSweepDue &= sweptTables < tables.length;
  }

  private void join(Index feeds, int top, boolean isMarked) {
    if (top != 0) {
      credit -= VISIT_WORK + (blocks.voids(top) > 0 ? appender.joinAll(feeds, top, isMarked) : 0);
    }
  }

  private void emptySparsePages(boolean isEager, IntPredicate isWorthIt) {
    if (hasGaps(isEager)) {
      allocator.freeRecycled();
    }
    for (int left = allocator.pageCount(); left > 0 && credit > 0 && hasGaps(isEager); left--) {
      nextPage = (nextPage + 1) % allocator.pageCount();
      int page = allocator.page(nextPage);
      credit -= VISIT_WORK / 8;
      if (isWorthIt.test(page)) {
        try {
          IntArrayList moved = allocator.setClosed(page, true);
          for (int i = 0; i < moved.size(); i++) {
            move(moved.getInt(i));
          }
        } catch (Pages.Full _) {
          allocator.setClosed(page, false);
          return;
        }
      }
    }
  }

  /** Copies a block elsewhere and points its owner at the copy, unless it is retired. */
  private void move(int block) {
    Index index = tables[blocks.tableId(block)];
    credit -= 4 * VISIT_WORK + allocator.bytes(block);
    if (blocks.type(block) == Blocks.BUCKET) {
      index.move(block);
      return;
    }
    long row = blocks.row(block);
    long column = blocks.column(index.table, block);
    long hash = index.hash(row, column);
    int top = index.newest(hash, row, column);
    if (top == block) {
      index.put(hash, blocks.copy(block));
      blocks.retire(block);
      return;
    }
    boolean isPiece = blocks.type(block) == Blocks.PIECE;
    for (int link = top; link != 0; link = blocks.below(index.table, link)) {
      for (int owner = link; owner != 0; owner = isPiece ? blocks.more(owner) : 0) {
        credit -= VISIT_WORK;
        if ((isPiece ? blocks.more(owner) : blocks.below(index.table, owner)) == block) {
          blocks.point(
              owner, isPiece ? Blocks.MORE : Blocks.belowField(index.table), blocks.copy(block));
          blocks.retire(block);
          return;
        }
      }
    }
  }
}
