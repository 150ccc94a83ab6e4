package feedshift.engine;

import feedshift.runtime.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Many point reads, of any snapshots. One read waits for a filter, an index and a block in turn,
 * and each is a cache miss. This takes each step for all keys at once; see {@link Touches}.
 *
 * <p>Add the keys, {@link #prepare}, and then get their values while the snapshots are still open.
 */
public final class Lookups {
  /** One key, with the place in {@code runs} of those that may hold it. */
  private static final class Key {
    final Snapshot snapshot;
    final Table table;
    final long row;
    final long column;
    final @Nullable TableReader reader;
    int from;
    int to;

    Key(Snapshot snapshot, Table table, long row, long column) {
      this.snapshot = snapshot;
      this.table = table;
      this.row = row;
      this.column = column;
      reader = snapshot instanceof RunsSnapshot own ? own.reader(table) : null;
    }
  }

  private final List<Key> keys;
  private int[] runs;

  public Lookups(int expectedKeys) {
    keys = new ArrayList<>(expectedKeys);
    runs = new int[2 * expectedKeys];
  }

  /** Keys are numbered from 0 in the order of these calls. */
  public void add(Snapshot snapshot, Table table, long row, long column) {
    keys.add(new Key(snapshot, table, row, column));
  }

  /** Reads only what is in memory, so it neither waits for a disk nor finds damage. */
  public void prepare() {
    int found = 0;
    for (Key key : keys) {
      if (key.reader != null) {
        if (found + key.reader.runCount() > runs.length) {
          runs = Arrays.copyOf(runs, 2 * (found + key.reader.runCount()));
        }
        key.from = found;
        found = key.reader.findCandidates(key.row, key.column, runs, found);
        key.to = found;
      }
    }
    long sum = 0;
    for (Key key : keys) {
      for (int i = key.from; key.reader != null && i < key.to; i++) {
        sum += key.reader.touchIndex(runs[i], key.row, key.column);
      }
    }
    for (Key key : keys) {
      for (int i = key.from; key.reader != null && i < key.to; i++) {
        sum += key.reader.touchBlock(runs[i], key.row, key.column);
      }
    }
    Touches.keep(sum);
  }

  /** A key's value, as {@link Snapshot#get} gives it. */
  public @Nullable ByteReader get(int number) {
    Key key = keys.get(number);
    return key.reader == null
        ? key.snapshot.get(key.table, key.row, key.column)
        : key.reader.get(key.row, key.column, runs, key.from, key.to);
  }
}
