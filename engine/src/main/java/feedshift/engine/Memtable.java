package feedshift.engine;

import static feedshift.engine.RecordLog.NONE;

import feedshift.runtime.ByteReader;
import java.util.Arrays;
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

  /** Stands for this without keeping it on the heap. */
  final Object stamp = new Object();

  private final RecordLog log = new RecordLog();
  private final @Nullable RecordIndex[] indexes;
  private final long[] hashes = new long[Touches.BATCH];

  /** Where each key of a batch has its first cell, and then where the last one's end. */
  private final int[] starts = new int[Touches.BATCH + 1];

  private final int[] guesses = new int[Touches.BATCH];
  private final BlockWriter part = new BlockWriter();
  private final ByteReader older = new ByteReader();
  private final ByteReader added = new ByteReader();
  private final int[] usualKeys;
  private boolean isSpoiled;

  /** Takes {@link #keys} of the memtable before it, so that its indexes seldom have to grow. */
  Memtable(int[] usualKeys) {
    this.usualKeys = usualKeys;
    indexes = new RecordIndex[usualKeys.length];
  }

  /** How many keys it has, by table id. */
  int[] keys() {
    return Arrays.stream(indexes).mapToInt(index -> index == null ? 0 : index.keys()).toArray();
  }

  /** False once it is too large for its addresses, or has failed halfway through a run. */
  boolean takesMore() {
    return !isSpoiled && !log.isFull();
  }

  /** Adds a run, and returns the sum of all that have been added. */
  MemtableRun add(SmallRun run) {
    isSpoiled = true;
    run.stretches.forEach(stretch -> add(run, stretch));
    isSpoiled = false;
    long bytes = log.bytes();
    for (RecordIndex index : indexes) {
      bytes += index == null ? 0 : (long) Long.BYTES * index.slots();
    }
    return new MemtableRun(this, indexes.clone(), log.end(), bytes);
  }

  /** Takes a batch of keys at a time, so that their cache misses overlap. */
  private void add(SmallRun run, SmallRun.Stretch stretch) {
    Table table = stretch.table();
    CellSum sum = table.readByRow() ? null : new CellSum((Table.CellMerger) table.merger());
    RecordIndex index = indexes[table.id()];
    index = index == null ? new RecordIndex(table, log, usualKeys[table.id()]) : index;
    for (int cell = stretch.from(); cell < stretch.to(); ) {
      int count = 0;
      for (; cell < stretch.to() && count < hashes.length; count++) {
        long row = run.row(cell);
        starts[count] = cell;
        hashes[count] = table.slotHash(row, run.column(cell));
        do {
          cell++;
        } while (sum == null && cell < stretch.to() && run.row(cell) == row);
      }
      starts[count] = cell;
      index = index.withRoomFor(count);
      touch(index, count);
      for (int i = 0; i < count; i++) {
        if (sum == null) {
          addRow(index, run, starts[i], starts[i + 1], hashes[i]);
        } else {
          addCell(index, run, starts[i], hashes[i], sum);
        }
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

  private void addCell(RecordIndex index, SmallRun run, int cell, long hash, CellSum sum) {
    long row = run.row(cell);
    long column = run.column(cell);
    int slot = index.find(row, column, hash);
    int previous = index.recordIn(slot, Integer.MAX_VALUE);
    ByteReader value = run.value(cell, added);
    if (previous != NONE) {
      value = sum.add(log.value(previous, older), value);
    }
    int record = log.add(row, column, previous, value.array(), value.position(), value.remaining());
    index.set(slot, row, hash, record);
  }

  private void addRow(RecordIndex index, SmallRun run, int from, int to, long hash) {
    part.clear();
    for (int cell = from; cell < to; cell++) {
      ByteReader value = run.value(cell, added);
      long step = run.column(cell) - (cell == from ? 0 : run.column(cell - 1));
      part.add(0, step, value.array(), value.position(), value.remaining());
    }
    long row = run.row(from);
    int slot = index.find(row, 0, hash);
    int previous = index.recordIn(slot, Integer.MAX_VALUE);
    int unjoined = previous == NONE ? 1 : RowParts.unjoined(log.word(previous)) + 1;
    int record =
        log.add(row, RowParts.word(previous, unjoined), previous, part.array(), 0, part.size());
    index.set(slot, row, hash, unjoined < JOINED_PARTS ? record : join(index.table, record));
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
