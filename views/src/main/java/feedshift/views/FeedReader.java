package feedshift.views;

import feedshift.core.FeedKey;
import feedshift.core.StoreApi;
import feedshift.engine.Cells;
import feedshift.engine.Touches;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Bytes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads part of a feed by merging its runs, touching only the entries that it returns or cancels.
 */
final class FeedReader {
  private static final int TOUCHED_ENTRIES = 16;

  private FeedReader() {}

  /** Entries in the form of {@link StoreApi.FeedRow}. */
  static long[] read(
      PostDirectory directory, List<Cells> runs, long row, @Nullable FeedKey after, int limit) {
    List<Cursor> cursors = new ArrayList<>(runs.size());
    for (Cells cells : runs) {
      Cursor cursor = new Cursor(directory, cells, row);
      if (after == null ? cursor.load() : cursor.seekAfter(after)) {
        cursors.add(cursor);
      }
    }
    int[] ordinals = new int[limit];
    int count = merge(cursors, ordinals);
    directory.expectHeaders(ordinals, count);
    long[] entries = new long[count * StoreApi.FeedRow.WIDTH];
    Header header = new Header();
    for (int i = 0, at = 0; i < count; i++) {
      directory.read(ordinals[i], header);
      entries[at++] = header.time;
      entries[at++] = header.id;
      entries[at++] = header.author;
      entries[at++] = header.restaurant;
    }
    return entries;
  }

  /** Fills the array with the feed's next ordinals, and returns how many there were. */
  private static int merge(List<Cursor> cursors, int[] ordinals) {
    int count = 0;
    while (!cursors.isEmpty() && count < ordinals.length) {
      if (cancelPair(cursors)) {
        continue;
      }
      Cursor first = cursors.getFirst();
      for (int i = 1; i < cursors.size(); i++) {
        first = cursors.get(i).precedes(first) ? cursors.get(i) : first;
      }
      int ordinal = first.ordinal();
      int balance = 0;
      for (Cursor cursor : cursors) {
        balance += cursor.ordinal() != ordinal ? 0 : FeedCells.isRemoval(cursor.entry) ? -1 : 1;
      }
      if (balance > 0) {
        ordinals[count++] = ordinal;
      }
      for (int i = cursors.size() - 1; i >= 0; i--) {
        if (cursors.get(i).ordinal() == ordinal && !cursors.get(i).advance()) {
          cursors.remove(i);
        }
      }
    }
    return count;
  }

  /**
   * Skips a removal and its entry if two cursors stand at them, and the like pairs right behind. A
   * pair adds up to nothing wherever it belongs, so this needs no look at the directory.
   */
  private static boolean cancelPair(List<Cursor> cursors) {
    for (int i = 0; i < cursors.size(); i++) {
      Cursor removal = cursors.get(i);
      for (int j = 0; FeedCells.isRemoval(removal.entry) && j < cursors.size(); j++) {
        Cursor added = cursors.get(j);
        if (added.entry == removal.ordinal()) {
          removal.skipPairsWith(added);
          if (!removal.advance()) {
            cursors.remove(removal);
          }
          if (!added.advance()) {
            cursors.remove(added);
          }
          return true;
        }
      }
    }
    return false;
  }

  private static final class Cursor {
    private final PostDirectory directory;
    private final Cells cells;
    private final long row;
    private ByteReader chunk;
    private boolean isChunkFull;
    private int entry;

    /** Where the entries end whose times have been touched. */
    private int touchedUntil;

    Cursor(PostDirectory directory, Cells cells, long row) {
      this.directory = directory;
      this.cells = cells;
      this.row = row;
      chunk = cells.value();
    }

    int ordinal() {
      return FeedCells.ordinal(entry);
    }

    /** Before a comparison, touches the times of the next few entries, unless that is done. */
    private void touchAhead() {
      if (chunk.position() > touchedUntil) {
        int bytes = Math.min(chunk.remaining(), TOUCHED_ENTRIES * Integer.BYTES);
        long sum = 0;
        for (int at = 0; at < bytes; at += Integer.BYTES) {
          sum += directory.touchTime(FeedCells.ordinal(ahead(at)));
        }
        Touches.keep(sum);
        touchedUntil = chunk.position() + bytes;
      }
    }

    /** Passes the entries ahead in both chunks for as long as they cancel each other. */
    void skipPairsWith(Cursor other) {
      int most = Math.min(chunk.remaining(), other.chunk.remaining());
      int bytes = 0;
      while (bytes < most && FeedCells.cancel(ahead(bytes), other.ahead(bytes))) {
        bytes += Integer.BYTES;
      }
      chunk.skip(bytes);
      other.chunk.skip(bytes);
    }

    private int ahead(int bytes) {
      return Bytes.getInt(chunk.array(), chunk.position() + bytes);
    }

    boolean precedes(Cursor other) {
      touchAhead();
      other.touchAhead();
      return directory.compare(ordinal(), other.ordinal()) < 0;
    }

    /** Starts on the chunk that the cells stand at. */
    boolean load() {
      startChunk();
      return advance();
    }

    private void startChunk() {
      chunk = cells.value();
      touchedUntil = 0;
      isChunkFull = chunk.remaining() == FeedCells.CHUNK * Integer.BYTES;
    }

    boolean advance() {
      if (!chunk.hasRemaining()) {
        return isChunkFull && cells.next() && cells.row() == row && load();
      }
      entry = chunk.getInt();
      return true;
    }

    boolean seekAfter(FeedKey key) {
      int column =
          Search.gallop(
              0,
              Integer.MAX_VALUE,
              c -> seek(c) && isAtOrBefore(chunk.remaining() / Integer.BYTES - 1, key));
      if (!seek(column)) {
        return false;
      }
      chunk.skip(
          Integer.BYTES
              * Search.gallop(0, chunk.remaining() / Integer.BYTES, i -> isAtOrBefore(i, key)));
      return advance();
    }

    private boolean seek(int column) {
      if (!cells.seek(row, column) || cells.row() != row) {
        return false;
      }
      startChunk();
      return true;
    }

    private boolean isAtOrBefore(int index, FeedKey key) {
      return directory.compare(FeedCells.ordinal(ahead(index * Integer.BYTES)), key) <= 0;
    }
  }
}
