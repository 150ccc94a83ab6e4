package feedshift.views.feeds;

import feedshift.engine.CellSink;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A cell with one signed number, which runs add up. A cell of 0 says the same as no cell. */
public final class SignedSum {
  private SignedSum() {}

  /** The reader is not moved. */
  public static long in(@Nullable ByteReader cell) {
    return cell == null
        ? 0
        : new ByteReader(cell.array(), cell.position(), cell.remaining()).getSignedVarLong();
  }

  public static void write(long row, long column, long sum, CellSink out) {
    ByteWriter cell = new ByteWriter(Long.BYTES).putSignedVarLong(sum);
    out.add(row, column, cell.array(), 0, cell.size());
  }

  public static void merge(ByteReader older, ByteReader newer, ByteWriter out) {
    out.putSignedVarLong(older.getSignedVarLong() + newer.getSignedVarLong());
  }
}
