package feedshift.liststore;

import feedshift.engine.Touches;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.stream.Stream;

/** A table's short rows, in a {@link Slab} for each bucket. Most rows are short. */
final class NarrowRows {
  private static final ByteWriter NOTHING = new ByteWriter(0);

  private final Slab[] slabs;
  private long bytes;

  NarrowRows(int buckets) {
    slabs = Stream.generate(Slab::new).limit(buckets).toArray(Slab[]::new);
  }

  /** Points the reader at a row's content, which is empty if the row is not here. */
  ByteReader read(long row, ByteReader reader) {
    return slabs[BaseTable.bucketOf(row, slabs.length)].read(row, reader);
  }

  /** Makes room, unseen by readers. The result puts the content in place, as it is by then. */
  Runnable prepare(long row, ByteWriter content) {
    int bucket = BaseTable.bucketOf(row, slabs.length);
    Slab roomy = slabs[bucket].withRoomFor(content.size());
    return () -> {
      bytes += roomy.bytes() - slabs[bucket].bytes();
      roomy.put(row, content);
      slabs[bucket] = roomy;
    };
  }

  /** As {@link #prepare}, for a row that has grown too wide and may be here. */
  Runnable prepareRemoval(long row) {
    return read(row, new ByteReader()).hasRemaining() ? prepare(row, NOTHING) : () -> {};
  }

  void touch(long[] rows, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += slabs[BaseTable.bucketOf(rows[i], slabs.length)].touchSlot(rows[i]);
    }
    for (int i = 0; i < count; i++) {
      sum += slabs[BaseTable.bucketOf(rows[i], slabs.length)].touchRow(rows[i]);
    }
    Touches.keep(sum);
  }

  LongArrayList rows(int bucket) {
    LongArrayList rows = new LongArrayList();
    slabs[bucket].addRowsTo(rows);
    return rows;
  }

  long bytes() {
    return bytes;
  }
}
