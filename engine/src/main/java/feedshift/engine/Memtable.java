package feedshift.engine;

import static feedshift.engine.RecordLog.NONE;

import feedshift.runtime.ByteReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects a store's small runs until they are flushed, in the place of merging them over and over.
 * A cell is written once, to a {@link RecordLog}, and a {@link RecordIndex} leads to each key's
 * newest record. That is sorted only once, for the flush.
 *
 * <p>A record links to its key's previous one, so every earlier state stays readable, as a {@link
 * MemtableRun}. In a table that is read by cell, a record has the key's whole sum so far. In one
 * that is read by row, it has only what a step has added: see {@link RowParts}.
 *
 * <p>One thread at a time adds runs.
 */
final class Memtable {
  /** So many parts of a row are joined, since a read has to compare them all for each entry. */
  private static final int JOINED_PARTS = 16;

  private static final int LEAST_SLOTS = 8;

  /** Stands for this without keeping it on the heap. */
  final Object stamp = new Object();

  private final List<Table> tables;
  private final RecordLog log = new RecordLog();
  private final @Nullable RecordIndex[] indexes;
  private final long[] hashes = new long[Touches.BATCH];
  private final int[] guesses = new int[Touches.BATCH];
  private final BlockWriter part = new BlockWriter();
  private final ByteReader older = new ByteReader();
  private boolean isSpoiled;

  Memtable(List<Table> tables) {
    this.tables = tables;
    indexes = new RecordIndex[tables.stream().mapToInt(Table::id).max().orElse(0) + 1];
  }

  /** False once it is too large for its addresses, or has failed halfway through a run. */
  boolean takesMore() {
    return !isSpoiled && !log.isFull();
  }

  /** Adds a run, and returns the sum of all that have been added. */
  MemtableRun add(MemoryRun run) {
    isSpoiled = true;
    long bytes = 0;
    for (Table table : tables) {
      if (run.content(table) != null) {
        add(table, run);
      }
      RecordIndex index = indexes[table.id()];
      bytes += index == null ? 0 : (long) Long.BYTES * index.slots();
    }
    isSpoiled = false;
    return new MemtableRun(this, indexes.clone(), log.end(), bytes + log.bytes());
  }

  /** One cursor goes a batch ahead of the other, so that the keys' cache misses overlap. */
  private void add(Table table, MemoryRun run) {
    Cells ahead = run.cells(table);
    Cells cells = run.cells(table);
    CellSum sum = table.readByRow() ? null : new CellSum((Table.CellMerger) table.merger());
    RecordIndex index = indexes[table.id()];
    index = index == null ? new RecordIndex(table, log, LEAST_SLOTS) : index;
    for (boolean hasMore = ahead.next() && cells.next(); hasMore; ) {
      int count = 0;
      for (; hasMore && count < hashes.length; count++) {
        long row = ahead.row();
        hashes[count] = Filter.hash(table, row, ahead.column());
        do {
          hasMore = ahead.next();
        } while (hasMore && table.readByRow() && ahead.row() == row);
      }
      index = index.withRoomFor(count);
      touch(index, count);
      if (sum == null) {
        addRows(index, cells, count);
      } else {
        addCells(index, cells, count, sum);
      }
    }
    indexes[table.id()] = index;
  }

  private void touch(RecordIndex index, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += index.touchSlot(hashes[i]);
    }
    int found = 0;
    for (int i = 0; i < count; i++) {
      guesses[found] = index.guess(hashes[i]);
      found += Integer.signum(guesses[found]);
    }
    for (int i = 0; i < found; i++) {
      sum += log.touch(guesses[i]);
    }
    Touches.keep(sum);
  }

  private void addCells(RecordIndex index, Cells cells, int count, CellSum sum) {
    for (int i = 0; i < count; i++, cells.next()) {
      int slot = index.find(cells.row(), cells.column(), hashes[i]);
      int previous = index.recordIn(slot, Integer.MAX_VALUE);
      ByteReader value = cells.value();
      if (previous != NONE) {
        older.wrap(log.pageOf(previous), RecordLog.valueAt(previous), log.length(previous));
        value = sum.add(older, value);
      }
      int record =
          log.add(
              cells.row(),
              cells.column(),
              previous,
              value.array(),
              value.position(),
              value.remaining());
      index.set(slot, cells.row(), hashes[i], record);
    }
  }

  private void addRows(RecordIndex index, Cells cells, int count) {
    for (int i = 0; i < count; i++) {
      long row = cells.row();
      long lastColumn = 0;
      part.clear();
      do {
        ByteReader value = cells.value();
        part.add(
            0, cells.column() - lastColumn, value.array(), value.position(), value.remaining());
        lastColumn = cells.column();
      } while (cells.next() && cells.row() == row);
      int slot = index.find(row, 0, hashes[i]);
      int previous = index.recordIn(slot, Integer.MAX_VALUE);
      int unjoined = previous == NONE ? 1 : RowParts.unjoined(log.word(previous)) + 1;
      int record =
          log.add(row, RowParts.word(previous, unjoined), previous, part.array(), 0, part.size());
      index.set(slot, row, hashes[i], unjoined < JOINED_PARTS ? record : join(index.table, record));
    }
  }

  /** Writes a record that stands for the newest parts of a row. */
  private int join(Table table, int newest) {
    int below = newest;
    for (int i = 0; i < JOINED_PARTS; i++) {
      below = RowParts.below(log.word(below));
    }
    BlockWriter sum = new RowParts(table, log).sum(newest, below);
    return log.add(log.row(newest), RowParts.word(below, 0), newest, sum.array(), 0, sum.size());
  }
}
