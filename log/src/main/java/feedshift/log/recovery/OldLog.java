package feedshift.log.recovery;

import feedshift.consensus.RaftGroups;
import feedshift.consensus.group.Retention;
import feedshift.consensus.segment.ClosedLog;
import feedshift.core.api.DcState;
import feedshift.core.api.LogApi;
import feedshift.log.partition.LogEntry;
import feedshift.log.partition.MirrorApi;
import feedshift.log.partition.Partition;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Disk;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One log that a refill has set aside. It gives the events that today's log may lack, in batches,
 * and stops at whatever only an operator can decide. One thread reads at a time.
 */
final class OldLog {
  private static final Logger LOG = LoggerFactory.getLogger(OldLog.class);

  /**
   * A stretch of the log.
   *
   * @param events sized events
   * @param ofHome the places among them of those that were in the home stream
   * @param superseded home entries that follow those, and that the group went on without
   * @param next the entry after all that, or {@link ClosedLog#END}
   */
  record Batch(byte[] events, BitSet ofHome, List<byte[]> superseded, long next) {
    static final Batch NONE = new Batch(new byte[0], new BitSet(), List.of(), ClosedLog.END);

    boolean isEmpty() {
      return events.length == 0 && superseded.isEmpty();
    }
  }

  /** The log may hold events that cannot be taken. */
  static final class Obstacle extends RuntimeException {
    private final boolean isOfOrigin;

    Obstacle(String why, boolean isOfOrigin) {
      super(why);
      this.isOfOrigin = isOfOrigin;
    }
  }

  private final Partition partition;
  private final String name;

  /** Without one, any entry may have been acknowledged. */
  private final ServedMark.@Nullable Mark mark;

  /** The first entry in whose place the other data center has other events. */
  private long replacedFrom = ClosedLog.END;

  private @Nullable ClosedLog log;
  private boolean hasSearched;
  private long next = 1;
  private volatile LogApi.OldLog state;
  private volatile boolean isTrusted;
  private volatile boolean acceptsLoss;
  private volatile boolean hasLoss;

  OldLog(Partition partition, String name) {
    this.partition = partition;
    this.name = name;
    mark = ServedMark.readIn(partition.host().disk().folder(name));
    state = new LogApi.OldLog(name, "", false);
  }

  boolean hasMark() {
    return mark != null;
  }

  /** Safe on any thread. */
  LogApi.OldLog state() {
    return state;
  }

  /** Safe on any thread. */
  void follow(LogApi.OldLogOrders orders) {
    if (orders.trust().contains(name)) {
      isTrusted = true;
    }
    if (orders.acceptLoss().contains(name)) {
      acceptsLoss = true;
    }
  }

  /** The next events, or none at the end. Throws if it cannot go on. */
  Batch read(
      long lineage, Retention retention, CurrentLog today, UncommittedEntryFilter succession) {
    try {
      if (log == null) {
        log =
            new ClosedLog(
                raftFolder(), retention, ReachedMark.in(partition.host().disk().folder(name)));
      }
      if (!hasSearched) {
        if (isBlankAndForeign(log, lineage)) {
          return Batch.NONE;
        }
        next = Math.max(next, firstUnsaved(log, today));
        hasSearched = true;
      }
      Batch batch = batchFrom(log, succession);
      String doubt = batch.isEmpty() || isTrusted ? null : doubtAboutOrigin(lineage);
      if (doubt == null) {
        return batch;
      }
      passOver(new Obstacle(doubt, true));
    } catch (UncheckedIOException e) {
      passOver(new Obstacle("it cannot be read: " + e.getMessage(), false));
    }
    return Batch.NONE;
  }

  /** Call when a batch is in today's log, but for some conflicts. */
  void saved(Batch batch, long conflicts) {
    if (conflicts > 0) {
      passOver(
          new Obstacle(
              conflicts + " of its events reuse an identity that has too many other contents",
              false));
    }
    next = batch.next();
    state = new LogApi.OldLog(name, "", false);
  }

  /** Marks the folder, so that it is not read again before another refill. */
  void finish() {
    close();
    OldLogFolders.markDone(partition.host().disk(), name, hasLoss);
    if (!hasLoss) {
      LOG.info("The events of {} are in the log, and that folder may be deleted", name);
    }
  }

  /** Notes why it cannot go on. The next read starts afresh, in case the disk has been mended. */
  void stuck(Throwable cause) {
    close();
    var now =
        new LogApi.OldLog(
            name,
            String.valueOf(cause.getMessage()),
            cause instanceof Obstacle obstacle && obstacle.isOfOrigin);
    if (!now.equals(state)) {
      LOG.warn(
          "Partition {} answers nothing, because {} may hold saved events, but {}. Run: feedshift refill --dc {}",
          partition.number(),
          name,
          now.obstacle(),
          partition.home());
    }
    state = now;
  }

