package feedshift.consensus.segment;

import feedshift.consensus.group.Retention;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.ForeignData;
import feedshift.runtime.archive.Archived;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's entries on disk. One thread changes it, and any may read what is committed. Opening
 * it reads only the newest segment and writes nothing; call {@link #settle} before other changes,
 * and again after one has failed.
 *
 * <p>Its {@link Retention} may take the oldest segments away. The first two entries that stay are
 * then always committed, since Raft restarts from the one before the last that is.
 */
public final class SegmentLog {
  /** The first record that a read could not trust. */
  public record Damage(Segment segment, long index, long offset) {}

  /** Where an append began, so that undoing it reads no earlier record, which may be damaged. */
  private record AppendStart(Position after, Segment segment, long offset) {}

  /** A file that shows that no entry has been synced here, so that none can be missing. */
  static final String UNWRITTEN = "unwritten";

  private static final Logger LOG = LoggerFactory.getLogger(SegmentLog.class);

  private final Disk folder;
  private final long segmentBytes;
  private final LongConsumer onDamage;
  private final ConcurrentSkipListMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
  private final TreeMap<Long, Segment> discarded = new TreeMap<>();
  private final Queue<Segment> opened = new ConcurrentLinkedQueue<>();
  private final ArrayDeque<AppendStart> unsynced = new ArrayDeque<>();
  private final boolean dropsOld;
  private final EditNote editNote;
  private final @Nullable OldSegments old;
  private final List<Long> damagedAtOpening;
  private Position last = Position.START;
  private long synced;
  private @Nullable PendingSync pendingSync;
  private boolean syncFailed;
  private boolean settled;
  private boolean isAsFound = true;
  private boolean isMarkedUnwritten;
  private volatile long committed;
  private volatile long bytes;

  /**
   * {@code onDamage} gets the index of each bad record that a read meets, on the reader's thread.
   */
  public SegmentLog(Disk folder, long segmentBytes, LongConsumer onDamage) {
    this(folder, segmentBytes, new Retention.Local(), onDamage);
  }

  public SegmentLog(Disk folder, long segmentBytes, Retention retention, LongConsumer onDamage) {
    this.folder = folder;
    this.segmentBytes = segmentBytes;
    this.onDamage = onDamage;
    editNote = new EditNote(folder);
    Segment.firstIndexesIn(folder).forEach(first -> segments.put(first, segmentAt(first)));
    isMarkedUnwritten = folder.list().contains(UNWRITTEN);
    dropsOld = retention instanceof Retention.Snapshots;
    old =
        retention instanceof Retention.Archiving settings
            ? new OldSegments(folder, settings, segments, this::segmentAt)
            : null;
    if (old == null && ArchiveCatalog.hasRows(folder)) {
      throw new ForeignData(
          "a part of this node's log is in an archive, but the cluster file names none: put the setting back");
    }
    damagedAtOpening = new ArrayList<>(findEnd());
    synced = last.index();
    if (old != null && synced == 0) {
      old.clear();
    } else if (old != null) {
      if (old.closeGap()) {
        damagedAtOpening.add(firstLocalIndex());
      }
      commitFirstTwo();
    } else if (synced > 0 && !dropsOld) {
      // If the first file is lost, its entries are damaged like any others.
      segments.putIfAbsent(1L, segmentAt(1));
    }
  }

  /** Restores what was known when the segments before the local ones were taken away. */
  public void commitFirstTwo() {
    if (firstLocalIndex() > 1) {
      commitThrough(Math.min(firstLocalIndex() + 1, last.index()));
    }
  }

  /** Lets go of all its files. */
  public void close() {
    segments.values().forEach(Segment::close);
    opened.forEach(Segment::close);
    if (old != null) {
      old.catalog().close();
    }
  }

  public EditNote editNote() {
    return editNote;
  }

  /** Whether the newest file holds just this log's entries, and no failed write is in doubt. */
  boolean isSettled() {
    return settled && !syncFailed && discarded.isEmpty();
  }

  public @Nullable OldSegments old() {
    return old;
  }

  /** From here on, the log is on the local disk. Safe on any thread. */
  public long firstLocalIndex() {
    Long first = segments.ceilingKey(0L);
    return first == null ? 1 : first;
  }

  /** The first entry that has not been deleted. */
  public long firstIndex() {
    return dropsOld ? firstLocalIndex() : 1;
  }

  public boolean isLocal(long index) {
    return localSegmentOf(index) != null;
  }

  /** The oldest local segment, if it ends before that entry and so many segments follow it. */
  public @Nullable Segment oldestBefore(long index, int following) {
    if (segments.size() <= following) {
      return null;
    }
    Segment oldest = segments.firstEntry().getValue();
    long firstTwoEnd = lastIndexOf(oldest) + 2;
    return firstTwoEnd <= Math.min(index, committed) && firstTwoEnd < segments.lastKey()
        ? oldest
        : null;
  }

  public void drop(Segment oldest) {
    segments.remove(oldest.firstIndex());
    discarded.put(oldest.firstIndex(), oldest);
    deleteDiscarded();
  }

  /** Durably replaces the whole log with a few committed entries from further on. */
  public void restartFrom(List<Entry> entries) {
    endBefore(1);
    settle();
    try {
      last = new Position(0, entries.getFirst().index() - 1);
      append(entries);
    } catch (RuntimeException e) {
      endBefore(1);
      throw e;
    }
    sync();
    commitThrough(last.index());
  }

  private Segment segmentAt(long firstIndex) {
    return new Segment(folder, firstIndex, this::noteOpened);
  }

  /** A failing disk has the newest segment opened again and again. */
  private void noteOpened(Segment segment) {
    if (!opened.contains(segment)) {
      opened.add(segment);
    }
  }

  /** Lets go of the descriptors and indexes of full segments that nobody is reading. */
  public void releaseIdle() {
    for (int left = opened.size(); left > 0; left--) {
      Segment segment = opened.remove();
      // A discarded segment is closed when it is deleted.
      if (segment.equals(localSegmentOf(segment.firstIndex()))
          && (segment.equals(newest()) || !segment.releaseIfIdle())) {
        opened.add(segment);
      }
    }
  }

  /** The local log's size when it was last measured. Safe on any thread. */
  public long bytes() {
    return bytes;
  }

  public long measure() {
    try {
      bytes = segments.values().stream().mapToLong(Segment::size).sum();
    } catch (UncheckedIOException e) {
      LOG.warn("Cannot measure a log: {}", e.getMessage());
    }
    return bytes;
  }

  private List<Long> findEnd() {
    while (!segments.isEmpty()) {
      Segment newest = newest();
      SegmentScan scan = newest.scan();
      if (scan.last().index() > 0) {
        newest.endAt(scan.endOffset());
        last = scan.last();
        committed = scan.committed();
        return scan.damaged();
      }
      discardFrom(newest.firstIndex());
    }
    return List.of();
  }

  public List<Long> damagedAtOpening() {
    return damagedAtOpening;
  }

  public Position last() {
    return last;
  }

  /** The highest index here that is known to be committed. */
  public long committed() {
    return committed;
  }

  public void commitThrough(long index) {
    committed = Math.max(committed, index);
  }

  /** Writes entries that follow the last one. They are durable after {@link #sync}. */
  public void append(List<Entry> entries) {
    if (entries.getFirst().index() != last.index() + 1) {
      throw new IllegalStateException(
          "entry " + entries.getFirst().index() + " cannot follow " + last);
    }
    editNote.appending(entries.getFirst().index());
    for (int done = 0; done < entries.size(); ) {
      done += appendToNewest(entries.subList(done, entries.size()));
    }
  }

  /**
   * Returns how many entries it took. A segment ends at the same entry however they arrive, so a
   * replica that is refilled archives the same files again and leaves no others behind.
   */
  private int appendToNewest(List<Entry> entries) {
    settled = false;
    if (segments.isEmpty() || newest().size() >= segmentBytes) {
      startSegment();
    }
    int count = 0;
    for (long size = newest().size(); count < entries.size() && size < segmentBytes; count++) {
      size += entries.get(count).size();
    }
    while (!unsynced.isEmpty() && unsynced.getFirst().after().index() < synced) {
      unsynced.remove();
    }
    unsynced.add(new AppendStart(last, newest(), newest().size()));
    // A failed write closes the file, and no later sync can vouch for the writes before it.
    boolean hadFailed = syncFailed;
    syncFailed = true;
    newest().append(entries.subList(0, count), segmentBytes);
    syncFailed = hadFailed;
    settled = true;
    Entry end = entries.get(count - 1);
    last = new Position(end.term(), end.index());
    commitThrough(end.committed());
    return count;
  }

  private void startSegment() {
    if (!segments.isEmpty()) {
      sync();
      newest().saveIndex();
    }
    Segment next = segmentAt(last.index() + 1);
    segments.put(next.firstIndex(), next);
    next.settle();
  }

  public boolean isSynced() {
    return synced == last.index();
  }

  /** The last entry that is known to be durable. */
  public long synced() {
    return synced;
  }

  public void sync() {
    awaitSync();
    if (!isSynced()) {
      syncFailed = true;
      newest().sync();
      syncFailed = false;
      synced = last.index();
    }
    removeUnwrittenMark();
  }

  /**
   * Gives a sync of the entries so far for another thread to run. Appends may go on meanwhile, and
   * any other change waits for it. Its entries count as durable from {@link #awaitSync} on.
   */
  public PendingSync beginSync(LongSupplier clock) {
    awaitSync();
    PendingSync begun = new PendingSync(newest().new Sync(), last.index(), clock);
    pendingSync = begun;
    return begun;
  }

  /** Waits for a pending sync. After any failed write or sync, it throws until {@link #settle}. */
  public void awaitSync() {
    finishPendingSync();
    if (syncFailed) {
      throw new UncheckedIOException(new IOException("an earlier write to the log has failed"));
    }
    if (synced > 0) {
      removeUnwrittenMark();
    }
  }

  private void finishPendingSync() {
    PendingSync pending = pendingSync;
    if (pending == null) {
      return;
    }
    pendingSync = null;
    boolean hadFailed = syncFailed;
    syncFailed = true;
    long durable = pending.finish();
    syncFailed = hadFailed;
    synced = durable;
  }

  /** For a change that {@link #settle} follows, which drops what a failed sync has left in doubt. */
  private void finishPendingSyncQuietly() {
    try {
      finishPendingSync();
    } catch (UncheckedIOException e) {
      LOG.warn("A log drops its last entries, since their sync failed: {}", e.getMessage());
    }
  }

  private void removeUnwrittenMark() {
    if (isMarkedUnwritten && last.index() > 0) {
      folder.delete(UNWRITTEN);
      folder.sync();
      isMarkedUnwritten = false;
    }
  }

  /** Call before the ballot gets a term. The ballot's sync makes the mark durable. */
  public void markIfUnwritten() {
    if (last.index() == 0) {
      isMarkedUnwritten = true;
      folder.open(UNWRITTEN).close();
    }
  }

  /** Durably removes the entries from this index on. */
  public void truncateFrom(long index) {
    if (index <= committed) {
      throw new IllegalStateException("entry " + index + " is committed, and cannot be removed");
    }
    endBefore(index);
    settle();
  }

  private void endBefore(long index) {
    finishPendingSyncQuietly();
    Position kept = Position.START;
    AppendStart start =
        unsynced.stream().filter(it -> it.after().index() == index - 1).findFirst().orElse(null);
    if (start != null) {
      kept = start.after();
      start.segment().endAt(start.offset());
    } else if (index > 1) {
      Segment segment = Objects.requireNonNull(localSegmentOf(index - 1));
      RecordCursor cursor = seek(segment, index - 1);
      kept = new Position(cursor.term(), index - 1);
      cursor.nextRecord();
      segment.endAt(cursor.offset());
    }
    discardFrom(index);
    unsynced.removeIf(it -> it.after().index() >= index - 1);
    last = kept;
    synced = Math.min(synced, kept.index());
    committed = Math.min(committed, kept.index());
    settled = false;
  }

  private void discardFrom(long index) {
    discarded.putAll(segments.tailMap(index));
    segments.tailMap(index).clear();
  }

  /**
   * Makes the entries durable, but keeps a tail that was found at opening. It may be an
   * acknowledged entry that is damaged, which a refill must see if no peer has it.
   */
  public void secure() {
    if (!isAsFound) {
      settle();
    } else if (!segments.isEmpty()) {
      newest().sync();
      folder.sync();
    }
  }

  /** Brings the files in line with this log: no torn tail, no half-written entry, all durable. */
  public void settle() {
    isAsFound = false;
    finishPendingSyncQuietly();
    if (syncFailed) {
      // The system may have dropped the writes, and would not report that again.
      endBefore(synced + 1);
      syncFailed = false;
    }
    deleteDiscarded();
    sync();
    if (!settled && !segments.isEmpty()) {
      newest().settle();
    }
    settled = true;
  }

  private void deleteDiscarded() {
    while (!discarded.isEmpty()) {
      discarded.lastEntry().getValue().delete();
      discarded.pollLastEntry();
    }
  }

  public int termAt(long index) {
    return index == 0 ? 0 : seek(segmentOf(index), index).term();
  }

  /** The term that a record implies for the one before it, or 0. Its body may be damaged. */
  int impliedTermBefore(long index) {
    return seek(segmentOf(index), index).impliedTermBefore();
  }

  public List<Entry> entries(long from, long through) {
    List<Entry> entries = new ArrayList<>();
    read(from, through, record -> entries.add(record.toEntry()));
    return entries;
  }

  /**
   * The first entries of a range, until they reach {@code enoughBytes} or meet damage. Two replicas
   * that are damaged in different places can thus repair each other.
   */
  public List<Entry> someEntries(long from, long through, long enoughBytes) {
    List<Entry> entries = new ArrayList<>();
    long[] room = {enoughBytes};
    try {
      read(
          from,
          through,
          record -> {
            entries.add(record.toEntry());
            room[0] -= entries.getLast().size();
            return room[0] > 0;
          });
    } catch (DamagedData | UncheckedIOException e) {
      if (entries.isEmpty()) {
        throw e;
      }
    }
    return entries;
  }

  /** Shows each record in a range to the visitor, until it returns false. */
  public void read(long from, long through, Predicate<RecordCursor> visitor) {
    for (long index = from; index <= through; ) {
      Records segment = segmentOf(index);
      long end = Math.min(through, lastIndexOf(segment));
      for (RecordCursor cursor = seek(segment, index); index <= end; index++) {
        if (!cursor.holds(index)) {
          throw damaged(segment, index);
        }
        if (!visitor.test(cursor)) {
          return;
        }
        cursor.nextRecord();
      }
    }
  }

  /** The first bad record near this index, or from it to the end of its segment. */
  public @Nullable Damage findDamage(long near) {
    Segment segment = localSegmentOf(near);
    if (segment == null || near > last.index()) {
      return null;
    }
    SparseIndex.Mark mark = segment.index().atOrBefore(near);
    RecordCursor cursor = new RecordCursor(segment, mark.offset());
    for (long index = mark.index(), end = Math.min(last.index(), lastIndexOf(segment));
        index <= end;
        index++) {
      if (!cursor.holds(index)) {
        return new Damage(segment, index, cursor.offset());
      }
      cursor.nextRecord();
    }
    return null;
  }

  /** Durably writes a peer's copies over damaged records. */
  public void mend(Damage damage, List<Entry> entries) {
    Segment segment = damage.segment();
    long next = entries.getLast().index() + 1;
    if (!segment.equals(localSegmentOf(next - 1))) {
      return; // it has left the disk meanwhile
    }
    long end = damage.offset() + entries.stream().mapToLong(Entry::size).sum();
    // A damaged entry that is not known to be committed is dropped next, so it may be blanked.
    boolean reachesTail =
        next > committed()
            && next <= Math.min(last.index(), lastIndexOf(segment))
            && !new RecordCursor(segment, end).holds(next);
    // The overwrite's own sync would use up the report of any write that has failed before it.
    if (segment.equals(newest()) && !syncFailed) {
      sync();
    }
    editNote.forget();
    segment.overwrite(damage.offset(), entries, reachesTail);
    // Many files may be lost, and their entries must not all go into one.
    if (end >= Math.max(segmentBytes, segment.size())
        && segment.equals(segments.get(segment.firstIndex()))
        && next <= lastIndexOf(segment)
        && next < segments.lastKey()) {
      segments.put(next, segmentAt(next));
      onDamage.accept(next);
    }
  }

  /** The last index that the segment is meant to hold. The newest has no limit. */
  public long lastIndexOf(Records segment) {
    if (segment instanceof ArchivedSegment archived) {
      return archived.lastIndex();
    }
    Long ofRecalled = old == null ? null : old.lastIndexOf(segment);
    if (ofRecalled != null) {
      return ofRecalled;
    }
    Long next = segments.higherKey(segment.firstIndex());
    return next == null ? Long.MAX_VALUE : next - 1;
  }

  private RecordCursor seek(Records segment, long wanted) {
    SparseIndex.Mark mark;
    try {
      mark = segment.index().atOrBefore(wanted);
    } catch (DamagedData e) {
      throw damaged(segment, wanted);
    }
    RecordCursor cursor = new RecordCursor(segment, mark.offset());
    for (long index = mark.index(); ; index++) {
      if (!cursor.hasHeader() || cursor.index() != index) {
        throw damaged(segment, index);
      }
      if (index == wanted) {
        return cursor;
      }
      cursor.nextRecord();
    }
  }

  DamagedData damaged(Records segment, long index) {
    if (segment instanceof Segment local && local.isGone()) {
      return new Archived(segment.name());
    }
    if (segment instanceof ArchivedSegment archived) {
      archived.archive().reportDamage();
    }
    onDamage.accept(index);
    return new DamagedData("entry " + index + " in " + segment.name() + " is damaged");
  }

  private Records segmentOf(long index) {
    Records found = localSegmentOf(index);
    if (found == null && old != null) {
      old.catalog().settings().archive().requireOwnThread("entry " + index);
      found = old.find(index);
      found = found != null ? found : localSegmentOf(index);
    }
    if (found == null) {
      throw new DamagedData("entry " + index + " is no longer in the log");
    }
    return found;
  }

  @Nullable Segment localSegmentOf(long index) {
    Map.Entry<Long, Segment> found = segments.floorEntry(index);
    return found != null ? found.getValue() : old != null ? old.recalledWith(index) : null;
  }

  private Segment newest() {
    return segments.lastEntry().getValue();
  }
}
