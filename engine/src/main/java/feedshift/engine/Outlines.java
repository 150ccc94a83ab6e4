package feedshift.engine;

import static feedshift.engine.OutlineCells.ENTRY_BYTES;
import static feedshift.engine.OutlineCells.MOST_ENTRIES;

import feedshift.runtime.ByteReader;
import feedshift.runtime.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads the <em>outlines</em> of a few rows at a time. An outline has each cell's column, and in
 * the place of its value a <em>gist</em> of 32 bits. The node's cache holds each file's outlines in
 * a hash index, so a row costs two memory accesses, and no filter, block or checksum.
 *
 * <p>Gists are not added up: a column appears once for each run that has it.
 */
public final class Outlines {
  private final Table table;
  private final ToIntFunction<ByteReader> gistOf;
  private final TableReader reader;
  private final @Nullable CellIndex[] indexes;
  private final long[] rows = new long[Touches.BATCH];
  private final long[] hashes = new long[Touches.BATCH];

  /** For each run and row, what {@link CellIndex#find} gives, or would give if it had an index. */
  private final long[][] places;

  private final Lines lines = new Lines();
  private final Values record = new Values(0);
  private final List<Cells> cursors = new ArrayList<>();
  private long[] columns = new long[16];
  private int[] gists = new int[16];
  private int size;

  Outlines(Table table, ToIntFunction<ByteReader> gistOf, TableReader reader) {
    this.table = table;
    this.gistOf = gistOf;
    this.reader = reader;
    indexes = new CellIndex[reader.runs()];
    Arrays.setAll(indexes, reader::outlinesOf);
    places = new long[indexes.length][Touches.BATCH];
  }

  /**
   * Finds up to {@link Touches#BATCH} rows. Each step is taken for all of them at once, so that
   * their cache misses overlap, and so do the disk reads of what the cache lacks.
   */
  public void find(long[] wanted, int count) {
    for (int i = 0; i < count; i++) {
      rows[i] = wanted[i];
      hashes[i] = table.slotHash(wanted[i], 0);
    }
    for (int run = 0; run < indexes.length; run++) {
      findIn(run, count);
    }
    lines.touch();
  }

  private void findIn(int run, int count) {
    CellIndex index = indexes[run];
    long[] found = places[run];
    if (index == null || !index.findAll(hashes, count, found)) {
      reader.screenRows(run, rows, hashes, count, found);
      return;
    }
    for (int i = 0; i < count; i++) {
      if (found[i] != CellIndex.ABSENT && !index.noteShortRecord(found[i], lines)) {
        reader.prefetchRow(run, rows[i]);
      }
    }
  }

  /** Reads the outline of one of those rows, by its number. False if the row is too long. */
  public boolean read(int number) {
    size = 0;
    for (int run = 0; run < indexes.length; run++) {
      long place = places[run][number];
      if (place != CellIndex.ABSENT && !addRun(run, place, rows[number])) {
        return false;
      }
    }
    return true;
  }

  private boolean addRun(int run, long place, long row) {
    CellIndex index = indexes[run];
    if (index != null && place > 0 && index.read(place, row, 0, record)) {
      if (record.size() == MOST_ENTRIES * ENTRY_BYTES) {
        return false;
      }
      int older = size;
      byte[] bytes = record.array();
      for (int at = 0; at < record.size(); at += ENTRY_BYTES) {
        add(Bytes.getLong(bytes, at), Bytes.getInt(bytes, at + Long.BYTES));
      }
      return endRun(older);
    }
    cursors.clear();
    reader.addCursors(run, row, cursors);
    for (Cells cells : cursors) {
      int older = size;
      do {
        add(cells.column(), gistOf.applyAsInt(cells.value()));
      } while (size < MOST_ENTRIES && cells.next() && cells.row() == row);
      if (!endRun(older)) {
        return false;
      }
    }
    return true;
  }

  private void add(long column, int gist) {
    if (size == columns.length) {
      columns = Arrays.copyOf(columns, 2 * size);
      gists = Arrays.copyOf(gists, 2 * size);
    }
    columns[size] = column;
    gists[size++] = gist;
  }

  /** Merges a run's entries into the older ones before them. False if there are too many. */
  private boolean endRun(int older) {
    int end = size;
    if (end >= MOST_ENTRIES) {
      return false;
    }
    if (older > 0 && columns[older - 1] > columns[older]) {
      // A copy of the new entries waits behind the end, while the merge goes backwards.
      for (int i = older; i < end; i++) {
        add(columns[i], gists[i]);
      }
      for (int to = end - 1, left = older - 1, right = size - 1; right >= end; to--) {
        int from = left >= 0 && columns[left] > columns[right] ? left-- : right--;
        columns[to] = columns[from];
        gists[to] = gists[from];
      }
      size = end;
    }
    return true;
  }

  /** The entries of the outline that was read. They are in the order of their columns. */
  public int size() {
    return size;
  }

  public long column(int entry) {
    return columns[entry];
  }

  public int gist(int entry) {
    return gists[entry];
  }
}
