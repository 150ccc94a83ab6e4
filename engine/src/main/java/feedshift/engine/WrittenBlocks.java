package feedshift.engine;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Stretches of a new file that its writer keeps on the heap, so that the node's cache is filled
 * without reading them from the disk again. What exceeds the limit is left out.
 */
final class WrittenBlocks {
  private static final int PIECE_BYTES = 128 << 10;

  private static final class Piece {
    final byte[] bytes = new byte[PIECE_BYTES];
    int length;
  }

  /** By their positions in the file. */
  private final NavigableMap<Long, Piece> pieces = new TreeMap<>();

  private final long mostPieces;
  private long end = -1;
  private int room;
  private boolean isWhole = true;

  WrittenBlocks(long mostBytes) {
    mostPieces = mostBytes / PIECE_BYTES;
  }

  /** Takes bytes that come after all earlier ones in the file. */
  void add(long position, byte[] bytes, int offset, int length) {
    for (int done = 0; done < length; ) {
      if (position + done != end || room == 0) {
        if (pieces.size() >= mostPieces) {
          isWhole = false;
          return;
        }
        pieces.put(position + done, new Piece());
        room = PIECE_BYTES;
      }
      Piece last = pieces.lastEntry().getValue();
      int count = Math.min(room, length - done);
      System.arraycopy(bytes, offset + done, last.bytes, last.length, count);
      last.length += count;
      room -= count;
      done += count;
      end = position + done;
    }
  }

  /** Whether it has kept all that it was given. */
  boolean isWhole() {
    return isWhole;
  }

  /** Fills the start of the array. False if any of those bytes were not kept. */
  boolean read(long position, byte[] into, int length) {
    for (int done = 0; done < length; ) {
      Map.Entry<Long, Piece> found = pieces.floorEntry(position + done);
      if (found == null || position + done - found.getKey() >= found.getValue().length) {
        return false;
      }
      int skipped = (int) (position + done - found.getKey());
      int count = Math.min(length - done, found.getValue().length - skipped);
      System.arraycopy(found.getValue().bytes, skipped, into, done, count);
      done += count;
    }
    return true;
  }
}
