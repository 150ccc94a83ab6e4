package feedshift.views.sort;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An external sort of {@link Records}. Whenever its memory is full, it writes what it holds to a
 * scratch file as one run.
 *
 * <p>Few records are sorted at once, and their runs are merged. Many are only {@linkplain
 * DealtRecords dealt into buckets}. In the end each bucket is collected from all runs and sorted by
 * itself, in the processor's cache. A bucket that is too large for memory is merged from runs too.
 */
public final class RecordSorter implements AutoCloseable {
  /** The blocks of all runs should stay in the processor's cache while they are read. */
  private static final int MOST_BLOCK_BYTES = 64 << 10;

  /** So many runs can be merged in the sorter's own memory. */
  private static final int BLOCKS_IN_MEMORY = 256;

  private static final int LEAST_RECORDS = 16;

  /** Fewer records are sorted in the processor's cache as they are. */
  static final int FEWEST_DEALT = 1 << 15;

  /** So many records wait to be dealt together. */
  private static final int DEALT_AT_ONCE = 1 << 8;

  private static final int MOST_BUCKETS = 1 << 11;

  /** Each bucket has a stretch that is partly empty, so it should have room for several. */
  private static final int LEAST_BUCKET_RECORDS = 8 * DealtRecords.STRETCH_RECORDS;

  private final int width;
  private final int keys;
  private final Workspace space;
  private final int mostRecords;
  private final int blockRecords;
  private final boolean isForBuckets;
  private final boolean mayDeal;

  /** The block after each run. */
  private final IntArrayList runEnds = new IntArrayList(0);

  private Records records;
  private int mostWaiting;

  /** A sorter of buckets sorts often, so it keeps the second array that this takes. */
  private long[] spare = Records.NO_FIELDS;

  private int unpacedRecords;

  /** Once it exists, the other records only wait to be added to it. */
  private @Nullable DealtRecords dealt;

  private @Nullable RecordSorter ofBucket;
  private @Nullable ScratchFile file;

  /** Sorts records of {@code width} fields by the first {@code keys}, which are not negative. */
  public RecordSorter(int width, int keys, Workspace space) {
    this(width, keys, space, false);
  }

  private RecordSorter(int width, int keys, Workspace space, boolean isForBuckets) {
    this.isForBuckets = isForBuckets;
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
    mayDeal = !isForBuckets && mostRecords >= 2 * FEWEST_DEALT;
    mostWaiting = mayDeal ? FEWEST_DEALT : mostRecords;
    long blockBytes = Math.min(MOST_BLOCK_BYTES, space.memoryBytes() / BLOCKS_IN_MEMORY);
    blockRecords = (int) Math.max(LEAST_RECORDS / 2, blockBytes / recordBytes);
    records = new Records(width, 0);
  }

  /** Adds a record with its first two fields. {@link #set} gives it the others. */
  public RecordSorter add(long first, long second) {
    if (records.size() == mostWaiting) {
      makeRoom();
    }
    records.add(first, second);
    return this;
  }

  private void makeRoom() {
    if (!mayDeal) {
      endRun();
    } else if (dealt == null) {
      int buckets =
          Math.min(MOST_BUCKETS, Integer.highestOneBit(mostRecords / LEAST_BUCKET_RECORDS));
      dealt = new DealtRecords(records.get(0, 0), width, buckets, mostRecords, space.pacer());
      deal(dealt);
      dropRecords();
      mostWaiting = DEALT_AT_ONCE;
    } else {
      deal(dealt);
      if (!dealt.hasRoomFor(DEALT_AT_ONCE)) {
        endRun();
      }
    }
  }

  private void deal(DealtRecords into) {
    into.addAll(records.fields(), records.size() * width);
    records.truncate(0);
  }

  private void dropRecords() {
    records = new Records(width, 0);
    spare = Records.NO_FIELDS;
  }

  /** Sets a field of the record that was added last. */
  public RecordSorter set(int field, long value) {
    records.set(records.size() - 1, field, value);
    return this;
  }

