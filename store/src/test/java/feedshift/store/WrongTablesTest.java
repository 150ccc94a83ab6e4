package feedshift.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.LogApi.Place;
import feedshift.core.api.StoreApi;
import feedshift.core.config.Sharding;
import feedshift.core.config.View;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.sizing.ListBudget;
import feedshift.engine.CellSink;
import feedshift.engine.RunBuilder;
import feedshift.engine.Snapshot;
import feedshift.engine.Store;
import feedshift.engine.Table;
import feedshift.liststore.ListStore;
import feedshift.liststore.Pages;
import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import feedshift.store.apply.ViewsRig;
import feedshift.store.apply.ViewsRig.Logged;
import feedshift.views.Tables;
import feedshift.views.digest.Digest;
import feedshift.views.digest.ScanMeter;
import feedshift.views.feeds.FanOutLimits;
import feedshift.views.optional.Derivation;
import feedshift.views.sort.Workspace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A copy that is wrong in any one table has another digest, in either store. A new table fails this
 * until {@link #events} gives it a row.
 */
class WrongTablesTest {
  private static final long STAR = 1;
  private static final long AUTHOR = 2;

  private record Cell(long row, long column, byte[] value) {}

  private final Host host = new SimWorld(1).host(0);
  private final List<Logged> log = new ArrayList<>();
  private int stores;

  @Test
  void inAShardsMainTables() {
    ViewsRig rig = rig(Tables.all());
    // The star's posts come after its followers, so they go into a shared row.
    for (long stop : List.of(6L, rig.end.east())) {
      rig.advance(
          0, List.of(new Place(stop, 0)), new FanOutLimits(2, 256, 1000, 200), Workspace.IN_MEMORY);
    }
    plantInEachTable(rig, Tables.all());
  }

  @ParameterizedTest
  @EnumSource
  void inAnOptionalView(View view) {
    List<Table> tables = Derivation.of(view).tables();
    ViewsRig rig = rig(tables);
    rig.advance(view, 0, rig.end, Workspace.IN_MEMORY);
    plantInEachTable(rig, tables);
  }

  @Test
  void aMismatchInAShardSumNamesItsTable() {
    ViewsRig rig = rig(Tables.all());
    rig.advance(0, List.of(rig.end), new FanOutLimits(2, 256, 1000, 200), Workspace.IN_MEMORY);
    List<String> names = new ArrayList<>();
    try (Snapshot snapshot = rig.newest(0)) {
      for (int sum = 0; sum < rig.digest(0).shardSums().length; sum++) {
        StoreApi.BucketRows rows = Digest.rows(snapshot, ~sum, Workspace.IN_MEMORY).result();
        assertThat(Arrays.stream(rows.hashes()).sum()).isEqualTo(rig.digest(0).shardSums()[sum]);
        names.add(rows.table());
      }
    }
    assertThat(names).containsExactly("block_filter", "takedown_count");
  }

  private void plantInEachTable(ViewsRig rig, List<Table> tables) {
    for (boolean isList : List.of(true, false)) {
      Digest right = digestOfCopy(rig, tables, isList, tables.getFirst(), cells -> cells);
      for (Table table : tables) {
        assertThat(digestOfCopy(rig, tables, isList, table, WrongTablesTest::withoutFirstRow))
            .as("a row that %s lacks", table.name())
            .usingRecursiveComparison()
            .isNotEqualTo(right);
        // A wrong bit in a feed's packed chunk need not leave a chunk.
        if (table.merger() instanceof Table.CellMerger) {
          assertThat(digestOfCopy(rig, tables, isList, table, WrongTablesTest::withAWrongBit))
              .as("a wrong bit in %s", table.name())
              .usingRecursiveComparison()
              .isNotEqualTo(right);
        }
      }
    }
  }

  private static List<Cell> withoutFirstRow(List<Cell> cells) {
    return cells.stream().filter(cell -> cell.row != cells.getFirst().row).toList();
  }

  private static List<Cell> withAWrongBit(List<Cell> cells) {
    byte[] value = cells.getFirst().value;
    value[value.length - 1] ^= 2;
    return cells;
  }

  private Digest digestOfCopy(
      ViewsRig rig,
      List<Table> tables,
      boolean isList,
      Table wrong,
      UnaryOperator<List<Cell>> damage) {
    try (Store copy =
            isList ? listStore(tables) : ViewsRig.rowStore(host, "s" + stores++, tables, 0);
        Snapshot original = rig.newest(0)) {
      try (RunBuilder run = copy.newRun(0, Pacer.NONE)) {
        for (Table table : tables) {
          List<Cell> cells = cellsOf(original, table);
          CellSink out = run.table(table);
          for (Cell cell : table.equals(wrong) ? damage.apply(cells) : cells) {
            out.add(cell.row, cell.column, cell.value, 0, cell.value.length);
          }
        }
        copy.append(run.finish(), new byte[] {1});
      }
      try (Snapshot snapshot = copy.pin(copy.version())) {
        return rig.resolve(0, Digest.of(tables, snapshot, Workspace.IN_MEMORY, new ScanMeter()));
      }
    }
  }

  private static List<Cell> cellsOf(Snapshot snapshot, Table table) {
    List<Cell> cells = new ArrayList<>();
    snapshot.scan(
        table,
        (row, column, value, offset, length) ->
            cells.add(new Cell(row, column, Arrays.copyOfRange(value, offset, offset + length))),
        Pacer.NONE);
    assertThat(cells).as("the cells of %s", table.name()).isNotEmpty();
    cells.sort(Comparator.comparingLong(Cell::row).thenComparingLong(Cell::column));
    return cells;
  }

  private Store listStore(List<Table> tables) {
    return new ListStore(new Pages(host, new ListBudget(4 << 20), 1), tables);
  }

  private ViewsRig rig(List<Table> tables) {
    return new ViewsRig(
        host,
        Sharding.unsplit(1),
        List.of(events(), List.of()),
        _ -> listStore(tables),
        new SplittableRandom(1));
  }

  private List<Logged> events() {
    for (long follower = 10; follower < 15; follower++) {
      add(follower, EventType.FOLLOW, STAR, 0);
    }
    add(10, EventType.FOLLOW, AUTHOR, 0);
    long post = add(STAR, EventType.REVIEW, 7, 0);
    add(AUTHOR, EventType.REVIEW, 7, 0);
    add(AUTHOR, EventType.HIDE, AUTHOR, add(AUTHOR, EventType.REVIEW, 8, 0));
    add(11, EventType.LIKE, STAR, post);
    add(12, EventType.COMMENT, STAR, post);
    add(13, EventType.MUTE, 20, 0);
    add(14, EventType.BLOCK, 21, 0);
    return log;
  }

  private long add(long actor, EventType type, long subject, long post) {
    long id = log.size() + 1L;
    byte[] text = type.isPostOrComment() ? "a text".getBytes(UTF_8) : null;
    int rating = type == EventType.REVIEW ? 4 : 0;
    log.add(
        new Logged(
            new Event(actor, id, 1_700_000_000_000L + id, type, subject, post, rating, text, null),
            true));
    return id;
  }
}
