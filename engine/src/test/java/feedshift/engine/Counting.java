package feedshift.engine;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import java.lang.reflect.Proxy;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Tables of counters, in which any run that is lost or repeated shows. */
final class Counting {
  static final Table.CellMerger SUM =
      (older, newer, out) -> out.putLong(older.getLong() + newer.getLong());

  private Counting() {}

  /** Adds one to each of these rows, which are in order, in a memory run or a file. */
  static void raise(Store store, Table table, boolean toFile, LongStream rows) {
    try (RunBuilder run = store.newRun(toFile ? Long.MAX_VALUE : 0, Pacer.NONE)) {
      CellSink cells = run.table(table);
      byte[] one = new ByteWriter().putLong(1).array();
      rows.forEach(row -> cells.add(row, 0, one, 0, Long.BYTES));
      store.append(run.finish(), new byte[0]);
    }
  }

  static long read(Store store, Table table, long version, long row) {
    try (Snapshot snapshot = store.read(version)) {
      return countIn(snapshot.get(table, row, 0));
    }
  }

  static long countIn(@Nullable ByteReader cell) {
    return cell == null ? 0 : cell.getLong();
  }

  static boolean passesFilter(Run run, Table table, long row, long column) {
    BitSet found = new BitSet();
    new RunsSnapshot(List.of(run)).screen(table, new long[] {row}, new long[] {column}, 1, found);
    return found.get(0);
  }

  /** The same host with a cache of another size. */
  static Host withCache(Host host, long bytes) {
    return (Host)
        Proxy.newProxyInstance(
            Host.class.getClassLoader(),
            new Class<?>[] {Host.class},
            (_, method, arguments) ->
                method.getName().equals("cacheBytes") ? bytes : method.invoke(host, arguments));
  }
}
