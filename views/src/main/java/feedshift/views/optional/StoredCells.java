package feedshift.views.optional;

import feedshift.engine.Lookups;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Pacer;
import feedshift.views.sort.RecordCursor;
import feedshift.views.sort.Records;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Joins sorted changes with the cells that a store has for their keys. It looks up a batch at a
 * time, so that the misses of the processor's cache and the reads of the disk overlap. Most keys
 * are new, and on the row store those get no further than the files' filters.
 */
final class StoredCells {
  private static final int BATCH_KEYS = 256;

  /** Receives one key's changes, which are the records from {@code from} up to {@code to}. */
  @FunctionalInterface
  interface Visitor {
    void visit(Records changes, int from, int to, @Nullable ByteReader stored);
  }

  /** Combines changes of one key, so that a flood of them takes no memory. */
  @FunctionalInterface
  interface Combiner {
    /** Adds the cursor's change to the batch's last one, or returns false if it must stay apart. */
    boolean absorb(RecordCursor change, Records batch, int last);
  }

  private final Snapshot snapshot;
  private final Table table;
  private final int width;
  private final Combiner combiner;
  private final Records batch;
  private final long[] rows = new long[BATCH_KEYS];
  private final long[] columns = new long[BATCH_KEYS];

  /** Where each key's changes start in the batch, and then where the last one's end. */
  private final int[] starts = new int[BATCH_KEYS + 1];

  /** For changes of {@code width} fields, of which the first two are a row and a column. */
  StoredCells(Snapshot snapshot, Table table, int width, Combiner combiner) {
    this.snapshot = snapshot;
    this.table = table;
    this.width = width;
    this.combiner = combiner;
    batch = new Records(width, 0);
  }

  void join(RecordCursor changes, Pacer pacer, Visitor visitor) {
    while (changes.hasRecord()) {
      int keys = fill(changes);
      BitSet mayExist = new BitSet(keys);
      snapshot.screen(table, rows, columns, keys, mayExist);
      Lookups lookups = new Lookups(mayExist.cardinality());
      mayExist.stream().forEach(key -> lookups.add(snapshot, table, rows[key], columns[key]));
      lookups.prepare();
      for (int key = 0, lookup = 0; key < keys; key++) {
        ByteReader stored = mayExist.get(key) ? lookups.get(lookup++) : null;
        visitor.visit(batch, starts[key], starts[key + 1], stored);
      }
      pacer.step();
    }
  }

  /** Takes the changes of the next keys, and returns how many keys those are. */
  private int fill(RecordCursor changes) {
    batch.truncate(0);
    int keys = 0;
    for (; keys < BATCH_KEYS && changes.hasRecord(); keys++) {
      rows[keys] = changes.get(0);
      columns[keys] = changes.get(1);
      starts[keys] = batch.size();
      for (; changes.isAt(rows[keys]) && changes.get(1) == columns[keys]; changes.advance()) {
        if (batch.size() == starts[keys] || !combiner.absorb(changes, batch, batch.size() - 1)) {
          int added = batch.add(rows[keys], columns[keys]);
          for (int field = 2; field < width; field++) {
            batch.set(added, field, changes.get(field));
          }
        }
      }
    }
    starts[keys] = batch.size();
    return keys;
  }
}
