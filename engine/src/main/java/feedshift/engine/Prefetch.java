package feedshift.engine;

import java.util.Arrays;
import java.util.List;

/**
 * Brings into the processor's cache what a group of gets will read. A get is a chain of cache
 * misses: filter, index, block. Taking each step for all keys at once lets the misses overlap.
 */
final class Prefetch {
  /** Enough misses to keep a core's memory requests full. */
  private static final int MOST_PLACES = 64;

  private static final int LINE_BYTES = 64;
  private static final int MOST_BLOCK_BYTES = 1024;
  private static final ThreadLocal<Prefetch> OWN = ThreadLocal.withInitial(Prefetch::new);

  private final BlockRun[] runs = new BlockRun[MOST_PLACES];
  private final Segment[] segments = new Segment[MOST_PLACES];
  private final long[] rows = new long[MOST_PLACES];
  private final long[] columns = new long[MOST_PLACES];
  private final long[] hashes = new long[MOST_PLACES];
  private final int[] places = new int[MOST_PLACES];
  private final int[] blocks = new int[MOST_PLACES];

  /** Takes what was read, so that the compiler keeps the reads. */
  @SuppressWarnings("UnusedVariable")
  private long touched;

  private Prefetch() {}

  static void of(List<? extends Run> runs, CellKeys keys) {
    Prefetch own = OWN.get();
    int size = 0;
    for (int key = 0; key < keys.size(); key++) {
      Table table = keys.table(key);
      long row = keys.row(key);
      long column = keys.column(key);
      long hash = Filter.hash(table, row, column);
      for (int i = 0; i < runs.size(); i++) {
        if (runs.get(i) instanceof BlockRun run && run.content(table) instanceof RunTable content) {
          own.runs[size] = run;
          own.segments[size] = content.segment(content.segmentOf(row, column));
          own.rows[size] = row;
          own.columns[size] = column;
          own.hashes[size] = hash;
          if (++size == MOST_PLACES) {
            own.fetch(size);
            size = 0;
          }
        }
      }
    }
    own.fetch(size);
  }

  private void fetch(int size) {
    long sum = 0;
    for (int i = 0; i < size; i++) {
      sum += Filter.touch(segments[i].filter(), hashes[i]);
    }
    int found = 0;
    for (int i = 0; i < size; i++) {
      places[found] = i;
      found += Filter.probe(segments[i].filter(), hashes[i]);
    }
    for (int i = 0; i < found; i++) {
      blocks[i] = segments[places[i]].keys().near(rows[places[i]]);
    }
    for (int i = 0; i < found; i++) {
      Segment segment = segments[places[i]];
      sum +=
          segment.keys().row(blocks[i])
              + segment.keys().column(blocks[i])
              + segment.offsets()[blocks[i]];
    }
    for (int i = 0; i < found; i++) {
      blocks[i] = segments[places[i]].keys().floor(rows[places[i]], columns[places[i]]);
    }
    for (int i = 0; i < found; i++) {
      sum += touchBlock(runs[places[i]], segments[places[i]], blocks[i]);
    }
    touched = sum;
    Arrays.fill(runs, 0, size, null);
    Arrays.fill(segments, 0, size, null);
  }

  private static long touchBlock(BlockRun run, Segment segment, int block) {
    int start = segment.offsets()[block];
    int end = Math.min(segment.offsets()[block + 1], start + MOST_BLOCK_BYTES);
    if (run instanceof FileRun file) {
      return file.touch(segment.position() + start, end - start, LINE_BYTES);
    }
    long sum = 0;
    for (int at = start; at < end; at += LINE_BYTES) {
      sum += segment.memory()[at];
    }
    return sum;
  }
}
