package feedshift.engine;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.Pacer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Tables of every kind as sorted maps: what a store or a run must read as. */
final class Model {
  record Key(long row, long column) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      return row != other.row ? Long.compare(row, other.row) : Long.compare(column, other.column);
    }
  }

  /** Joining shows any run that is lost, repeated or out of order. */
  private static final Table.CellMerger JOIN =
      (older, newer, out) -> append(newer, append(older, out));

  static final Table JOINED = new Table(0, "joined", false, JOIN);
  static final Table WIDE = new Table(1, "wide", true, JOIN);

  /** A row is the concatenation of its chunks, which a merge cuts anew. */
  static final Table CHUNKED = new Table(2, "chunked", true, (Table.RowMerger) Model::rechunk);

  static final List<Table> TABLES = List.of(JOINED, WIDE, CHUNKED);

  private final List<TreeMap<Key, String>> tables =
      List.of(new TreeMap<>(), new TreeMap<>(), new TreeMap<>());

  private static ByteWriter append(ByteReader in, ByteWriter out) {
    int length = in.remaining();
    return out.put(in.array(), in.skip(length), length);
  }

  private static void rechunk(long row, List<Table.RowPart> parts, boolean isWhole, CellSink out) {
    ByteWriter all = new ByteWriter();
    for (Table.RowPart part : parts) {
      do {
        append(part.value(), all);
      } while (part.next());
    }
    writeChunks(row, all.toArray(), out);
  }

  private static void writeChunks(long row, byte[] all, CellSink out) {
    for (int at = 0; at < all.length; at += 100) {
      out.add(row, at / 100, all, at, Math.min(100, all.length - at));
    }
  }

  /** Up to this many cells in each table, with dense, spread and extreme keys that often repeat. */
  static Model random(RandomGenerator random, int cells) {
    Model model = new Model();
    for (Table table : TABLES) {
      for (int left = random.nextInt(4) == 0 ? 0 : random.nextInt(cells + 1); left > 0; left--) {
        int length = random.nextInt(100) == 0 ? random.nextInt(250, 3000) : random.nextInt(20);
        boolean chunked = table.equals(CHUNKED);
        byte[] value = new byte[chunked ? length + 1 : length];
        random.nextBytes(value);
        Key key = new Key(randomKey(random, cells), chunked ? 0 : randomKey(random, cells));
        model.cells(table).put(key, text(value, 0, value.length));
      }
    }
    return model;
  }

  static long randomKey(RandomGenerator random, int range) {
    return switch (random.nextInt(5)) {
      case 0 -> random.nextInt(2);
      case 1 -> Long.MAX_VALUE - random.nextInt(2);
      case 2 -> random.nextInt(range + 1);
      default -> Bytes.mix(random.nextInt(range + 1)) >>> 1;
    };
  }

  static String text(byte[] bytes, int offset, int length) {
    return new String(bytes, offset, length, StandardCharsets.ISO_8859_1);
  }

  static String text(ByteReader in) {
    return in == null ? null : text(in.array(), in.position(), in.remaining());
  }

  NavigableMap<Key, String> cells(Table table) {
    return tables.get(table.id());
  }

  Model plus(Model newer) {
    Model sum = new Model();
    for (Table table : TABLES) {
      sum.cells(table).putAll(cells(table));
      newer
          .cells(table)
          .forEach((key, value) -> sum.cells(table).merge(key, value, String::concat));
    }
    return sum;
  }

  Run build(RunBuilder builder) {
    try (builder) {
      for (Table table : TABLES) {
        write(table, cells(table), builder.table(table));
      }
      return builder.finish();
    }
  }

  private static void write(Table table, Map<Key, String> cells, CellSink out) {
    cells.forEach((key, value) -> {
      byte[] bytes = value.getBytes(StandardCharsets.ISO_8859_1);
      if (table.equals(CHUNKED)) {
        writeChunks(key.row(), bytes, out);
      } else {
        out.add(key.row(), key.column(), bytes, 0, bytes.length);
      }
    });
  }

  private static List<Map.Entry<Key, String>> collect(Consumer<CellSink> source) {
    List<Map.Entry<Key, String>> cells = new ArrayList<>();
    source.accept((row, column, value, offset, length) ->
        cells.add(Map.entry(new Key(row, column), text(value, offset, length))));
    return cells;
  }

  private void checkListedRows(Snapshot snapshot) {
    List<Long> listed = new ArrayList<>();
    for (long place = 0; place != Snapshot.NO_MORE_ROWS; ) {
      int before = listed.size();
      place = snapshot.listRows(JOINED, place, 7, listed::add);
      assertThat(listed.size() - before).isLessThanOrEqualTo(7);
    }
    assertThat(listed).isEqualTo(cells(JOINED).keySet().stream().map(Key::row).distinct().toList());
  }

  /** Compares every table's scan, and a sample of point and row reads. */
  void check(Snapshot snapshot, RandomGenerator random) {
    Lookups lookups = new Lookups(1);
    List<@Nullable String> values = new ArrayList<>();
    for (Table table : TABLES) {
      assertThat(collect(out -> snapshot.scan(table, out, Pacer.NONE)))
          .isEqualTo(collect(out -> write(table, cells(table), out)));
      for (int i = 0; i < 20; i++) {
        Key key = new Key(randomKey(random, 40), randomKey(random, 40));
        if (random.nextBoolean()) {
          key = Objects.requireNonNullElse(cells(table).ceilingKey(key), key);
        }
        if (cells(table).containsKey(key)) {
          BitSet found = new BitSet();
          snapshot.screen(table, new long[] {0, key.row()}, new long[] {0, key.column()}, 2, found);
          assertThat(found.get(1)).isTrue();
        }
        if (!table.equals(CHUNKED)) {
          assertThat(text(snapshot.get(table, key.row(), key.column())))
              .isEqualTo(cells(table).get(key));
          lookups.add(snapshot, table, key.row(), key.column());
          values.add(cells(table).get(key));
        }
        if (table.readByRow()) {
          checkRow(snapshot, table, key.row());
        }
      }
    }
    checkListedRows(snapshot);
    lookups.prepare();
    for (int i = 0; i < values.size(); i++) {
      assertThat(text(lookups.get(i))).isEqualTo(values.get(i));
    }
    for (Table table : TABLES) {
      if (table.readByRow()) {
        checkRowsInOrder(snapshot, table, random);
      }
    }
  }

  /** Reads some of the rows and some that are absent as a scan does, and then an earlier one. */
  private void checkRowsInOrder(Snapshot snapshot, Table table, RandomGenerator random) {
    snapshot.expectAll(table, Pacer.NONE);
    LongStream.concat(
            cells(table).keySet().stream().mapToLong(Key::row).distinct(),
            LongStream.generate(() -> randomKey(random, 40)).limit(5))
        .filter(_ -> random.nextBoolean())
        .sorted()
        .forEach(row -> {
          if (table.merger() instanceof Table.CellMerger && random.nextBoolean()) {
            checkCellsInOrder(snapshot, table, row);
          } else {
            checkRow(snapshot, table, row);
          }
        });
    checkRow(snapshot, table, randomKey(random, 40));
  }

  private void checkCellsInOrder(Snapshot snapshot, Table table, long row) {
    Map<Key, String> expected =
        cells(table).subMap(new Key(row, 0), true, new Key(row, Long.MAX_VALUE), true);
    LongStream.concat(expected.keySet().stream().mapToLong(Key::column), LongStream.of(0, 7))
        .sorted()
        .forEach(column ->
            assertThat(text(snapshot.get(table, row, column)))
                .isEqualTo(expected.get(new Key(row, column))));
  }

  private void checkRow(Snapshot snapshot, Table table, long row) {
    Map<Key, String> expected =
        cells(table).subMap(new Key(row, 0), true, new Key(row, Long.MAX_VALUE), true);
    assertThat(collect(out -> snapshot.scanRow(table, row, out)))
        .isEqualTo(collect(out -> write(table, expected, out)));
    Map<Key, String> joined = new TreeMap<>();
    for (Cells part : snapshot.row(table, row)) {
      do {
        Key key = new Key(part.row(), table.equals(CHUNKED) ? 0 : part.column());
        joined.merge(key, text(part.value()), String::concat);
      } while (part.next() && part.row() == row);
    }
    assertThat(joined).isEqualTo(expected);
  }
}
