package feedshift.engine;

import feedshift.engine.cache.Partition;
import feedshift.engine.cache.Values;
import feedshift.runtime.ByteReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Point and row reads of one table in a snapshot. Cursors are made when first needed, and kept. */
final class TableReader {
  /** What {@link #findCandidates} gives while a filter is on its way from the disk. */
  static final int COLD = -1;

  final Table table;
  final long version;

  /** Null if the table's cells are not cached. */
  final @Nullable CellCache cache;

  private final List<? extends Run> runs;
  private final @Nullable MemoryTable[] inMemory;
  private final @Nullable FileTable[] inFiles;
  private final @Nullable Cells[] cursors;
  private final int[] candidates;
  private final List<Cells> rowCursors = new ArrayList<>();
  private final Values cached = new Values(0);
  private final ByteReader cachedValue = new ByteReader();
  private @Nullable CellSum sum;

  TableReader(Table table, List<? extends Run> runs, @Nullable CellCache cache, long version) {
    this.table = table;
    this.runs = runs;
    this.cache = CellCache.covers(table) ? cache : null;
    this.version = version;
    inMemory = new MemoryTable[runs.size()];
    inFiles = new FileTable[runs.size()];
    cursors = new Cells[runs.size()];
    candidates = new int[runs.size()];
    for (int i = 0; i < cursors.length; i++) {
      inMemory[i] = runs.get(i) instanceof MemoryRun run ? run.content(table) : null;
      inFiles[i] = runs.get(i) instanceof FileRun run ? run.content(table) : null;
    }
  }

  @Nullable ByteReader get(long row, long column) {
    if (cache != null) {
      cached.truncate(0);
      int length = cache.read(cache.hash(table, row, column), table, row, column, version, cached);
      if (length != Partition.MISS) {
        cache.count(1, 0);
        return length == Partition.ABSENT ? null : cachedValue.wrap(cached.array(), 0, length);
      }
    }
    return get(row, column, candidates, 0, start(row, column));
  }

  /** Adds up a key's values in the runs that {@link #findCandidates} listed. */
  @Nullable ByteReader get(long row, long column, int[] listed, int from, int to) {
    ByteReader value = null;
    for (int i = from; i < to; i++) {
      Cells cells = cursor(listed[i]);
      if (cells.seek(row, column) && cells.row() == row && cells.column() == column) {
        value = value == null ? cells.value() : sum().add(value, cells.value());
      }
    }
    if (cache != null) {
      cache.count(0, 1);
      cache.fill(cache.hash(table, row, column), table, row, column, version, value);
    }
    return value;
  }

  List<Cells> row(long row) {
    if (!table.readByRow()) {
      throw new IllegalArgumentException(table.name() + " is not read by row");
    }
    rowCursors.clear();
    int count = start(row, 0);
    for (int i = 0; i < count; i++) {
      Cells cells = cursor(candidates[i]);
      if (cells.seek(row, 0) && cells.row() == row) {
        rowCursors.add(cells);
      }
    }
    return rowCursors;
  }

  /** Lists one key's candidates, and starts the reads of all runs before it waits for any. */
  private int start(long row, long column) {
    int count = findCandidates(row, column, candidates, 0, false);
    if (count == COLD) {
      count = findCandidates(row, column, candidates, 0, true);
    }
    if (count > 1) {
      tryBlocks(row, column, candidates, 0, count);
    }
    return count;
  }

  int runCount() {
    return cursors.length;
  }

  /**
   * Lists the runs that may hold a key, from a place on, and returns the list's end or COLD. It
   * asks all filters before any block is read, so that their misses overlap.
   */
  int findCandidates(long row, long column, int[] into, int from, boolean mayWait) {
    long hash = Filter.hash(table, row, column);
    long filterColumn = Filter.column(table, column);
    int count = from;
    int answers = 0;
    for (int i = 0; i < cursors.length; i++) {
      MemoryTable memory = inMemory[i];
      FileTable file = inFiles[i];
      into[count] = i;
      if (memory != null) {
        count += memory.probe(row, filterColumn, hash);
      } else if (file != null) {
        int answer = file.probe(row, filterColumn, hash, mayWait);
        count += answer & 1;
        answers |= answer;
      } else if (runs.get(i).mayContain(table, row, column)) {
        count++;
      }
    }
    return answers == FileTable.COLD ? COLD : count;
  }

  /** Loads the key's blocks in the listed runs, or starts their reads. True if all are loaded. */
  boolean tryBlocks(long row, long column, int[] listed, int from, int to) {
    boolean areLoaded = true;
    for (int i = from; i < to; i++) {
      if (inFiles[listed[i]] != null) {
        areLoaded &= ((FileCursor) cursor(listed[i])).tryBlockOf(row, column);
      }
    }
    return areLoaded;
  }

  void prefetchBlocks(long row, long column, int[] listed, int from, int to) {
    for (int i = from; i < to; i++) {
      FileTable file = inFiles[listed[i]];
      if (file != null) {
        file.prefetchBlockOf(row, column);
      }
    }
  }

  long touchIndex(int run, long row, long column) {
    MemoryTable content = inMemory[run];
    return content == null ? 0 : content.touchIndex(row, column);
  }

  long touchBlock(int run, long row, long column) {
    MemoryTable content = inMemory[run];
    return content == null ? 0 : content.touchBlock(row, column);
  }

  private Cells cursor(int run) {
    Cells cells = cursors[run];
    if (cells == null) {
      cells = runs.get(run).cells(table);
      cursors[run] = cells;
    }
    return cells;
  }

  private CellSum sum() {
    if (sum == null) {
      sum = new CellSum((Table.CellMerger) table.merger());
    }
    return sum;
  }
}
