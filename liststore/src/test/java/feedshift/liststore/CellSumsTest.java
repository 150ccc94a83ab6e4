package feedshift.liststore;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.sizing.ListBudget;
import feedshift.engine.CellSink;
import feedshift.engine.RunBuilder;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Short changes to long cells, on a node that has no room to write those anew. */
class CellSumsTest {
  private static final ListBudget BUDGET = new ListBudget(12 << 20);
  private static final byte DELETE = 0;

  /** A change is put behind its cell, but a delete takes the cell's place. */
  private static final Table TABLE =
      new Table(
          0,
          "cells",
          false,
          (Table.CellMerger)
              (older, newer, out) -> {
                if (newer.array()[newer.position()] != DELETE) {
                  out.put(older.array(), older.position(), older.remaining());
                }
                out.put(newer.array(), newer.position(), newer.remaining());
              });

  private Pages pages;
  private ListStore store;
  private byte[][] expected;

  @ParameterizedTest
  @ValueSource(ints = {150, 900, 30_000})
  void oneRunMayChangeCellsThatTakeManyTimesTheReserve(int cellBytes) {
    fill(cellBytes, 16 << 10);
    int changed = Math.min(expected.length, 16_000);
    byte[][] before = expected.clone();
    change(0, changed, 1, (byte) 2);
    check(1, before);
    check(2, expected);

    long withAdditions = store.bytes();
    settle();
    check(2, expected);
    assertThat(store.bytes()).isLessThan(withAdditions);
  }

  @Test
  void theGarbageOfOneRunIsNoReasonToUseTheDisk() {
    fill(30_000, 16 << 10);
    pages.noteFreeDisk(1L << 40);
    change(0, expected.length, 1, (byte) 2);
    assertThat(pages.overflowBytes()).isZero();
  }

  @Test
  void aDeleteIsNeverPutOff() {
    fill(30_000, 16 << 10);
    change(0, expected.length, 1, (byte) 2);
    change(0, expected.length, 1, DELETE);
    assertThat(store.bytes()).isLessThan(200_000);
    check(3, expected);
  }

  @Test
  void anAppendThatFindsOnlyGarbageTakesTheDisk() {
    fill(30_000, 16 << 10);
    pages.noteFreeDisk(1L << 40);
    pages.addGarbage(BUDGET.reserveBytes());
    for (long page = pages.spareBytes(Pages.Use.APPEND) / pages.pageBytes(); page >= 0; page--) {
      pages.take(Pages.Use.APPEND, _ -> {});
    }
    assertThat(pages.overflowBytes()).isPositive();
  }

  @Property(tries = 6, seed = "3")
  void everyVersionStaysRightWhileTheCompactorMovesAndJoinsAdditions(@ForAll long seed) {
    Random random = new Random(seed);
    fill(random.nextInt(200, 6000), 4096 << random.nextInt(3));
    TreeMap<Long, byte[][]> versions = new TreeMap<>();
    List<Integer> taken = new ArrayList<>();
    for (int round = 0; round < 80; round++) {
      while (random.nextInt(50) > 0 && pages.spareBytes(Pages.Use.LONG_JOIN) > 0) {
        taken.add(pages.take(Pages.Use.BUILD, _ -> {}));
      }
      int from = random.nextInt(expected.length - 100);
      try {
        change(from, from + random.nextInt(100), random.nextInt(1, 60), (byte) random.nextInt(6));
      } catch (Pages.Full _) {
        assertThat(store.isBroken()).isFalse();
      }
      versions.put(store.version(), expected.clone());
      versions.headMap(store.version() - random.nextInt(4)).clear();
      if (random.nextInt(6) == 0) {
        taken.forEach(pages::giveBack);
        taken.clear();
      }
      store.settle(versions.firstKey());
      check(versions.firstKey(), versions.firstEntry().getValue());
    }
    taken.forEach(pages::giveBack);
    settle();
    check(store.version(), expected);
    store.close();
    assertThat(pages.usedBytes()).isZero();
  }

  /** Takes four fifths of the room. The node has no disk. */
  private void fill(int cellBytes, int pageBytes) {
    pages = new Pages(new SimWorld(1).host(0), BUDGET, pageBytes, 1 << 20);
    store = new ListStore(pages, List.of(TABLE));
    long storedBytes = 60 + cellBytes + 48L * (cellBytes / (pageBytes / 16 - 40));
    expected = new byte[(int) (BUDGET.roomBytes() * 4 / 5 / storedBytes)][0];
    change(0, expected.length, cellBytes, (byte) 1);
  }

  private void change(int from, int to, int length, byte value) {
    byte[] change = new byte[length];
    Arrays.fill(change, value);
    try (RunBuilder run = store.newRun(0, Pacer.NONE)) {
      CellSink cells = run.table(TABLE);
      for (int row = from; row < to; row++) {
        cells.add(row, 7, change, 0, length);
      }
      store.append(run.finish(), new byte[] {1});
    }
    for (int row = from; row < to; row++) {
      int kept = value == DELETE ? 0 : expected[row].length;
      expected[row] = Arrays.copyOf(expected[row], kept + length);
      System.arraycopy(change, 0, expected[row], kept, length);
    }
  }

  private void settle() {
    for (int calls = 0; !store.isSettled(); calls++) {
      assertThat(calls).isLessThan(200);
      store.settle(store.version());
    }
  }

  private void check(long version, byte[][] cells) {
    byte[][] scanned = new byte[cells.length][];
    try (Snapshot snapshot = store.read(version)) {
      snapshot.scan(
          TABLE,
          (row, _, value, offset, length) ->
              scanned[(int) row] = Arrays.copyOfRange(value, offset, offset + length),
          Pacer.NONE);
      assertThat(Arrays.deepEquals(scanned, cells)).isTrue();
      ByteReader first = snapshot.get(TABLE, 0, 7);
      assertThat(first.remaining()).isEqualTo(cells[0].length);
    }
  }
}
