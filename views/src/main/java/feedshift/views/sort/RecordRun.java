package feedshift.views.sort;

import feedshift.engine.Touches;
import java.lang.foreign.MemorySegment;

/** A place in one run of records, which is an array or comes in blocks. */
final class RecordRun {
  /** Gives a run's blocks in turn. */
  @FunctionalInterface
  interface Source {
    /** Fills the start of the array, and returns how many fields that was, or 0 at the end. */
    int read(long[] into);
  }

  private static final int LINE_FIELDS = Touches.LINE_BYTES / Long.BYTES;
  private static final int TOUCHED_FIELDS = 32 * LINE_FIELDS;

  final long[] fields;

  /** Where the current record starts. */
  int at;

  private final Source blocks;
  private int end;
  private int touchedEnd;

  RecordRun(long[] fields, int end) {
    this.fields = fields;
    this.end = end;
    blocks = _ -> 0;
  }

  RecordRun(Source blocks, int blockFields) {
    this.blocks = blocks;
    fields = new long[blockFields];
  }

  /** The buffer holds one block, and other runs may share it. */
  RecordRun(ScratchFile.Reader blocks, byte[] buffer) {
    this(into -> read(blocks, buffer, into), buffer.length / Long.BYTES);
  }

  private static int read(ScratchFile.Reader blocks, byte[] buffer, long[] into) {
    int length = blocks.blocksLeft() == 0 ? 0 : blocks.read(buffer);
    MemorySegment.copy(MemorySegment.ofArray(buffer), 0, MemorySegment.ofArray(into), 0, length);
    return length / Long.BYTES;
  }

  /** Where the current block ends. */
  int end() {
    return end;
  }

  /** Moves on by so many fields. False at the run's end. */
  boolean advance(int by) {
    at += by;
    return at < touchedEnd || ((at < end || load()) && touch());
  }

  /** The processor follows only a few streams by itself, and a merge may have hundreds. */
  private boolean touch() {
    touchedEnd = Math.min(end, at + TOUCHED_FIELDS);
    long sum = 0;
    for (int field = at; field < touchedEnd; field += LINE_FIELDS) {
      sum += fields[field];
    }
    Touches.keep(sum);
    return true;
  }

  private boolean load() {
    at = 0;
    touchedEnd = 0;
    end = blocks.read(fields);
    return end > 0;
  }
}
