package feedshift.consensus;

import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.archive.Archived;
import java.io.UncheckedIOException;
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
   * @param flaw why the entries up to {@code next} cannot be read
   * @param next the index at which to go on, or {@link #END}
   */
  public record Found(byte @Nullable [] entry, @Nullable String flaw, long next) {}

  private final Disk folder;
  private final NavigableSet<Long> localSegments;
  private final @Nullable ArchiveCatalog catalog;
  private @Nullable SalvagedSegment open;

  /** The retention says where archived segments are. */
  public ClosedLog(Disk folder, Retention retention) {
    this.folder = folder;
    localSegments = Segment.firstIndexesIn(folder);
    catalog =
        retention instanceof Retention.Archiving settings && ArchiveCatalog.hasRows(folder)
            ? new ArchiveCatalog(folder, settings)
            : null;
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
        return new Found(
            null, following == END ? null : "the file with entry " + index + " is gone", following);
      }
      following = segment.following();
      return segment.read(index);
    } catch (Archived wrongThread) {
      throw wrongThread;
    } catch (UncheckedIOException | DamagedData e) {
      return new Found(
          null,
          "the file with entry %d cannot be read: %s".formatted(index, e.getMessage()),
          following);
    }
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
