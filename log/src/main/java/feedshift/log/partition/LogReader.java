package feedshift.log.partition;

import feedshift.consensus.replica.ReplicatedLog;
import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Refused;
import feedshift.runtime.archive.Archived;
import feedshift.views.sort.Search;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds and reads ranges of committed events, from memory, disk or the archive. Safe on any thread,
 * but it throws {@link Archived} unless it is called through {@link Partition#read}.
 */
public final class LogReader {
  private static final int MAX_LANDMARKS = 8192;

  private final Supplier<ReplicatedLog> log;
  private final RecentEntries recent;

  /** Points that searches have read from disk, in order. Guarded by itself. */
  private final List<LogPoint> landmarks = new ArrayList<>();

  public LogReader(Supplier<ReplicatedLog> log, RecentEntries recent) {
    this.log = log;
    this.recent = recent;
  }

  /**
   * Where a range ends if it may span about {@code bytes} of log. It is past {@code from}, if
   * {@code to} is.
   */
  public Place stopAfter(Place from, Place to, long bytes) {
    return from.equals(to) ? to : stopAt(firstEntry(from, to).eventBytes() + bytes, from, to);
  }

  /**
   * Like {@link #stopAfter}, but at a multiple of the size, so that readers from any start soon ask
   * alike.
   */
  public Place stopAtChunkEnd(Place from, Place to, long chunkBytes) {
    return from.equals(to)
        ? to
        : stopAt(
            Math.ceilDiv(firstEntry(from, to).eventBytes(), chunkBytes) * chunkBytes, from, to);
  }

  /** The committed entry with an index, or the next after it. */
  public LogPoint pointAt(long index) {
    return find(point -> point.index() >= index);
  }

  /** The committed entry with an event of a stream, or else the last. */
  public LogPoint pointOf(Dc stream, long offset) {
    return find(point -> point.place().position(stream) > offset);
  }

  /** The committed entry that lies about so many bytes after another, or else the last. */
  public LogPoint pointAfter(LogPoint start, long bytes) {
    return find(point -> point.eventBytes() >= start.eventBytes() + Math.max(1, bytes));
  }

  /** Visits a committed range's events, in the log's order. */
  public void forEach(Place from, Place to, LogEntry.Visitor visitor) {
    forEach(from, to, LogEntry.Shortcut.NONE, visitor);
  }

  /** The same for the events that a shortcut leaves. */
  public void forEach(Place from, Place to, LogEntry.Shortcut shortcut, LogEntry.Visitor visitor) {
    if (from.equals(to)) {
      return;
    }
    long first = firstEntry(from, to).index();
    RecentEntries.Window window = recent.window();
    long lastOnDisk = window.before().index();
    if (first <= lastOnDisk) {
      LogPoint last =
          readFromDisk(
              first,
              entry -> {
                entry.forEach(from, to, shortcut, visitor);
                return entry.after().index() < lastOnDisk && !finishes(entry.after(), from, to);
              });
      if (finishes(last, from, to)) {
        return;
      }
    }
    for (RecentEntries.Held held : window.from(point -> point.index() >= first)) {
      held.entry().forEach(from, to, shortcut, visitor);
      if (finishes(held.entry().after(), from, to)) {
        return;
      }
    }
    throw new IllegalStateException("the range ends after the last committed entry");
  }

  /** The {@link StreamChecksum} of a stream up to a committed position. */
  public long checksumAt(Dc stream, long position) {
    LogPoint known = landmarkAt(stream, position);
    // The entry that reached the position may be very old, so this works back from the next one.
    return known != null
        ? known.checksum(stream)
        : checksumAt(stream, position, pointOf(stream, position));
  }

  /** A replay's chunks start where a search has stopped, so their checksums need no read. */
  private @Nullable LogPoint landmarkAt(Dc stream, long position) {
    synchronized (landmarks) {
      int at = Search.firstPassing(landmarks, point -> point.place().position(stream) >= position);
      return at < landmarks.size() && landmarks.get(at).place().position(stream) == position
          ? landmarks.get(at)
          : null;
    }
  }

  /**
   * The checksums at both ends of a committed range. Those of a stream that has no event in it are
   * left unknown, so that only the range's own entries are read.
   */
  public LogApi.Ends endsOf(Place from, Place to) {
    long[] start = new long[Dc.values().length];
    long[] end = new long[start.length];
    for (Dc stream : Dc.values()) {
      long last = to.position(stream) - 1;
      if (from.position(stream) <= last) {
        start[stream.ordinal()] = checksumAt(stream, from.position(stream));
        LogPoint known = landmarkAt(stream, last + 1);
        end[stream.ordinal()] =
            checksumAt(stream, last + 1, known != null ? known : pointOf(stream, last));
      }
    }
    return new LogApi.Ends(
        new LogApi.Checksums(start[0], start[1]), new LogApi.Checksums(end[0], end[1]));
  }

  private long checksumAt(Dc stream, long position, LogPoint after) {
    StreamChecksum checksum = new StreamChecksum(after.checksum(stream));
    forEach(
        Places.with(after.place(), stream, position),
        after.place(),
        (event, _, offset, _) -> checksum.remove(event, offset));
    return checksum.value();
  }

  private static boolean finishes(LogPoint point, Place from, Place to) {
    return Places.clamp(point.place(), from, to).equals(to);
  }

  private LogPoint firstEntry(Place from, Place to) {
    return find(point -> !Places.clamp(point.place(), from, to).equals(from));
  }

  private Place stopAt(long eventBytes, Place from, Place to) {
    return Places.clamp(find(point -> point.eventBytes() >= eventBytes).place(), from, to);
  }

  /** The first entry that passes a test which all later ones pass too, or else the last. */
  private LogPoint find(Predicate<LogPoint> test) {
    RecentEntries.Window window = recent.window();
    if (test.test(window.before())) {
      return findOnDisk(test, window.before());
    }
    List<RecentEntries.Held> passing = window.from(test);
    return passing.isEmpty() ? window.end() : passing.getFirst().entry().after();
  }

  private LogPoint findOnDisk(Predicate<LogPoint> test, LogPoint passing) {
    long low;
    LogPoint found = passing;
    synchronized (landmarks) {
      int at = Search.firstPassing(landmarks, test);
      low = at == 0 ? 1 : landmarks.get(at - 1).index() + 1;
      if (at < landmarks.size() && landmarks.get(at).index() < passing.index()) {
        found = landmarks.get(at);
      }
    }
    // A search for a local entry must not touch the archive.
    long firstLocal = log.get().firstLocalIndex();
    if (low < firstLocal && firstLocal < found.index()) {
      LogPoint probe = readFromDisk(firstLocal, entry -> false);
      remember(probe);
      if (test.test(probe)) {
        found = probe;
      } else {
        low = probe.index() + 1;
      }
    }
    // Raft's own records leave gaps, so a probe may land after the index that it asked for.
    for (long high = found.index(); low < high; ) {
      long middle = (low + high) >>> 1;
      LogPoint probe = readFromDisk(middle, entry -> false);
      remember(probe);
      if (test.test(probe)) {
        found = probe;
        high = middle;
      } else {
        low = probe.index() + 1;
      }
    }
    return found;
  }

  private void remember(LogPoint point) {
    synchronized (landmarks) {
      if (landmarks.size() == MAX_LANDMARKS) {
        landmarks.clear();
      }
      int at = Search.firstPassing(landmarks, known -> known.index() >= point.index());
      if (at == landmarks.size() || landmarks.get(at).index() != point.index()) {
        landmarks.add(at, point);
      }
    }
  }

  /** Reads entries while {@code wantsMore} says so, and returns the point after the last. */
  private LogPoint readFromDisk(long first, Predicate<LogEntry> wantsMore) {
    List<LogPoint> stop = new ArrayList<>(1);
    try {
      log.get()
          .read(
              first,
              (index, bytes, offset, length) -> {
                LogEntry entry = new LogEntry(index, bytes, offset, length);
                if (!wantsMore.test(entry)) {
                  stop.add(entry.after());
                }
                return stop.isEmpty();
              });
    } catch (Archived wrongThread) {
      throw wrongThread;
    } catch (UncheckedIOException e) {
      throw new Refused(Refused.Reason.NOT_READY, "cannot read the log: " + e.getMessage());
    } catch (DamagedData damage) {
      throw new Refused(
          Refused.Reason.NOT_READY, "the log is being repaired: " + damage.getMessage());
    }
    if (stop.isEmpty()) {
      throw new Refused(Refused.Reason.NOT_READY, "the log is still being copied");
    }
    return stop.getFirst();
  }
}
