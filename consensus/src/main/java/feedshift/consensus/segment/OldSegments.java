package feedshift.consensus.segment;

import feedshift.consensus.group.Retention;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The segments before a log's local ones: those in the archive, and the few that are back on the
 * disk for repair. It keeps the local segments starting where these end. Safe on any thread.
 */
public final class OldSegments {
  static final String DRAFT = "recalled.new";

  private record Recalled(Segment segment, long lastIndex) {}

  private final Disk folder;
  private final ArchiveCatalog catalog;
  private final NavigableMap<Long, Segment> local;
  private final LongFunction<Segment> segmentAt;
  private final ConcurrentSkipListMap<Long, Recalled> recalled = new ConcurrentSkipListMap<>();

  /** Takes the archived entries' files out of {@code local}, which must be safe on any thread. */
  OldSegments(
      Disk folder,
      Retention.Archiving settings,
      NavigableMap<Long, Segment> local,
      LongFunction<Segment> segmentAt) {
    this.folder = folder;
    this.local = local;
    this.segmentAt = segmentAt;
    catalog = new ArchiveCatalog(folder, settings);
    for (Segment segment : List.copyOf(local.headMap(catalog.lastIndex(), true).values())) {
      ArchivedSegment copy = catalog.find(segment.firstIndex());
      local.remove(segment.firstIndex());
      if (copy != null && copy.firstIndex() == segment.firstIndex()) {
        recalled.put(segment.firstIndex(), new Recalled(segment, copy.lastIndex()));
      } else {
        segment.delete();
      }
    }
  }

  public ArchiveCatalog catalog() {
    return catalog;
  }

  /** For a log that has lost all its local segments, and so starts again from nothing. */
  public void clear() {
    recalled().forEach(Segment::delete);
    recalled.clear();
    catalog.clear();
  }

  /**
   * Entries that are neither archived nor local get an empty segment, for repair. True if there
   * were any.
   */
  synchronized boolean closeGap() {
    long next = catalog.lastIndex() + 1;
    recalled.tailMap(next).forEach((first, each) -> local.put(first, each.segment()));
    recalled.tailMap(next).clear();
    boolean hasGap = !local.isEmpty() && local.firstKey() > next;
    if (hasGap) {
      local.put(next, segmentAt.apply(next));
    }
    return hasGap;
  }

  public List<Segment> recalled() {
    return recalled.values().stream().map(Recalled::segment).toList();
  }

  @Nullable Segment recalledWith(long index) {
    Map.Entry<Long, Recalled> found = recalled.floorEntry(index);
    return found != null && index <= found.getValue().lastIndex()
        ? found.getValue().segment()
        : null;
  }

  /** The last entry of a recalled segment, or null for any other. */
  @Nullable Long lastIndexOf(Records segment) {
    Recalled found = recalled.get(segment.firstIndex());
    return found == null ? null : found.lastIndex();
  }

  /** Null if the catalog has lost the entry, which a local segment then stands for. */
  public @Nullable ArchivedSegment find(long index) {
    ArchivedSegment found = catalog.find(index);
    if (found == null) {
      closeGap();
    }
    return found;
  }

  /** Lists a copy that has been checked, and only then deletes the local file. */
  public void replace(Segment segment, ArchivedSegment copy) {
    try {
      catalog.put(copy);
      segment.delete();
    } finally {
      forget(segment);
    }
  }

  /** Until a segment's file is gone, no other may take its name. */
  private synchronized void forget(Segment segment) {
    if (segment.isGone()) {
      local.remove(segment.firstIndex());
      recalled.remove(segment.firstIndex());
    }
    closeGap();
  }

  public void recall(ArchivedSegment copy, Consumer<DiskFile> download) {
    try (DiskFile file = folder.open(DRAFT)) {
      file.truncate(0);
      download.accept(file);
      file.sync();
    }
    synchronized (this) {
      if (copy.lastIndex() <= catalog.lastIndex()) {
        Segment segment = segmentAt.apply(copy.firstIndex());
        folder.rename(DRAFT, segment.name());
        recalled.put(copy.firstIndex(), new Recalled(segment, copy.lastIndex()));
      }
    }
  }
}
