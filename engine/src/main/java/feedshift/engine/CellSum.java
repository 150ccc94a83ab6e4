package feedshift.engine;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;

/** Adds up the values of one key, oldest first. A lone value is not copied. */
final class CellSum {
  private final Table.CellMerger merger;
  private final ByteReader sum = new ByteReader();
  private ByteWriter front = new ByteWriter();
  private ByteWriter back = new ByteWriter();

  CellSum(Table.CellMerger merger) {
    this.merger = merger;
  }

  /** The result may be passed as the older value of the next call, and is good until then. */
  ByteReader add(ByteReader older, ByteReader newer) {
    ByteWriter out = back.clear();
    merger.merge(older, newer, out);
    back = front;
    front = out;
    return sum.wrap(out.array(), 0, out.size());
  }
}
