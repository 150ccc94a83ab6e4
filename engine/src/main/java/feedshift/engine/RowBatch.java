package feedshift.engine;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a few rows of one table are, for reads that follow in the same order. It asks one run
 * about all rows at a time, and takes each step for all of them at once, so that its cache misses
 * overlap. A read then asks no filter and no index again.
 */
final class RowBatch {
  /** What {@link #runsOf} gives for a row that is not the batch's next. */
  static final long UNKNOWN = -1;

  private final long[] rows = new long[Touches.BATCH];
  private final long[] hashes = new long[Touches.BATCH];

  /** For each row, a bit for each run that may hold it. */
  private final long[] holders = new long[Touches.BATCH];

  /** For each file and row with such a bit, the row's first block. */
  private final Summary.Block[] @Nullable [] blocks;

  private final int[] segments = new int[Touches.BATCH];
  private final long[] filterLines = new long[Touches.BATCH];
  private final int[] passed = new int[Touches.BATCH];
  private final Lines lines = new Lines();
  private int count;
  private int next;

  /** Takes fewer runs than a long has bits. */
  RowBatch(int runs) {
    blocks = new Summary.Block[runs][];
  }

  void start(Table table, long[] wanted, int size) {
    System.arraycopy(wanted, 0, rows, 0, size);
    Arrays.fill(holders, 0);
    for (int i = 0; i < size; i++) {
      hashes[i] = Filter.hash(table, rows[i], 0);
    }
    count = size;
    next = size;
  }

  /** Every run has answered. */
  void finish() {
    lines.touch();
    next = 0;
  }

  void ask(int run, MemoryTable table) {
    for (int i = 0; i < count; i++) {
      long[] filter = table.filterOf(rows[i], Long.MAX_VALUE);
      if (Filter.probeStart(filter, hashes[i]) != 0) {
        holders[i] |= (long) Filter.probe(filter, hashes[i]) << run;
      }
    }
  }

  /** False if the cache lacks some of the file's summaries. */
  boolean ask(int run, FileTable file) {
    Directory directory = file.directory;
    long stamp = file.summaries.stamp();
    if (!file.holdsSummary(directory.size() - 1)) {
      return false;
    }
    long summaries = file.summaries.bytes.address();
    directory.findFilterLines(rows, hashes, count, segments, filterLines);
    int left = 0;
    for (int i = 0; i < count; i++) {
      passed[left] = i;
      left += Filter.probeStart(summaries + filterLines[i], hashes[i]);
    }
    int found = 0;
    for (int at = 0; at < left; at++) {
      int i = passed[at];
      passed[found] = i;
      found += Filter.probeRest(summaries + filterLines[i], hashes[i]);
    }
    if (found > 0) {
      locate(run, file, found);
    }
    if (!file.summaries.isValid(stamp)) {
      return false;
    }
    for (int at = 0; at < found; at++) {
      holders[passed[at]] |= 1L << run;
      file.expect(blocksOf(run)[passed[at]], lines);
    }
    return true;
  }

  private void locate(int run, FileTable file, int found) {
    Directory directory = file.directory;
    for (int at = 0; at < found; at++) {
      int i = passed[at];
      if (directory.rowOf(segments[i]) == rows[i]) {
        // The filter was that of the row's last segment.
        segments[i] = directory.segmentOf(rows[i], 0);
      }
      Summary.noteIndex(file.summaries.bytes, directory, segments[i], rows[i], lines);
    }
    lines.touch();
    Summary.Block[] into = blocksOf(run);
    for (int at = 0; at < found; at++) {
      int i = passed[at];
      Summary.describeRow(file.summaryBytes, directory, segments[i], rows[i], into[i]);
    }
  }

  private Summary.Block[] blocksOf(int run) {
    Summary.Block[] ofRun = blocks[run];
    if (ofRun == null) {
      ofRun = new Summary.Block[Touches.BATCH];
      Arrays.setAll(ofRun, _ -> new Summary.Block());
      blocks[run] = ofRun;
    }
    return ofRun;
  }

  /** Moves on to a row, and gives a bit for each run that may hold it. */
  long runsOf(long row) {
    for (int i = next; i < count; i++) {
      if (rows[i] == row) {
        next = i;
        return holders[i];
      }
    }
    return UNKNOWN;
  }

  /** That row's first block in one of those runs, which is a file. */
  Summary.Block blockIn(int run) {
    return blocksOf(run)[next];
  }
}
