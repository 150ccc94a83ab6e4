package feedshift.views.optional;

import feedshift.engine.CellSink;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.views.sort.RecordCursor;
import java.util.Arrays;

/** A few signed numbers, which runs add up. All cells of a table have equally many. */
public final class SumCell {
  private SumCell() {}

  /** A cell's numbers. An empty value stands for no cell, and gives zeros. */
  public static long[] read(byte[] cell, int count) {
    ByteReader in = new ByteReader(cell);
    long[] sums = new long[count];
    Arrays.setAll(sums, _ -> cell.length == 0 ? 0 : in.getSignedVarLong());
    return sums;
  }

  /** Adds a sorted record to the numbers of its key. */
  @FunctionalInterface
  interface Adder {
    void add(RecordCursor record, long[] sums);
  }

  /**
   * Writes a cell for each row and column that the records start with, even one of zeros. So which
   * cells exist does not depend on whether changes that cancel each other came in one step.
   */
  static void writeAll(RecordCursor sorted, int count, Adder adder, CellSink out) {
    ByteWriter cell = new ByteWriter();
    for (long[] sums = new long[count]; sorted.hasRecord(); Arrays.fill(sums, 0)) {
      long row = sorted.get(0);
      long column = sorted.get(1);
      for (; sorted.isAt(row) && sorted.get(1) == column; sorted.advance()) {
        adder.add(sorted, sums);
      }
      cell.clear();
      for (long sum : sums) {
        cell.putSignedVarLong(sum);
      }
      out.add(row, column, cell.array(), 0, cell.size());
    }
  }

  static void merge(ByteReader older, ByteReader newer, ByteWriter out) {
    while (older.hasRemaining()) {
      out.putSignedVarLong(older.getSignedVarLong() + newer.getSignedVarLong());
    }
  }
}