  /** Ends the adding, and gives the records in order. The cursor is good until the close. */
  public RecordCursor sorted() {
    if (dealt == null) {
      Iterator<List<RecordRun>> once = List.of(runs(space.memoryBytes())).iterator();
      return new RecordCursor(() -> once.hasNext() ? once.next() : List.of(), width, keys);
    }
    deal(dealt);
    int shift = dealt.shift();
    List<RecordRun> runs = new ArrayList<>(runs(space.memoryBytes() / 2));
    RecordSorter bucket = new RecordSorter(width, keys, space.part(2), true);
    ofBucket = bucket;
    return new RecordCursor(() -> bucket.sortNextBucket(runs, shift), width, keys);
  }

  /** Ends the adding. The runs' readers take up to so much memory. */
  private List<RecordRun> runs(long readerBytes) {
    if (file == null) {
      return List.of(held());
    }
    endRun();
    dropRecords();
    dealt = null;
    List<RecordRun> runs = new ArrayList<>();
    byte[] buffer = new byte[blockRecords * width * Long.BYTES];
    long readAhead = readerBytes / runEnds.size() - buffer.length;
    for (int run = 0; run < runEnds.size(); run++) {
      int first = run == 0 ? 0 : runEnds.getInt(run - 1);
      runs.add(new RecordRun(file.new Reader(first, runEnds.getInt(run), readAhead), buffer));
    }
    return runs;
  }

  /** The records in memory, as a run. */
  private RecordRun held() {
    if (dealt != null) {
      deal(dealt);
      return dealt.inOrder(blockRecords);
    }
    long[] used = records.sort(keys, space.pacer(), spare);
    spare = isForBuckets ? used : spare;
    return new RecordRun(records.fields(), records.size() * width);
  }

  /**
   * Starts anew with the lowest bucket that is left in another sorter's runs. Returns its own runs
   * of that, or none at the end.
   */
  private List<RecordRun> sortNextBucket(List<RecordRun> runs, int shift) {
    closeFile();
    records.truncate(0);
    runs.removeIf(run -> !run.advance(0));
    if (runs.isEmpty()) {
      return List.of();
    }
    long highest = Long.MAX_VALUE;
    for (RecordRun run : runs) {
      highest = Math.min(highest, run.fields[run.at] | ~(-1L << shift));
    }
    for (RecordRun run : runs) {
      takeUpTo(highest, run);
    }
    unpacedRecords += records.size();
    if (unpacedRecords >= FEWEST_DEALT) {
      unpacedRecords = 0;
      space.pacer().step();
    }
    return runs(space.memoryBytes());
  }

  private void takeUpTo(long highest, RecordRun run) {
    do {
      long[] fields = run.fields;
      int to = run.at;
      for (int end = run.end(); to < end && fields[to] <= highest; ) {
        to += width;
      }
      if (records.size() + (to - run.at) / width > mostRecords) {
        endRun();
      }
      records.addAll(fields, run.at, to);
      run.at = to;
    } while (run.at == run.end() && run.advance(0));
  }

  /** Writes what it holds to the scratch file as one run. The workspace must have scratch files. */
  public void endRun() {
    if (file == null) {
      file = Objects.requireNonNull(space.scratch()).newFile();
    }
    RecordRun run = held();
    MemorySegment fields = MemorySegment.ofArray(run.fields);
    byte[] block = new byte[blockRecords * width * Long.BYTES];
    ScratchFile.Writer out = file.new Writer(space.memoryBytes() / 8);
    while (run.advance(0)) {
      int length = Long.BYTES * Math.min(blockRecords * width, run.end() - run.at);
      MemorySegment.copy(
          fields, (long) Long.BYTES * run.at, MemorySegment.ofArray(block), 0, length);
      out.append(block, length);
      run.at += length / Long.BYTES;
      space.pacer().step();
    }
    out.flush();
    runEnds.add(file.blocks());
    records.truncate(0);
    if (dealt != null) {
      dealt.clear();
    }
  }

  private void closeFile() {
    if (file != null) {
      file.close();
      file = null;
      runEnds.clear();
    }
  }

  @Override
  public void close() {
    dropRecords();
    dealt = null;
    if (ofBucket != null) {
      ofBucket.close();
      ofBucket = null;
    }
    closeFile();
  }
}
