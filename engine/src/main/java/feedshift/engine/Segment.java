package feedshift.engine;

import java.util.Arrays;

/** A stretch of one table's blocks in a memory run, with an index and a filter of its own. */
final class Segment {
  private final KeyIndex keys;
  private final int[] offsets;
  private final long[] filter;
  private final byte[] memory;

  /** Copies the draft, and its blocks from the start of the array. */
  Segment(SegmentDraft draft, byte[] blocks) {
    keys = new KeyIndex(draft.rows.toLongArray(), draft.columns.toLongArray());
    offsets = draft.offsets.toIntArray();
    filter = Filter.build(draft.hashes);
    memory = Arrays.copyOf(blocks, draft.blockBytes() + BlockWriter.SLACK);
  }

  /** Each block's first row, with its first column if the row began in an earlier block. */
  KeyIndex keys() {
    return keys;
  }

  /** Where each block starts in the segment, and then where the last one ends. */
  int[] offsets() {
    return offsets;
  }

  long[] filter() {
    return filter;
  }

  byte[] memory() {
    return memory;
  }

  int blocks() {
    return offsets.length - 1;
  }

  long heapBytes() {
    return keys.bytes()
        + (long) Integer.BYTES * offsets.length
        + (long) Long.BYTES * filter.length
        + memory.length;
  }
}
