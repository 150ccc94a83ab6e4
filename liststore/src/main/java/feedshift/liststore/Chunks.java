package feedshift.liststore;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import java.util.Arrays;
import java.util.List;

/**
 * A chunk is a stretch of one row: cells in order, each its column and then its sized value. A wide
 * row is an array of chunks, so an insert copies one chunk and the array, never the row.
 */
final class Chunks {
  /** A read walks a chunk from its start, and a change copies it. */
  static final int TARGET_BYTES = 1024;

  private Chunks() {}

  /** The chunk that has, or would get, the column. */
  static int indexOf(byte[][] chunks, long column) {
    int low = 0;
    int high = chunks.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (firstColumn(chunks[middle]) <= column) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  static long firstColumn(byte[] chunk) {
    return Bytes.getLong(chunk, 0);
  }

  /** Cuts cells into chunks of like size, so that a split leaves no crumb behind. */
  static void split(ByteWriter cells, List<byte[]> out) {
    int share = Math.ceilDiv(cells.size(), Math.ceilDiv(cells.size(), TARGET_BYTES));
    ByteReader in = new ByteReader(cells.array(), 0, cells.size());
    for (int start = 0; in.hasRemaining(); ) {
      in.skip(Long.BYTES);
      in.skip(in.getSize());
      if (in.position() - start >= share || !in.hasRemaining()) {
        out.add(Arrays.copyOfRange(cells.array(), start, in.position()));
        start = in.position();
      }
    }
  }
}
