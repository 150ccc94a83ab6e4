package feedshift.consensus.segment;

import feedshift.consensus.segment.ClosedLog.Found;
import feedshift.runtime.DamagedData;
import feedshift.runtime.archive.Archived;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One segment of a {@link ClosedLog}. A sector that the disk cannot read is taken for damage. */
final class SalvagedSegment implements Records {

  private final Records segment;
  private final long following;
  private @Nullable SparseIndex marks;
  private RecordCursor cursor = new RecordCursor(this, Segment.HEADER_BYTES);

  /** The entry that the cursor is at, or 0 if that is not known. */
  private long cursorIndex;

  /** {@code following} is the next segment's first index, or {@link ClosedLog#END}. */
  SalvagedSegment(Records segment, long following) {
    this.segment = segment;
    this.following = following;
  }

  boolean spans(long index) {
    return firstIndex() <= index && index < following;
  }

  long following() {
    return following;
  }

  Found read(long wanted) {
    if (segment instanceof ArchivedSegment archived) {
      archived.archive().requireOwnThread(name());
    }
    if (wanted != cursorIndex) {
      cursor = new RecordCursor(this, index().atOrBefore(wanted).offset());
    }
    cursorIndex = 0;
    boolean hasPassedBadBytes = false;
    for (long size = size(); cursor.offset() < size; ) {
      if (!cursor.hasHeader()) {
        if (!hasPassedBadBytes && Filler.reachesEnd(this, cursor.offset())) {
          break;
        }
        hasPassedBadBytes = true;
        cursor.nextByte();
      } else if (cursor.index() < wanted || !cursor.hasBody()) {
        hasPassedBadBytes = cursor.index() >= wanted;
        cursor.nextRecord();
      } else if (cursor.index() > wanted) {
        cursorIndex = Math.min(cursor.index(), following);
        return flaw("entry %d in %s is damaged".formatted(wanted, name()), cursorIndex);
      } else {
        Entry entry = cursor.toEntry();
        cursor.nextRecord();
        cursorIndex = wanted + 1;
        return new Found(entry.internal() ? null : entry.bytes(), entry.term(), null, cursorIndex);
      }
    }
    // A damaged last entry looks like one that a crash has cut short, which was never acknowledged.
    return hasPassedBadBytes || following != ClosedLog.END
        ? flaw("%s is damaged or cut short from entry %d on".formatted(name(), wanted), following)
        : new Found(null, ClosedLog.END);
  }

  private Found flaw(String what, long next) {
    return new Found(segment instanceof Segment local ? what + local.readError() : what, next);
  }

  @Override
  public String name() {
    return segment.name();
  }

  @Override
  public long firstIndex() {
    return segment.firstIndex();
  }

  @Override
  public long size() {
    return segment.size();
  }

  @Override
  public int read(long offset, byte[] into, int length) {
    try {
      if (segment.read(offset, into, length) < length) {
        throw new DamagedData(name() + " is gone or damaged");
      }
    } catch (UncheckedIOException e) {
      if (!(segment instanceof Segment)) {
        throw e;
      }
      Arrays.fill(into, 0, length, (byte) 0); // zeros fail the checksums
    }
    return length;
  }

  @Override
  public SparseIndex index() {
    if (marks == null) {
      try {
        marks = segment.index();
      } catch (Archived wrongThread) {
        throw wrongThread;
      } catch (UncheckedIOException | DamagedData _) {
        marks = new SparseIndex(firstIndex());
      }
    }
    return marks;
  }

  void close() {
    if (segment instanceof Segment local) {
      local.close();
    }
  }
}
