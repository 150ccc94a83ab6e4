package feedshift.views.sort;

import feedshift.engine.Touches;
import java.lang.foreign.MemorySegment;
import org.jspecify.annotations.Nullable;

/** A place in one sorted run of records, which is an array or some blocks of a scratch file. */
final class RecordRun {
  private static final int LINE_FIELDS = Touches.LINE_BYTES / Long.BYTES;
  private static final int TOUCHED_FIELDS = 32 * LINE_FIELDS;

  final long[] fields;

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
