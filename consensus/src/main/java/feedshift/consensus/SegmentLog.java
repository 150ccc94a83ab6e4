package feedshift.consensus;

import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A replica's entries on disk. One thread changes it, and any may read what is committed. Opening
 * it reads only the newest segment and writes nothing; call {@link #settle} before other changes,
 * and again after one has failed.
 */
final class SegmentLog {
  /** The first record that a read could not trust. */
  record Damage(Segment segment, long index, long offset) {}

  private static final Duration RELEASE_PERIOD = Duration.ofSeconds(1);

  private final Disk folder;
  private final long segmentBytes;
  private final LongConsumer onDamage;
  private final ConcurrentSkipListMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
  private final TreeMap<Long, Segment> discarded = new TreeMap<>();
  private final Queue<Segment> opened = new ConcurrentLinkedQueue<>();
  private final List<Long> damagedAtOpening;
  private Position last = Position.START;
  private long synced;
  private boolean syncFailed;
  private boolean settled;
  private volatile long committed;

  /**
   * {@code onDamage} gets the index of each bad record that a read meets, on the reader's thread.
   */
  SegmentLog(Disk folder, long segmentBytes, LongConsumer onDamage) {
    this.folder = folder;
    this.segmentBytes = segmentBytes;
    this.onDamage = onDamage;
    for (String name : folder.list()) {
      if (name.matches("0\\d{19}\\.log")) {
        long first = Long.parseLong(name.replace(Segment.SUFFIX, ""));
        segments.put(first, segmentAt(first));
      }
    }
    damagedAtOpening = findEnd();
    synced = last.index();
    if (synced > 0) {
      // If the first file is lost, its entries are damaged like any others.
      segments.putIfAbsent(1L, segmentAt(1));
    }
  }

  /** Starts the scrub, and the release of idle segments. */
  void startUpkeep(Group group) {
    new Scrub(group, this, folder).start();
    group.loop().every(RELEASE_PERIOD, this::releaseIdle);
  }

  private Segment segmentAt(long firstIndex) {
    return new Segment(folder, firstIndex, opened::add);
  }

  /** Lets go of the descriptors and indexes of full segments that nobody is reading. */
  void releaseIdle() {
    for (int left = opened.size(); left > 0; left--) {
      Segment segment = opened.remove();
      // A discarded segment is closed when it is deleted.
      if (segment.equals(segments.get(segment.firstIndex()))
          && (segment.equals(newest()) || !segment.releaseIfIdle())) {
        opened.add(segment);
      }
    }
  }

  /** About how large the log is. Safe on any thread. */
  long bytes() {
    return segments.size() * segmentBytes;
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

  List<Long> damagedAtOpening() {
    return damagedAtOpening;
  }

  Position last() {
    return last;
  }

  /** The highest index here that is known to be committed. */
  long committed() {
    return committed;
  }

  void commitThrough(long index) {
    committed = Math.max(committed, index);
  }

  /** Writes entries that follow the last one. They are durable after {@link #sync}. */
  void append(List<Entry> entries) {
    if (entries.getFirst().index() != last.index() + 1) {
      throw new IllegalStateException(
          "entry " + entries.getFirst().index() + " cannot follow " + last);
    }
    settled = false;
    if (segments.isEmpty() || newest().size() >= segmentBytes) {
      startSegment();
    }
    newest().append(entries);
    settled = true;
    last = new Position(entries.getLast().term(), entries.getLast().index());
    commitThrough(entries.getLast().committed());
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

  boolean isSynced() {
    return synced == last.index();
  }

  void sync() {
    if (!isSynced()) {
      syncFailed = true;
      newest().sync();
      syncFailed = false;
      synced = last.index();
    }
  }

  /** Durably removes the entries from this index on. */
  void truncateFrom(long index) {
    if (index <= committed) {
      throw new IllegalStateException("entry " + index + " is committed, and cannot be removed");
    }
    endBefore(index);
    settle();
  }

  private void endBefore(long index) {
    Position kept = Position.START;
    if (index > 1) {
      Segment segment = segmentOf(index - 1);
      RecordCursor cursor = seek(segment, index - 1);
      kept = new Position(cursor.term(), index - 1);
      cursor.nextRecord();
      segment.endAt(cursor.offset());
    }
    discardFrom(index);
    last = kept;
    synced = Math.min(synced, kept.index());
    committed = Math.min(committed, kept.index());
    settled = false;
  }

  private void discardFrom(long index) {
    discarded.putAll(segments.tailMap(index));
    segments.tailMap(index).clear();
  }

  /** Brings the files in line with this log: no torn tail, no half-written entry, all durable. */
  void settle() {
    if (syncFailed) {
      // The system may have dropped the writes, and would not report that again.
      endBefore(synced + 1);
      syncFailed = false;
    }
    while (!discarded.isEmpty()) {
      discarded.lastEntry().getValue().delete();
      discarded.pollLastEntry();
    }
    sync();
    if (!settled && !segments.isEmpty()) {
      newest().settle();
    }
    settled = true;
  }

  int termAt(long index) {
    return index == 0 ? 0 : seek(segmentOf(index), index).term();
  }

  List<Entry> entries(long from, long through) {
    List<Entry> entries = new ArrayList<>();
    read(from, through, record -> entries.add(record.toEntry()));
    return entries;
  }

  /**
   * The first entries of a range, until they reach {@code enoughBytes} or meet damage. Two replicas
   * that are damaged in different places can thus repair each other.
   */
  List<Entry> someEntries(long from, long through, long enoughBytes) {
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
    } catch (DamagedData e) {
      if (entries.isEmpty()) {
        throw e;
      }
    }
    return entries;
  }

  /** Shows each record in a range to the visitor, until it returns false. */
  void read(long from, long through, Predicate<RecordCursor> visitor) {
    for (long index = from; index <= through; ) {
      Segment segment = segmentOf(index);
      long end = Math.min(through, lastIndexOf(segment));
      for (RecordCursor cursor = seek(segment, index); index <= end; index++) {
        if (!isIntact(cursor, index)) {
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
  @Nullable Damage findDamage(long near) {
    if (near > last.index()) {
      return null;
    }
    Segment segment = segmentOf(near);
    SparseIndex.Mark mark = segment.index().atOrBefore(near);
    RecordCursor cursor = new RecordCursor(segment, mark.offset());
    for (long index = mark.index(), end = Math.min(last.index(), lastIndexOf(segment));
        index <= end;
        index++) {
      if (!isIntact(cursor, index)) {
        return new Damage(segment, index, cursor.offset());
      }
      cursor.nextRecord();
    }
    return null;
  }

  /** The last index that the segment is meant to hold. The newest has no limit. */
  long lastIndexOf(Segment segment) {
    Long next = segments.higherKey(segment.firstIndex());
    return next == null ? Long.MAX_VALUE : next - 1;
  }

  private static boolean isIntact(RecordCursor cursor, long index) {
    return cursor.hasHeader() && cursor.index() == index && cursor.hasBody();
  }

  private RecordCursor seek(Segment segment, long wanted) {
    SparseIndex.Mark mark = segment.index().atOrBefore(wanted);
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

  private DamagedData damaged(Segment segment, long index) {
    onDamage.accept(index);
    return new DamagedData("entry " + index + " in " + segment.name() + " is damaged");
  }

  private Segment segmentOf(long index) {
    return Objects.requireNonNull(segments.floorEntry(index)).getValue();
  }

  private Segment newest() {
    return segments.lastEntry().getValue();
  }
}
