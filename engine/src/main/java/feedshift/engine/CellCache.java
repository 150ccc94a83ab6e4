package feedshift.engine;

import feedshift.engine.cache.Partition;
import feedshift.engine.cache.ReadCache;
import feedshift.engine.cache.Ring;
import feedshift.engine.cache.Values;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Pacer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One store's merged cells in the node's cache, for the tables that are read by cell.
 *
 * <p>Reads are at versions behind the newest, and a fill can race an append. So a cached cell names
 * the version from which it holds, and two rules keep it true for every later one:
 *
 * <ul>
 *   <li>Before a version can be read, its appender adds its cells to those that are cached. The old
 *       value stays linked behind the new one, for reads at older versions.
 *   <li>A fill adds the runs that were appended after its own version. The appender announces a run
 *       before it visits the keys, and both hold the key's lock, so one of them applies it.
 * </ul>
 *
 * <p>A store that appends a file starts a new CellCache instead of visiting all of the file's keys.
 */
final class CellCache {
  /** A read that is further behind than this does not fill the cache. */
  private static final int MOST_RECENT_APPENDS = 32;

  /** The runs of the last appends, oldest first, of which the last made the newest version. */
  private record Recent(long newest, List<List<Run>> appends) {}

  private final ReadCache cache;
  private final List<Table> tables;
  private final long firstOwner;
  private volatile Recent recent;

  /** Until the first fill, appends have nothing to bring up to date. */
  private volatile boolean isUsed;

  CellCache(ReadCache cache, List<Table> tables, long version) {
    this.cache = cache;
    this.tables = tables;
    firstOwner = cache.newOwners(tables.size());
    recent = new Recent(version, List.of());
  }

  static boolean covers(Table table) {
    return !table.readByRow() && table.merger() instanceof Table.CellMerger;
  }

  long hash(Table table, long row, long column) {
    return ReadCache.hash(firstOwner + table.id(), row, column);
  }

  Partition partitionOf(long hash) {
    return cache.partitionOf(hash);
  }

  /** Copies a cell as it was at a version. Returns what {@link Partition#read} does. */
  int read(long hash, Table table, long row, long column, long version, Values into) {
    Partition partition = cache.partitionOf(hash);
    long owner = firstOwner + table.id();
    long position = partition.find(hash, owner, row, column);
    int length = partition.read(position, version, into);
    if (length != Partition.MISS) {
      partition.keep(hash, owner, row, column, position);
    }
    return length;
  }

  void count(int hits, int misses) {
    cache.cellHits.add(hits);
    if (misses > 0) {
      cache.cellMisses.add(misses);
    }
  }

  /** Offers what a read found in the runs of a version. The value's reader is left as it is. */
  void fill(
      long hash, Table table, long row, long column, long version, @Nullable ByteReader value) {
    if (!isUsed) {
      isUsed = true;
    }
    Partition partition = cache.partitionOf(hash);
    long owner = firstOwner + table.id();
    if (!partition.ring().tryLock()) {
      return;
    }
    try {
      Recent known = recent;
      long behind = known.newest - version;
      if (behind < 0
          || behind > known.appends.size()
          || partition.find(hash, owner, row, column) != Ring.NOWHERE) {
        return;
      }
      long position = partition.write(owner, row, column, version, value);
      for (long later = version + 1; later <= known.newest && position != Ring.NOWHERE; later++) {
        List<Run> runs = known.appends.get(known.appends.size() - 1 - (int) (known.newest - later));
        ByteReader change = valueIn(runs, table, row, column);
        if (change != null) {
          ByteReader sum = new Adder(table).add(partition, position, change);
          position = partition.update(position, later, sum);
        }
      }
      // Not sooner, or a reader at a later version could take an unfinished sum for its own.
      partition.publish(hash, Ring.NOWHERE, position);
    } finally {
      partition.ring().unlock();
    }
  }