  private void passOver(Obstacle obstacle) {
    if (!acceptsLoss) {
      throw obstacle;
    }
    hasLoss = true;
    LOG.warn("Events of {} are given up on an operator's word: {}", name, obstacle.getMessage());
  }

  /**
   * A new start that was refused may leave a log with a term and no entry. It looks as if its files
   * were gone, but it was never this data center's.
   */
  private boolean isBlankAndForeign(ClosedLog old, long lineage) {
    if (ReachedMark.in(partition.host().disk().folder(name)) > 0 || old.lastIndex() > 0) {
      return false;
    }
    long own = RaftGroups.lineageIn(raftFolder());
    return own != 0 && !DcState.areRelated(own, lineage);
  }

  private @Nullable String doubtAboutOrigin(long lineage) {
    long own;
    try {
      own = RaftGroups.lineageIn(raftFolder());
    } catch (UncheckedIOException e) {
      return "its ballot, which says whose log it is, cannot be read: " + e.getMessage();
    }
    if (own == 0) {
      String flaw = ClosedLog.flawOfBallotIn(raftFolder());
      return "its ballot, which says whose log it is, is damaged, missing or from release 0.1.0"
          + (flaw == null ? "" : ": " + flaw);
    }
    return DcState.areRelated(own, lineage)
        ? null
        : "its ballot says that it is of another cluster or data center";
  }

  /** It looks back in doubling steps, so the work depends on what is missing and not on the log. */
  private static long firstUnsaved(ClosedLog old, CurrentLog today) {
    long held = 0;
    long unheld = old.lastIndex() + 1;
    for (long step = 1; held + 1 < unheld; step = Math.min(step * 2, unheld)) {
      long probe = Math.max(unheld - step, (held + unheld) / 2);
      LogEntry entry = firstBetween(old, probe, unheld);
      if (entry != null && today.holds(entry.after())) {
        held = entry.after().index();
      } else if (entry != null && today.holds(entry.before())) {
        return entry.after().index();
      } else {
        unheld = probe;
      }
    }
    return held + 1;
  }

  private static @Nullable LogEntry firstBetween(ClosedLog old, long from, long to) {
    for (long index = from; index < to; ) {
      ClosedLog.Found found = old.read(index);
      if (found.entry() != null) {
        return new LogEntry(index, found.entry());
      }
      index = found.next();
    }
    return null;
  }

  /** It takes the mirrored stream too, since the other data center may have lost part of that. */
  private Batch batchFrom(ClosedLog old, UncommittedEntryFilter succession) {
    ByteWriter events = new ByteWriter();
    BitSet ofHome = new BitSet();
    int count = 0;
    long index = next;
    while (index != ClosedLog.END) {
      ClosedLog.Found found = old.read(index);
      int before = events.size();
      String flaw = found.flaw();
      if (found.entry() != null) {
        LogEntry entry = new LogEntry(index, found.entry());
        Added added = addEvents(entry, events);
        ofHome.set(count, count + added.count, entry.stream() == partition.home());
        count += added.count;
        if (added.hasForeign) {
          flaw = "it has events of another partition than " + partition.number();
        } else if (isSuperseded(entry, found.term(), succession)) {
          return new Batch(
              Arrays.copyOf(events.array(), before), ofHome, List.of(found.entry()), found.next());
        }
      }
      if (before > 0 && (flaw != null || events.size() > MirrorApi.MIN_BYTES)) {
        return new Batch(Arrays.copyOf(events.array(), before), ofHome, List.of(), index);
      }
      if (flaw != null) {
        passOver(new Obstacle(flaw, false));
      }
      index = found.next();
    }
    return new Batch(events.toArray(), ofHome, List.of(), index);
  }

  /**
   * Entries up to the mark never are. They may have been acknowledged, and if the group went on
   * without them, it did so on old disks.
   */
  private boolean isSuperseded(LogEntry entry, int term, UncommittedEntryFilter succession) {
    long index = entry.after().index();
    if (mark == null || index <= mark.lastVouched() || entry.stream() != partition.home()) {
      return false;
    }
    if (index < replacedFrom && succession.hasReplaced(mark, entry)) {
      replacedFrom = index;
    }
    return index >= replacedFrom || succession.hasServedAfter(mark, term);
  }

  private static final class Added {
    int count;
    boolean hasForeign;
  }

  /** Events of another partition are left out. */
  private Added addEvents(LogEntry entry, ByteWriter events) {
    Added added = new Added();
    entry.forEach((event, _, _, verdict) -> {
      if (partition.layout().partitionOf(event.actor()) != partition.number()) {
        added.hasForeign = true;
      } else if (verdict != LogEntry.REPEAT) {
        events.putSized(event.array(), event.offset(), event.length());
        added.count++;
      }
    });
    return added;
  }

  private Disk raftFolder() {
    return partition.host().disk().folder(name).folder("raft");
  }

  private void close() {
    if (log != null) {
      log.close();
      log = null;
      hasSearched = false;
    }
  }
}
