package feedshift.views.sort;

import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** A place in one sorted run of records, which is an array or some blocks of a scratch file. */
final class RecordRun {
  private static final int FIELDS_PER_LINE = 8;
  private static final int FIELDS_AHEAD = 16 * FIELDS_PER_LINE;

  final long[] fields;

  /** Keeps the compiler from dropping the reads ahead. */
  long touched;

  /** Where the current record starts. */
  int at;

  private final ScratchFile.@Nullable Reader blocks;
  private final byte[] buffer;
  private int end;
  private int touchedEnd;

  RecordRun(long[] fields, int end) {
    this.fields = fields;
    this.end = end;
    blocks = null;
    buffer = new byte[0];
  }

  /** The buffer holds one block, and other runs may share it. */
  RecordRun(ScratchFile.Reader blocks, byte[] buffer) {
    this.blocks = blocks;
    this.buffer = buffer;
    fields = new long[buffer.length / Long.BYTES];
  }

  /** Moves on by so many fields. False at the run's end. */
  boolean advance(int by) {
    at += by;
    return at < touchedEnd || touchNext();
  }

  /**
   * The processor cannot foresee the reads of dozens of runs at once, so a run reads a little of
   * each of its next lines, and their misses overlap. See {@link feedshift.engine.Touches}.
   */
  private boolean touchNext() {
    if (at >= end && !load()) {
      return false;
    }
    touchedEnd = Math.min(end, at + FIELDS_AHEAD);
    long sum = 0;
    for (int field = at; field < touchedEnd; field += FIELDS_PER_LINE) {
      sum += fields[field];
    }
    touched = sum;
    return true;
  }

  private boolean load() {
    if (blocks == null || blocks.blocksLeft() == 0) {
      return false;
    }
    int length = blocks.read(buffer);
    MemorySegment.copy(MemorySegment.ofArray(buffer), 0, MemorySegment.ofArray(fields), 0, length);
    at = 0;
    end = length / Long.BYTES;
    return true;
  }
}
