package feedshift.views.directory;

import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A cell that says from which places of the log on something has happened, such as an account's
 * close. For each stream it has a varint: the position after the first such event, or 0 for none.
 */
final class FirstOffsets {
  private static final Dc[] STREAMS = Dc.values();

  private FirstOffsets() {}

  static void write(long[] positions, ByteWriter out) {
    for (long position : positions) {
      out.putVarLong(position);
    }
  }

  static boolean isInside(@Nullable ByteReader cell, Place place) {
    if (cell == null) {
      return false;
    }
    for (Dc stream : STREAMS) {
      long position = cell.getVarLong();
      if (position > 0 && position <= place.position(stream)) {
        return true;
      }
    }
    return false;
  }

  static long earlier(long position, long other) {
    return position == 0 || other == 0 ? position + other : Math.min(position, other);
  }

  static void merge(ByteReader older, ByteReader newer, ByteWriter out) {
    while (older.hasRemaining()) {
      out.putVarLong(earlier(older.getVarLong(), newer.getVarLong()));
    }
  }
}
