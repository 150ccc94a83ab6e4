package feedshift.liststore;

import feedshift.engine.Table;
import feedshift.engine.Touches;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.views.feeds.Chunk;
import java.util.function.ObjIntConsumer;
import java.util.function.ObjLongConsumer;

/** Gives keys their new blocks. A row's links grow with their age, so a row has only a few. */
final class Appender {
  /** New cells join a row's newest link while that is no longer than this. */
  private static final int SHORT_LINK_BYTES = 256;

  /** Otherwise links are joined until the next is this many times as long as their sum. */
  private static final int GROWTH = 3;

  private static final int MOST_KEPT_BUFFER_BYTES = 64 << 10;

  private final Lists[] tables;
  private final ObjIntConsumer<Lists> onReplaced;
  private final ObjLongConsumer<Lists> onMarkers;
  private final Parts parts = new Parts();
  private final Link.Writer link = new Link.Writer();
  private final ByteReader older = new ByteReader();
  private final ByteReader newer = new ByteReader();
  private final ByteWriter buffer = new ByteWriter();
  private final int[] starts = new int[Touches.BATCH];
  private final long[] hashes = new long[Touches.BATCH];

  /**
   * Writes to the tables.
   *
   * @param onReplaced gets each block that the newest content no longer needs
   * @param onMarkers gets each feed that is given markers, which may void any of its entries
   */
  Appender(Lists[] tables, ObjIntConsumer<Lists> onReplaced, ObjLongConsumer<Lists> onMarkers) {
    this.tables = tables;
    this.onReplaced = onReplaced;
    this.onMarkers = onMarkers;
  }

  /** Adds a piece of a {@link Batch}. */
  void append(ByteWriter piece, long version) {
    byte[] in = piece.array();
    for (int at = 0; at < piece.size(); ) {
      int count = 0;
      for (; at < piece.size() && count < starts.length; count++) {
        starts[count] = at;
        hashes[count] =
            tables[in[at]].hash(
                Bytes.getLong(in, at + Batch.ROW), Bytes.getLong(in, at + Batch.COLUMN));
        at += Batch.HEAD_BYTES + (Bytes.getInt(in, at + Batch.SIZE) >>> 1);
      }
      touch(in, count);
      for (int i = 0; i < count; i++) {
        add(tables[in[starts[i]]], hashes[i], in, starts[i], version);
      }
    }
  }

  private void touch(byte[] in, int count) {
    long touched = 0;
    for (int i = 0; i < count; i++) {
      touched += tables[in[starts[i]]].touchSlot(hashes[i]);
    }
    for (int i = 0; i < count; i++) {
      touched += tables[in[starts[i]]].touchBlock(hashes[i]);
    }
    Touches.keep(touched);
  }

  private void add(Lists lists, long hash, byte[] in, int at, long version) {
    long row = Bytes.getLong(in, at + Batch.ROW);
    long column = Bytes.getLong(in, at + Batch.COLUMN);
    int size = Bytes.getInt(in, at + Batch.SIZE);
    newer.wrap(in, at + Batch.HEAD_BYTES, size >>> 1);
    int top = lists.newest(hash, row, column);
    int kept = lists.byRow && top != 0 ? firstKept(lists, top, size >>> 1) : 0;
    if (lists.byRow) {
      Link added = parts.clear().addOlder().open(!lists.isFeed, row, in, newer.position(), size);
      if (lists.isFeed && kept != 0 && Chunk.count(added.value()) == 0) {
        onMarkers.accept(lists, row);
      }
      size = kept == top ? size : join(lists, row, top, kept, size >>> 1);
    } else if (top != 0) {
      ((Table.CellMerger) lists.table.merger())
          .merge(lists.content(top, older), newer, buffer.clear());
      newer.wrap(buffer.array(), 0, buffer.size());
      size = buffer.size() << 1;
      onReplaced.accept(lists, top);
    }
    publish(lists, hash, lists.newBlock(top, version, size, row, lists.byRow ? kept : column));
  }

  /**
   * Puts a key's content in one new block, which stands in for its newest in every version.
   *
   * @return how many bytes it has read
   */
  long rewrite(Lists lists, int top) {
    long row = lists.row(top);
    long column = lists.column(top);
    long bytes = length(lists, top, 0);
    int size = lists.size(top);
    if (lists.below(top) == 0) {
      lists.content(top, newer);
      onReplaced.accept(lists, top);
    } else {
      parts.clear();
      size = join(lists, row, top, 0, 0);
    }
    int block = lists.newBlock(lists.before(top), lists.version(top), size, row, column);
    publish(lists, lists.hash(row, column), block);
    return bytes;
  }

  /** Fills a new block from {@code newer}, and makes it its key's newest. */
  private void publish(Lists lists, long hash, int block) {
    byte[] out = lists.slabs.array(block);
    System.arraycopy(newer.array(), newer.position(), out, lists.start(block), newer.remaining());
    lists.put(hash, lists.row(block), lists.column(block), block);
  }

  /** Adds stored links to {@code parts}, leaves the sum in {@code newer}, and returns its size. */
  private int join(Lists lists, long row, int top, int kept, int addedBytes) {
    long bytes = addedBytes + length(lists, top, kept);
    // A buffer that doubled its way up to a long row would take three times the row.
    ByteWriter sum =
        bytes <= MOST_KEPT_BUFFER_BYTES
            ? buffer.clear()
            : new ByteWriter(Math.toIntExact(bytes + bytes / 8));
    parts
        .addOlder(lists, row, top, kept)
        .sumTo(lists.table, row, kept == 0, link.start(!lists.isFeed, sum));
    for (int block = top; block != kept; block = lists.below(block)) {
      onReplaced.accept(lists, block);
    }
    int size = link.finish();
    newer.wrap(sum.array(), 0, sum.size());
    return size;
  }

  private static long length(Lists lists, int top, int kept) {
    long bytes = 0;
    for (int block = top; block != kept; block = lists.below(block)) {
      bytes += lists.length(block);
    }
    return bytes;
  }

  /** The newest of a row's links that stays as it is when so many bytes are added, or 0. */
  private static int firstKept(Lists lists, int top, int added) {
    long joined = lists.length(top);
    int below = lists.below(top);
    if (joined + added <= SHORT_LINK_BYTES) {
      return below;
    }
    int kept = joined <= (long) GROWTH * added ? below : top;
    joined += added;
    while (below != 0 && lists.length(below) <= GROWTH * joined) {
      joined += lists.length(below);
      below = lists.below(below);
      kept = below;
    }
    return kept;
  }
}
