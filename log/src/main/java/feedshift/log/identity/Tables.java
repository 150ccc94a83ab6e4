package feedshift.log.identity;

import feedshift.engine.Cells;
import feedshift.engine.RowStore;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The tables of the identity index's row stores. See docs/formats/log-entries.md. */
public final class Tables {
  /** A cell holds every sighting of one identity. */
  public static final Table IDENTITIES =
      new Table(
          0,
          "identities",
          false,
          (Table.CellMerger)
              (older, newer, out) -> {
                copy(older, out);
                copy(newer, out);
              });

  /** One row, from a mirrored event's offset to its twin's home offset. */
  public static final Table TWINS =
      new Table(1, "twins", true, (Table.CellMerger) (older, newer, out) -> copy(newer, out));

  public static final long TWINS_ROW = 0;

  private Tables() {}

  public static RowStore open(
      Host host, Disk folder, long memoryBytes, Consumer<DamagedData> onDamage) {
    return RowStore.open(
        host,
        folder,
        List.of(IDENTITIES, TWINS),
        new RowStore.Options(memoryBytes, Duration.ofSeconds(30), () -> Pacer.NONE, onDamage));
  }

  /** The store's newest version, or null if it is closed. */
  public static @Nullable Snapshot newest(RowStore store) {
    while (true) {
      long version = store.version();
      Snapshot snapshot = store.read(version);
      // A newer version may have just replaced this one.
      if (snapshot != null || store.version() == version) {
        return snapshot;
      }
    }
  }

  /** Adds the mirrored offsets from {@code first} to before {@code end} with an earlier twin. */
  public static void findTwins(Snapshot in, long first, long end, long homeEnd, LongSet offsets) {
    for (Cells pairs : in.row(TWINS, TWINS_ROW)) {
      for (boolean more = pairs.seek(TWINS_ROW, first);
          more && pairs.column() < end;
          more = pairs.next()) {
        if (pairs.value().getVarLong() < homeEnd) {
          offsets.add(pairs.column());
        }
      }
    }
  }

  private static void copy(ByteReader in, ByteWriter out) {
    out.put(in.array(), in.position(), in.remaining());
  }
}
