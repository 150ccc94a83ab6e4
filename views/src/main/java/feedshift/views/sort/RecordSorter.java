package feedshift.views.sort;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An external merge sort of {@link Records}. Whenever its memory is full, it sorts what it holds
 * and writes that to a scratch file as one run.
 */
public final class RecordSorter implements AutoCloseable {
  private static final int MOST_BLOCK_BYTES = 256 << 10;

  /** So many runs can be merged in the sorter's own memory. */
  private static final int BLOCKS_IN_MEMORY = 256;

  private static final int LEAST_RECORDS = 16;

  private final int width;
  private final int keys;
  private final Workspace space;
  private final int mostRecords;
  private final int blockRecords;

  /** The block after each run. */
  private final IntArrayList runEnds = new IntArrayList(0);

  private Records records;
  private @Nullable ScratchFile file;

  /** Sorts records of {@code width} fields by the first {@code keys}, which are not negative. */
  public RecordSorter(int width, int keys, Workspace space) {
    this.width = width;
    this.keys = keys;
    this.space = space;
    int recordBytes = width * Long.BYTES;
    // The array may have grown by half too much, and sorting takes a second one.
    long fitting = space.memoryBytes() / 5 * 2 / recordBytes;
    mostRecords =
        space.scratch() == null
            ? Integer.MAX_VALUE
            : Math.clamp(fitting, LEAST_RECORDS, Integer.MAX_VALUE / 2 / width);
    long blockBytes = Math.min(MOST_BLOCK_BYTES, space.memoryBytes() / BLOCKS_IN_MEMORY);
    blockRecords = (int) Math.max(LEAST_RECORDS / 2, blockBytes / recordBytes);
    records = new Records(width, 0);
  }

  /** Adds a record with its first two fields. {@link #set} gives it the others. */
  public RecordSorter add(long first, long second) {
    if (records.size() == mostRecords) {
      endRun();
    }
    records.add(first, second);
    return this;
  }

  /** Sets a field of the record that was added last. */
  public RecordSorter set(int field, long value) {
    records.set(records.size() - 1, field, value);
    return this;
  }

  /** Ends the adding, and gives the records in order. The cursor is good until the close. */
  public RecordCursor sorted() {
    if (file == null) {
      records.sort(keys, space.pacer());
      return new RecordCursor(
          List.of(new RecordRun(records.fields(), records.size() * width)), width, keys);
    }
    endRun();
    records = new Records(width, 0);
    List<RecordRun> runs = new ArrayList<>();
    byte[] buffer = new byte[blockRecords * width * Long.BYTES];
    long readAhead = space.memoryBytes() / runEnds.size() - buffer.length;
    for (int run = 0; run < runEnds.size(); run++) {
      int first = run == 0 ? 0 : runEnds.getInt(run - 1);
      runs.add(new RecordRun(file.new Reader(first, runEnds.getInt(run), readAhead), buffer));
    }
    return new RecordCursor(runs, width, keys);
  }

  /** Writes what it holds to the scratch file as one run. The workspace must have scratch files. */
  public void endRun() {
    if (file == null) {
      file = Objects.requireNonNull(space.scratch()).newFile();
    }
    records.sort(keys, space.pacer());
    MemorySegment all = MemorySegment.ofArray(records.fields());
    byte[] block = new byte[blockRecords * width * Long.BYTES];
    long end = (long) records.size() * width * Long.BYTES;
    ScratchFile.Writer out = file.new Writer(space.memoryBytes() / 8);
    for (long at = 0; at < end; at += block.length) {
      int length = (int) Math.min(block.length, end - at);
      MemorySegment.copy(all, at, MemorySegment.ofArray(block), 0, length);
      out.append(block, length);
      space.pacer().step();
    }
    out.flush();
    runEnds.add(file.blocks());
    records.truncate(0);
  }

  @Override
  public void close() {
    records = new Records(width, 0);
    if (file != null) {
      file.close();
      file = null;
    }
  }
}
