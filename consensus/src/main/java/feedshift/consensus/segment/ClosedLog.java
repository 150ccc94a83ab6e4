package feedshift.consensus.segment;

import feedshift.consensus.group.Ballot;
import feedshift.consensus.group.Retention;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.archive.Archived;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log of a replica that has left its group for good. It changes nothing, includes the
 * entries that were not known to be committed, and finds every intact entry between damaged ones.
 * One thread may use it at a time.
 */
public final class ClosedLog implements AutoCloseable {
  /** The index that follows the last of the log's bytes. */
  public static final long END = Long.MAX_VALUE;

  /**
   * What lies at an index. There is neither entry nor flaw if it only opens a term, or at the end.
   *
   * @param term that of the entry, or 0
   * @param flaw why the entries up to {@code next} cannot be read
   * @param next the index at which to go on, or {@link #END}
   */
  public record Found(byte @Nullable [] entry, int term, @Nullable String flaw, long next) {
    Found(@Nullable String flaw, long next) {
      this(null, 0, flaw, next);
    }
  }

  private final Disk folder;
  private final long reached;
  private final NavigableSet<Long> localSegments;
  private final @Nullable ArchiveCatalog catalog;
  private @Nullable SalvagedSegment open;

  /**
   * The retention says where archived segments are.
   *
   * @param reached an entry that the log is known to have had, or 0
   */
  public ClosedLog(Disk folder, Retention retention, long reached) {
    this.reached = reached;
    this.folder = folder;
    localSegments = Segment.firstIndexesIn(folder);
    catalog =
        retention instanceof Retention.Archiving settings && ArchiveCatalog.hasRows(folder)
            ? new ArchiveCatalog(folder, settings)
            : null;
  }

  /** Whether a folder has a segment, or anything else that shows that it has had entries. */
  public static boolean hasTraceOfEntries(Disk folder) {
    List<String> names = folder.list();
    return !Segment.firstIndexesIn(folder).isEmpty()
        || names.stream().anyMatch(name -> name.endsWith(Segment.INDEX_SUFFIX))
        || ArchiveCatalog.hasRows(folder)
        || (!names.contains(SegmentLog.UNWRITTEN) && Ballot.mayHaveTermIn(folder));
  }

  /** Why its ballot cannot be read, or null. */
  public static @Nullable String flawOfBallotIn(Disk folder) {
    return Ballot.flawIn(folder);
  }

  /** The last entry that can be read, or a later index. */
  public long lastIndex() {
    long last = catalog == null ? 0 : catalog.lastIndex();
    if (localSegments.isEmpty()) {
      return last;
    }
    last = Math.max(last, localSegments.last());
    for (long index = last; index != END; ) {
      Found found = read(index);
      last = found.next() == END ? last : index;
      index = found.next();
    }
    return last;
  }

  /** Throws {@link Archived} if the entry is in the archive, and this is not one of its threads. */
  public Found read(long index) {
    long following = Objects.requireNonNullElse(localSegments.higher(index), END);
    try {
      SalvagedSegment segment = open;
      if (segment == null || !segment.spans(index)) {
        closeSegment();
        segment = open = openAt(index, following);
      }
      if (segment == null) {
        return following == END ? endAt(index) : gone(index, following);
      }
      following = segment.following();
      Found found = segment.read(index);
      return found.next() == END && found.flaw() == null ? endAt(index) : found;
    } catch (Archived wrongThread) {
      throw wrongThread;
    } catch (UncheckedIOException | DamagedData e) {
      return new Found(
          "the file with entry %d cannot be read: %s".formatted(index, e.getMessage()), following);
    }
  }

  /**
   * The files end cleanly before this entry. Whatever else is left may show that more was there.
   */
  private Found endAt(long index) {
    boolean hadMore =
        localSegments.isEmpty()
            ? hasTraceOfEntries(folder)
            : index == localSegments.last() || segmentAt(localSegments.last()).savedIndex() != null;
    boolean isUnwritten = index == 1 && folder.list().contains(SegmentLog.UNWRITTEN);
    return (hadMore && !isUnwritten) || index <= reached ? gone(index, END) : new Found(null, END);
  }

  private static Found gone(long index, long next) {
    return new Found("the file with entry " + index + " is gone or emptied", next);
  }

  private @Nullable SalvagedSegment openAt(long index, long following) {
    Long local = localSegments.floor(index);
    ArchivedSegment archived = catalog == null ? null : catalog.find(index);
    if (archived != null) {
      boolean isRecalled = localSegments.contains(archived.firstIndex());
      return new SalvagedSegment(
          isRecalled ? segmentAt(archived.firstIndex()) : archived, archived.lastIndex() + 1);
    }
    return local == null ? null : new SalvagedSegment(segmentAt(local), following);
  }

  private Segment segmentAt(long firstIndex) {
    return new Segment(folder, firstIndex, _ -> {});
  }

  @Override
  public void close() {
    closeSegment();
    if (catalog != null) {
      catalog.close();
    }
  }

  private void closeSegment() {
    if (open != null) {
      open.close();
      open = null;
    }
  }
}
