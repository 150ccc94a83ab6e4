package feedshift.views;

import feedshift.core.FeedKey;
import feedshift.core.StoreApi;
import feedshift.engine.Cells;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Bytes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads part of a feed by merging its runs, touching only the entries that it returns or cancels.
 */
final class FeedReader {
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
    LongArrayList entries = new LongArrayList(limit * StoreApi.FeedRow.WIDTH);
    while (!cursors.isEmpty() && entries.size() < limit * StoreApi.FeedRow.WIDTH) {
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
        Header header = first.header();
        entries.add(header.time);
        entries.add(header.id);
        entries.add(header.author);
        entries.add(header.restaurant);
      }
      for (int i = cursors.size() - 1; i >= 0; i--) {
        if (cursors.get(i).ordinal() == ordinal && !cursors.get(i).advance()) {
          cursors.remove(i);
        }
      }
    }
    return entries.toLongArray();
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
    private final Header header = new Header();
    private ByteReader chunk;
    private boolean isChunkFull;
    private int entry;
    private boolean hasHeader;

    Cursor(PostDirectory directory, Cells cells, long row) {
      this.directory = directory;
      this.cells = cells;
      this.row = row;
      chunk = cells.value();
    }

    int ordinal() {
      return FeedCells.ordinal(entry);
    }

    Header header() {
      if (!hasHeader) {
        directory.read(ordinal(), header);
        hasHeader = true;
      }
      return header;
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
      int order = header().compareInFeed(other.header());
      return order < 0 || (order == 0 && ordinal() < other.ordinal());
    }

    /** Starts on the chunk that the cells stand at. */
    boolean load() {
      startChunk();
      return advance();
    }

    private void startChunk() {
      chunk = cells.value();
      isChunkFull = chunk.remaining() == FeedCells.CHUNK * Integer.BYTES;
    }

    boolean advance() {
      if (!chunk.hasRemaining()) {
        return isChunkFull && cells.next() && cells.row() == row && load();
      }
      entry = chunk.getInt();
      hasHeader = false;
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
      directory.read(
          FeedCells.ordinal(Bytes.getInt(chunk.array(), chunk.position() + index * Integer.BYTES)),
          header);
      return FeedKey.compare(
              header.time, header.id, header.author, key.time(), key.id(), key.author())
          <= 0;
    }
  }
}
