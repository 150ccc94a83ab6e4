package feedshift.liststore;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.sizing.ListBudget;
import feedshift.engine.Packing;
import feedshift.engine.Snapshot;
import feedshift.liststore.Model.CellKey;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimDisk;
import feedshift.simhost.SimWorld;
import feedshift.views.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A store whose blocks, indexes and gaps all lie on a disk that damages them. */
class DamagedOverflowTest {
  private static final byte[] MARK = {1};

  private SimDisk disk;
  private Pages pages;
  private final List<DamagedData> reports = new ArrayList<>();

  /** Pages whose memory is all taken. */
  static Pages pagesOnDisk(SimWorld world, long budgetBytes, int pageBytes) {
    ListBudget budget = new ListBudget(budgetBytes);
    Pages pages = new Pages(world.host(0), budget, pageBytes, budgetBytes / 16);
    pages.noteFreeDisk(1L << 40);
    while (pages.usedBytes() < pages.budgetBytes() - pageBytes) {
      pages.take(Pages.Use.APPEND, _ -> {});
    }
    return pages;
  }

  @Test
  void aWrongBitAnywhereIsReportedOrDoesNoHarm() {
    int reported = 0;
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      SimWorld world = new SimWorld(seed);
      disk = world.disk(0);
      pages = pagesOnDisk(world, 2 << 20, 4096);
      reports.clear();
      long usedBefore = pages.usedBytes();
      ListStore store = newStore();
      Model model = new Model(random);
      change(store, model, 30);
      damageAByteInUse(random);
      try {
        check(store, model);
        change(store, model, 10);
        check(store, model);
      } catch (DamagedData _) {
        assertThat(reports).isNotEmpty();
      }
      reported += reports.isEmpty() ? 0 : 1;
      // The upkeep has no caller that could handle an exception.
      store.settle(store.version());
      store.close();
      assertThat(pages.usedBytes()).isEqualTo(usedBefore);

      reports.clear();
      ListStore rebuilt = newStore();
      model = new Model(random);
      change(rebuilt, model, 30);
      check(rebuilt, model);
      assertThat(reports).isEmpty();
    }
    assertThat(reported).isGreaterThan(40);
  }

  private ListStore newStore() {
    return new ListStore(pages, Tables.all(), () -> Packing.Level.WHOLE, reports::add);
  }

  private static void change(ListStore store, Model model, int versions) {
    for (int i = 0; i < versions; i++) {
      store.append(model.change(store), MARK);
      store.settle(store.version());
    }
  }

  /** What is free on the disk is zeroed, so any other byte belongs to a block or a gap's head. */
  private void damageAByteInUse(Random random) {
    List<byte[]> files = disk.namelessFiles();
    while (true) {
      int file = random.nextInt(files.size());
      int offset = random.nextInt(files.get(file).length);
      if (files.get(file)[offset] != 0) {
        disk.damageNameless(file, offset, random.nextInt(Byte.SIZE));
        return;
      }
    }
  }

  private static void check(ListStore store, Model model) {
    Map<CellKey, String> cells = new TreeMap<>();
    try (Snapshot snapshot = store.read(store.version())) {
      Model.USED.forEach(table -> snapshot.scan(table, Model.collect(table, cells), Pacer.NONE));
    }
    assertThat(cells).isEqualTo(model.cells());
  }
}