  private static @Nullable ByteReader valueIn(List<Run> runs, Table table, long row, long column) {
    for (int i = 0; i < runs.size(); i++) {
      if (runs.get(i).mayContain(table, row, column)) {
        return new RunsSnapshot(runs).get(table, row, column);
      }
    }
    return null;
  }

  /** Brings the cached cells up to the version that these memory runs are about to make. */
  void append(List<Run> runs) {
    long version = announce(runs);
    if (isUsed) {
      tables.stream().filter(CellCache::covers).forEach(table -> update(table, runs, version));
    }
  }

  private synchronized long announce(List<Run> runs) {
    Recent before = recent;
    List<List<Run>> appends = new ArrayList<>(last(before, MOST_RECENT_APPENDS - 1));
    appends.add(List.copyOf(runs));
    recent = new Recent(before.newest + 1, appends);
    return before.newest + 1;
  }

  /** Lets go of the runs that no read at this version or a later one has to add. */
  synchronized void forgetBefore(long version) {
    Recent before = recent;
    recent = new Recent(before.newest, List.copyOf(last(before, before.newest - version)));
  }

  private static List<List<Run>> last(Recent recent, long count) {
    int size = recent.appends.size();
    return recent.appends.subList(size - Math.clamp(count, 0, size), size);
  }

  private void update(Table table, List<Run> runs, long version) {
    Updates updates = new Updates(table, version);
    Runs.scan(table, runs, updates, Pacer.NONE);
    updates.apply();
  }

  /** Adds one table's changes to the cached cells, in batches whose cache misses overlap. */
  private final class Updates implements CellSink {
    private final Table table;
    private final long version;
    private final Adder adder;
    private final long[] rows = new long[Touches.BATCH];
    private final long[] columns = new long[Touches.BATCH];
    private final long[] hashes = new long[Touches.BATCH];
    private final int[] starts = new int[Touches.BATCH + 1];
    private final Values changes = new Values(1024);
    private final ByteReader change = new ByteReader();
    private int count;

    Updates(Table table, long version) {
      this.table = table;
      this.version = version;
      adder = new Adder(table);
    }

    @Override
    public void add(long row, long column, byte[] value, int offset, int length) {
      rows[count] = row;
      columns[count] = column;
      hashes[count] = hash(table, row, column);
      changes.add(value, offset, length);
      starts[++count] = changes.size();
      if (count == Touches.BATCH) {
        apply();
      }
    }

    void apply() {
      long sum = 0;
      for (int i = 0; i < count; i++) {
        sum += cache.partitionOf(hashes[i]).touchBucket(hashes[i]);
      }
      for (int i = 0; i < count; i++) {
        sum += cache.partitionOf(hashes[i]).touchEntry(hashes[i]);
      }
      Touches.keep(sum);
      for (int i = 0; i < count; i++) {
        change.wrap(changes.array(), starts[i], starts[i + 1] - starts[i]);
        applyChange(hashes[i], rows[i], columns[i]);
      }
      count = 0;
      changes.truncate(0);
    }

    private void applyChange(long hash, long row, long column) {
      Partition partition = cache.partitionOf(hash);
      partition.ring().lock();
      try {
        long position = partition.find(hash, firstOwner + table.id(), row, column);
        if (position != Ring.NOWHERE && partition.versionOf(position) < version) {
          ByteReader sum = adder.add(partition, position, change);
          long updated = partition.update(position, version, sum);
          if (updated != position) {
            partition.publish(hash, position, updated);
          }
        }
      } finally {
        partition.ring().unlock();
      }
    }
  }

  /** Adds a change to a cached value. */
  private static final class Adder {
    private final CellSum sum;
    private final Values cached = new Values(64);
    private final ByteReader older = new ByteReader();

    Adder(Table table) {
      sum = new CellSum((Table.CellMerger) table.merger());
    }

    ByteReader add(Partition partition, long position, ByteReader change) {
      cached.truncate(0);
      int length = partition.read(position, Long.MAX_VALUE, cached);
      return length == Partition.ABSENT
          ? change
          : sum.add(older.wrap(cached.array(), 0, length), change);
    }
  }
}
