package feedshift.engine;

/**
 * A stretch of one table's blocks, with an index and a filter of its own. Builders therefore hold
 * one segment's keys at a time, however large the run.
 *
 * @param keys each block's first row, with its first column if the row began in an earlier block
 * @param offsets where each block starts in the segment, and then where the last one ends
 * @param memory the blocks of a memory run; empty in a file run
 * @param position where the blocks start in a file run's file
 */
record Segment(KeyIndex keys, int[] offsets, long[] filter, byte[] memory, long position) {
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
