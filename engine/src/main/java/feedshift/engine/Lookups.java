package feedshift.engine;

import feedshift.engine.cache.Partition;
import feedshift.engine.cache.Values;
import feedshift.runtime.ByteReader;
import feedshift.runtime.DamagedData;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Many point reads, of any snapshots. One read waits for a filter, an index and a block in turn,
 * and each may miss the processor's cache or need the disk. This takes each step for all keys at
 * once, so a batch waits for the disk twice at most: for its summaries, and for its blocks.
 *
 * <p>Add the keys, {@link #prepare}, and then get their values while the snapshots are still open.
 */
public final class Lookups {
  private static final int USUAL_VALUE_BYTES = 96;

  /** Past this, values are left where they are until they are asked for. */
  private static final int MOST_COPIED_BYTES = 256 << 10;

  private static final class Key {
    final Snapshot snapshot;
    final Table table;
    final long row;
    final long column;
    final @Nullable TableReader reader;
    long hash;

    /** The place in {@code runs} of those that may hold the key, once that is known. */
    int from;

    int to = TableReader.COLD;

    /** The place in {@code values} of the value, once that is known. */
    int offset;

    int length = Partition.MISS;

    Key(Snapshot snapshot, Table table, long row, long column) {
      this.snapshot = snapshot;
      this.table = table;
      this.row = row;
      this.column = column;
      reader = snapshot instanceof RunsSnapshot own ? own.reader(table) : null;
    }
  }

  private final List<Key> keys;
  private final Values values = new Values(0);
  private final ByteReader value = new ByteReader();
  private int[] runs = {};
  private int listed;

  public Lookups(int expectedKeys) {
    keys = new ArrayList<>(expectedKeys);
  }

  /** Keys are numbered from 0 in the order of these calls. */
  public void add(Snapshot snapshot, Table table, long row, long column) {
    keys.add(new Key(snapshot, table, row, column));
  }

  /**
   * Reads what is in memory, and starts the disk reads for the rest. It may wait for the disk or
   * throw {@link ColdRead}, but leaves damage for the {@link #get} of the key that meets it.
   */
  public void prepare() {
    List<Key> uncached = readCache();
    try {
      uncached.forEach(key -> findCandidates(key, false));
      uncached.forEach(key -> findCandidates(key, true));
      touch(uncached);
      uncached.forEach(this::readOrStart);
    } catch (DamagedData _) {
      // The store has been told, and the keys that are left are read one by one.
    }
  }

  /** Answers what the cell cache can, and returns the other keys of the engine's own snapshots. */
  private List<Key> readCache() {
    long sum = 0;
    CellCache anyCache = null;
    for (Key key : keys) {
      if (key.reader != null && key.reader.cache != null) {
        anyCache = key.reader.cache;
        key.hash = anyCache.hash(key.table, key.row, key.column);
        sum += anyCache.partitionOf(key.hash).touchBucket(key.hash);
      }
    }
    for (Key key : keys) {
      if (key.reader != null && key.reader.cache != null) {
        sum += key.reader.cache.partitionOf(key.hash).touchEntry(key.hash);
      }
    }
    Touches.keep(sum);
    if (anyCache != null) {
      values.extend(Math.min(USUAL_VALUE_BYTES * keys.size(), MOST_COPIED_BYTES));
      values.truncate(0);
    }
    List<Key> uncached = new ArrayList<>();
    int hits = 0;
    for (Key key : keys) {
      TableReader reader = key.reader;
      if (reader != null && reader.cache != null && !isFull()) {
        key.offset = values.size();
        key.length =
            reader.cache.read(key.hash, key.table, key.row, key.column, reader.version, values);
      }
      if (key.length != Partition.MISS) {
        hits++;
      } else if (reader != null) {
        uncached.add(key);
      }
    }
    if (anyCache != null) {
      anyCache.count(hits, 0);
    }
    return uncached;
  }

  private boolean isFull() {
    return values.size() >= MOST_COPIED_BYTES;
  }

  private void findCandidates(Key key, boolean mayWait) {
    if (key.reader != null && key.to == TableReader.COLD) {
      if (listed + key.reader.runCount() > runs.length) {
        runs = Arrays.copyOf(runs, 2 * (listed + key.reader.runCount()) + keys.size());
      }
      key.from = listed;
      key.to = key.reader.findCandidates(key.row, key.column, runs, listed, mayWait);
      listed = Math.max(listed, key.to);
    }
  }

  private void touch(List<Key> uncached) {
    long sum = 0;
    for (Key key : uncached) {
      for (int i = key.from; key.reader != null && i < key.to; i++) {
        sum += key.reader.touchIndex(runs[i], key.row, key.column);
      }
    }
    for (Key key : uncached) {
      for (int i = key.from; key.reader != null && i < key.to; i++) {
        sum += key.reader.touchBlock(runs[i], key.row, key.column);
      }
    }
    Touches.keep(sum);
  }

  /** Keys share cursors, so a value whose blocks are at hand is copied before the next key's. */
  private void readOrStart(Key key) {
    TableReader reader = key.reader;
    if (reader == null) {
      return;
    }
    if (key.table.readByRow() || isFull()) {
      reader.prefetchBlocks(key.row, key.column, runs, key.from, key.to);
    } else if (reader.tryBlocks(key.row, key.column, runs, key.from, key.to)) {
      ByteReader found = reader.get(key.row, key.column, runs, key.from, key.to);
      key.offset = values.size();
      key.length = found == null ? Partition.ABSENT : found.remaining();
      if (found != null) {
        values.add(found.array(), found.position(), found.remaining());
      }
    }
  }

  /** A key's value, as {@link Snapshot#get} gives it. It is good until the next call. */
  public @Nullable ByteReader get(int number) {
    Key key = keys.get(number);
    if (key.length != Partition.MISS) {
      return key.length == Partition.ABSENT
          ? null
          : value.wrap(values.array(), key.offset, key.length);
    }
    return key.reader == null || key.to == TableReader.COLD
        ? key.snapshot.get(key.table, key.row, key.column)
        : key.reader.get(key.row, key.column, runs, key.from, key.to);
  }
}
