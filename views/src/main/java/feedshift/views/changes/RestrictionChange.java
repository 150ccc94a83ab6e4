package feedshift.views.changes;

import feedshift.core.event.Restrictions;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import java.util.function.IntConsumer;

/**
 * One event's effect on the {@link Restrictions} of a reader whose feed is in the slice's shard.
 */
public final class RestrictionChange {
  public long reader;
  public long other;
  public long stamp;
  public long id;

  /** False for a repeat. */
  public boolean counts;

  private final ByteReader in;

  /** Stands before the slice's first such change. */
  public RestrictionChange(Slice slice) {
    in = slice.readRestrictions();
    if (in.hasRemaining()) {
      in.skip(Integer.BYTES * in.getSize());
    }
  }

  /** Visits the {@link BlockMarks mark} of each user whom the range has in a block. */
  public static void forEachMark(Slice slice, IntConsumer visitor) {
    ByteReader in = slice.readRestrictions();
    for (int left = in.hasRemaining() ? in.getSize() : 0; left > 0; left--) {
      visitor.accept(in.getInt());
    }
  }

  static void write(long reader, long other, long stamp, long id, boolean counts, ByteWriter out) {
    out.putLong(reader).putLong(other).putLong(id).putVarLong(stamp << 1 | (counts ? 1 : 0));
  }

  /** Moves to the next change. False at the end. */
  public boolean next() {
    if (!in.hasRemaining()) {
      return false;
    }
    reader = in.getLong();
    other = in.getLong();
    id = in.getLong();
    long code = in.getVarLong();
    stamp = code >>> 1;
    counts = (code & 1) != 0;
    return true;
  }
}
