package feedshift.engine;

import feedshift.engine.cache.Ring;
import java.util.BitSet;

/**
 * Asks filters about many keys that are mostly absent. It takes one run and a batch of keys at a
 * time, so that the run's directory stays in the processor's cache and the filters' misses overlap.
 */
final class Screening {
  private final Table table;
  private final long[] rows;
  private final long[] columns;
  private final long[] hashes;

  /** For each key of a batch: its segment, where the summary is cached, and its filter's line. */
  private final int[] segments;

  private final Ring[] rings;
  private final long[] positions;
  private final int[] lines;

  Screening(Table table, long[] rows, long[] columns, int count) {
    this.table = table;
    this.rows = rows;
    this.columns = columns;
    hashes = new long[count];
    segments = new int[Math.min(count, Touches.BATCH)];
    rings = new Ring[segments.length];
    positions = new long[segments.length];
    lines = new int[segments.length];
    for (int key = 0; key < count; key++) {
      hashes[key] = Filter.hash(table, rows[key], columns[key]);
    }
  }

  /** Marks the keys that the run may hold. */
  void ask(Run run, BitSet found) {
    if (run instanceof FileRun file) {
      FileTable content = file.content(table);
      for (int from = 0; content != null && from < hashes.length; from += Touches.BATCH) {
        ask(content, from, Math.min(Touches.BATCH, hashes.length - from), found);
      }
    } else if (run instanceof MemoryRun memory) {
      MemoryTable content = memory.content(table);
      for (int key = 0; content != null && key < hashes.length; key++) {
        if (content.probe(rows[key], Filter.column(table, columns[key]), hashes[key]) != 0) {
          found.set(key);
        }
      }
    } else {
      found.set(0, hashes.length);
    }
  }

  private void ask(FileTable content, int from, int count, BitSet found) {
    Directory directory = content.directory;
    for (int i = 0; i < count; i++) {
      segments[i] = directory.segmentOf(rows[from + i], Filter.column(table, columns[from + i]));
    }
    for (int i = 0; i < count; i++) {
      Ring ring = content.ringOf(segments[i]);
      long position = directory.cachedAt(segments[i]);
      int line = Filter.lineOf(directory.filterLines(segments[i]), hashes[from + i]);
      rings[i] = ring;
      positions[i] = position;
      lines[i] = ring.holds(position) ? ring.offsetOf(position) + line * Filter.LINE_BYTES : 0;
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += rings[i].bytes().get(lines[i]);
    }
    Touches.keep(sum);
    for (int i = 0; i < count; i++) {
      int key = from + i;
      if (Filter.halfRulesOut(rings[i].bytes(), lines[i], hashes[key])
          && rings[i].stillHolds(positions[i])
          && !rings[i].isAging(positions[i])) {
        continue;
      }
      int answer = content.probeSegment(segments[i], hashes[key], false);
      if (answer != 0) {
        found.set(key);
      }
      if (answer > 0) {
        content.prefetchBlockOf(rows[key], columns[key]);
      }
    }
  }
}
