package feedshift.engine;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** The keys of the segment that a builder is writing. */
final class SegmentDraft {
  /** Each block's first row. */
  final LongArrayList rows = new LongArrayList();

  /** Each block's first column if its row began in an earlier block, and else 0. */
  final LongArrayList columns = new LongArrayList();

  /** Where each block starts in the segment, and then where the last finished one ends. */
  final IntArrayList offsets = IntArrayList.of(0);

  /** The filter's keys. */
  final LongArrayList hashes = new LongArrayList();

  int blocks() {
    return offsets.size() - 1;
  }

  int blockBytes() {
    return offsets.getInt(blocks());
  }

  int filterLines() {
    return Filter.lines(hashes.size());
  }

  void clear() {
    rows.clear();
    columns.clear();
    offsets.size(1);
    hashes.clear();
  }
}
