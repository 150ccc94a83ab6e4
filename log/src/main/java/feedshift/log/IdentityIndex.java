package feedshift.log;

import feedshift.core.Dc;
import feedshift.core.EventView;
import feedshift.core.LogApi.Place;
import feedshift.engine.CellSink;
import feedshift.engine.Cells;
import feedshift.engine.RowStore;
import feedshift.engine.RunBuilder;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.NewerFormat;
import feedshift.runtime.Pacer;
import feedshift.runtime.Refused;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Every committed identity of a partition, and its pairs of twins. It is derived from the log, so
 * it may lose its newest part in a crash. Use it on the replica's loop, unless a method says
 * otherwise.
 */
final class IdentityIndex {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityIndex.class);
  static final String FOLDER = "identities";
  private static final int VERSION = 2;
  private static final Codec<LogPoint> POSITION = Codec.of(LogPoint.class);

  private static final Table IDENTITIES =
      new Table(
          0,
          "identities",
          false,
          (Table.CellMerger)
              (older, newer, out) -> {
                copy(older, out);
                copy(newer, out);
              });
  private static final Table TWINS =
      new Table(1, "twins", true, (Table.CellMerger) (older, newer, out) -> copy(newer, out));
  private static final long TWINS_ROW = 0;

  /** A batch ends at either limit, which also bounds how much log a restart reads again. */
  private static final int BATCH_EVENTS = 48 * 1024;

  private static final long BATCH_LOG_BYTES = 32 << 20;
  private static final int CELL_BYTES = 24;
  private static final int BATCHES_WHEN_BEHIND = 3;
  private static final int MAX_BATCHES = 6;

  /** What was committed up to a point, and is not yet in the store. */
  private record Batch(IdentityTable identities, TreeMap<Long, Long> twins, LogPoint end) {}

  private final Partition partition;
  private final int batchEvents;
  private final RowStore store;
  private final Consumer<DamagedData> onDamage;
  private final Queue<Batch> unsaved = new ConcurrentLinkedQueue<>();

  /** Mirrored offset to home offset, for the pairs that are not yet in the store. */
  private final ConcurrentSkipListMap<Long, Long> unsavedTwins = new ConcurrentSkipListMap<>();

  private IdentityTable identities = new IdentityTable(0);
  private TreeMap<Long, Long> twins = new TreeMap<>();
  private LogPoint batchStart;
  private volatile LogPoint applied;
  private volatile boolean closed;

  /**
   * Opens the index, or starts an empty one in place of a damaged one. {@code onDamage} may run on
   * any thread.
   */
  static IdentityIndex open(Partition partition, Disk parent, Consumer<DamagedData> onDamage) {
    try {
      return new IdentityIndex(partition, parent, onDamage);
    } catch (DamagedData damage) {
      return replace(partition, parent, damage, onDamage);
    }
  }

  /** Deletes a damaged index that is not open, and starts an empty one. */
  static IdentityIndex replace(
      Partition partition, Disk parent, DamagedData damage, Consumer<DamagedData> onDamage) {
    LOG.warn(
        "Rebuilding the identity index of partition {}: {}",
        partition.number(),
        damage.getMessage());
    partition.metrics().indexRebuilds.inc();
    parent.delete(FOLDER);
    parent.sync();
    return new IdentityIndex(partition, parent, onDamage);
  }

  private IdentityIndex(Partition partition, Disk parent, Consumer<DamagedData> onDamage) {
    this.partition = partition;
    this.onDamage = onDamage;
    batchEvents = Math.clamp(partition.host().heapBytes() / 1024, 1, BATCH_EVENTS);
    long memory = Math.min(partition.heapShare(16), 32 << 20);
    store =
        RowStore.open(
            partition.host(),
            parent.folder(FOLDER),
            List.of(IDENTITIES, TWINS),
            new RowStore.Options(memory, Duration.ofSeconds(30), () -> Pacer.NONE, onDamage));
    batchStart = pointOf(store.position());
    applied = batchStart;
  }

  private static LogPoint pointOf(byte[] position) {
    if (position.length == 0) {
      return LogPoint.START;
    }
    // Version 1 ends before the two checksums, and a zero byte reads as an unknown one.
    ByteReader in = new ByteReader(Arrays.copyOf(position, position.length + 2));
    NewerFormat.check("the identity index", in.getByte(), VERSION);
    return POSITION.read(in);
  }

  /** How far the index reaches. Safe on any thread. */
  LogPoint applied() {
    return applied;
  }

  /** Whether sorting or compaction has fallen behind, so that ingest should slow down. */
  boolean isBehind() {
    return unsaved.size() >= BATCHES_WHEN_BEHIND || store.isBehind();
  }

  /** Records the next committed entry. */
  void add(LogEntry entry) {
    entry.forEach(this::add);
    applied = entry.after();
    if (identities.size() < batchEvents
        && applied.eventBytes() - batchStart.eventBytes() < BATCH_LOG_BYTES) {
      return;
    }
    unsaved.add(new Batch(identities, twins, applied));
    identities = new IdentityTable(batchEvents);
    twins = new TreeMap<>();
    batchStart = applied;
    // A follower cannot slow its leader, so it bounds its memory by doing the work itself.
    if (unsaved.size() > MAX_BATCHES) {
      saveOldest();
    }
    partition.host().workers().execute(this::saveOldestOrKeepIt);
  }

  private void add(EventView event, Dc stream, long offset, long verdict) {
    if (verdict == LogEntry.REPEAT) {
      return;
    }
    identities.add(
        event.actor(),
        event.id(),
        event.contentHash(),
        stream == partition.home() ? Sightings.AT_HOME : offset);
    if (verdict != LogEntry.FIRST) {
      twins.put(verdict, offset);
      unsavedTwins.put(verdict, offset);
    }
  }

  /** Lookups in the index as it is now. */
  Reader reader() {
    // Memory first: a batch leaves it only after the store has it.
    List<Batch> batches = List.copyOf(unsaved);
    return new Reader(batches, newest());
  }

  /** Finds identities, within one turn of the loop. */
  final class Reader implements AutoCloseable {
    private final List<Batch> batches;
    private final Snapshot snapshot;

    private Reader(List<Batch> batches, Snapshot snapshot) {
      this.batches = batches;
      this.snapshot = snapshot;
    }

    /** Throws {@link Refused} if the index turns out to be damaged. */
    void find(long actor, long id, Sightings into) {
      identities.find(actor, id, into);
      for (int i = 0; i < batches.size(); i++) {
        batches.get(i).identities().find(actor, id, into);
      }
      try {
        ByteReader cell = snapshot.get(IDENTITIES, actor, id);
        if (cell != null) {
          IdentityTable.readCell(cell, into);
        }
      } catch (DamagedData damage) {
        throw report(damage);
      }
    }

    @Override
    public void close() {
      snapshot.close();
    }
  }

  /** The mirrored offsets of a range whose twins are inside {@code from}. Safe on any thread. */
  LongSet countedByTwins(Place from, Place to) {
    long first = partition.mirroredPosition(from);
    long end = partition.mirroredPosition(to);
    long homeEnd = partition.homePosition(from);
    LongSet offsets = new LongOpenHashSet();
    if (first == end) {
      return offsets;
    }
    if (partition.homePosition(applied.place()) < homeEnd) {
      throw rebuilding();
    }
    unsavedTwins
        .subMap(first, end)
        .forEach((mirrored, home) -> {
          if (home < homeEnd) {
            offsets.add(mirrored.longValue());
          }
        });
    try (Snapshot snapshot = newest()) {
      for (Cells pairs : snapshot.row(TWINS, TWINS_ROW)) {
        for (boolean more = pairs.seek(TWINS_ROW, first);
            more && pairs.column() < end;
            more = pairs.next()) {
          if (pairs.value().getVarLong() < homeEnd) {
            offsets.add(pairs.column());
          }
        }
      }
    } catch (DamagedData damage) {
      throw report(damage);
    }
    return offsets;
  }

  synchronized void close() {
    closed = true;
    store.close();
  }

  static Refused rebuilding() {
    return new Refused(Refused.Reason.NOT_READY, "the identity index is being rebuilt");
  }

  private Refused report(DamagedData damage) {
    onDamage.accept(damage);
    return rebuilding();
  }

  private Snapshot newest() {
    while (!closed) {
      // Null means that a newer version has just replaced this one.
      Snapshot snapshot = store.read(store.version());
      if (snapshot != null) {
        return snapshot;
      }
    }
    throw rebuilding();
  }

  private void saveOldestOrKeepIt() {
    try {
      saveOldest();
    } catch (UncheckedIOException e) {
      LOG.warn("Cannot write the identity index of partition {}", partition.number(), e);
    }
  }

  private synchronized void saveOldest() {
    Batch batch = unsaved.peek();
    if (batch == null || closed) {
      return;
    }
    try (RunBuilder run = store.newRun((long) batch.identities().size() * CELL_BYTES, Pacer.NONE)) {
      batch.identities().writeSorted(run.table(IDENTITIES));
      CellSink pairs = run.table(TWINS);
      ByteWriter value = new ByteWriter();
      batch
          .twins()
          .forEach((mirrored, home) -> {
            value.clear().putVarLong(home);
            pairs.add(TWINS_ROW, mirrored, value.array(), 0, value.size());
          });
      POSITION.write(batch.end(), value.clear().putByte(VERSION));
      store.append(run.finish(), value.toArray());
    }
    store.forgetBefore(store.version());
    batch.twins().keySet().forEach(unsavedTwins::remove);
    unsaved.remove();
  }

  private static void copy(ByteReader in, ByteWriter out) {
    out.put(in.array(), in.position(), in.remaining());
  }
}
