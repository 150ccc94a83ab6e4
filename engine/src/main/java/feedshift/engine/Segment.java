package feedshift.engine;

/**
 * A stretch of one table's blocks, with an index and a filter of its own. Builders therefore hold
 * one segment's keys at a time, however large the run.
 */
final class Segment {
  private final KeyIndex keys;
  private final int[] offsets;
  private final long[] filter;
  private final long position;
  private volatile byte[] memory;

  Segment(KeyIndex keys, int[] offsets, long[] filter, byte[] memory, long position) {
    this.keys = keys;
    this.offsets = offsets;
    this.filter = filter;
    this.memory = memory;
    this.position = position;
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

  /** The blocks of a memory run, or those of a file run while they are cached; else empty. */
  byte[] memory() {
    return memory;
  }

  void setMemory(byte[] blocks) {
    memory = blocks;
  }

  /** Where the blocks start in a file run's file. */
  long position() {
    return position;
  }

  int blocks() {
    return offsets.length - 1;
  }

  int blockBytes() {
    return offsets[blocks()];
  }

  long heapBytes() {
    return keys.bytes()
        + (long) Integer.BYTES * offsets.length
        + (long) Long.BYTES * filter.length
        + memory.length;
  }
}
