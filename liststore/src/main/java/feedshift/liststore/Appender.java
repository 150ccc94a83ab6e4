package feedshift.liststore;

import feedshift.engine.Table;
import feedshift.engine.Touches;
import feedshift.views.feeds.Chunk;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives keys their new blocks. A row's links grow with their age, so a row has only a few. Joining
 * them makes garbage, and is put off while there is no room for that.
 */
final class Appender {
  /** New cells join a row's newest link while that is no longer than this. */
  private static final int SHORT_LINK_BYTES = 256;

  /** Otherwise links are joined until the next is this many times as long as their sum. */
  private static final int GROWTH = 3;

  private static final long MOST_LINK_BYTES = 1 << 30;

  /** Readers would take milliseconds to pass more removals than this. */
  private static final int MOST_VOIDS = 1 << 14;

  private final Blocks blocks;
  private final Index[] tables;
  private final ObjLongConsumer<Index> onMarkers;
  private final Parts parts;
  private final BlockWriter writer;
  private final ShortSums shortSums;
  private final CellSums cells;
  private final Chunk chunk = new Chunk();
  private final int[] added = new int[Touches.BATCH];
  private final Index[] indexes = new Index[Touches.BATCH];
  private final long[] hashes = new long[Touches.BATCH];
  private final KeysAhead ahead;
  private long voids;
  private volatile @Nullable ChangedKeys changed;

  /**
   * {@code onMarkers} gets each feed that is given markers, which may void any of its entries, or
   * that has very many removals.
   */
  Appender(Blocks blocks, Index[] tables, CellSums cells, ObjLongConsumer<Index> onMarkers) {
    this.cells = cells;
    this.blocks = blocks;
    this.tables = tables;
    this.onMarkers = onMarkers;
    ahead = new KeysAhead(blocks.pages);
    parts = new Parts(blocks);
    writer = new BlockWriter(blocks, tables[0].table);
    shortSums = new ShortSums(blocks);
  }

  /** The sum of all feeds' {@link Blocks#voids}. */
  long voids() {
    return voids;
  }

  void noteChangesIn(ChangedKeys keys) {
    changed = keys;
  }

  long replacedEntries() {
    return writer.replacedEntries();
  }

  void append(Batch batch, long version) {
    int count;
    do {
      count = 0;
      for (int block; count < added.length && (block = batch.poll()) != 0; count++) {
        Index index = tables[blocks.tableId(block)];
        added[count] = block;
        indexes[count] = index;
        hashes[count] = index.hash(blocks.row(block), blocks.column(index.table, block));
        ahead.add(index, hashes[count]);
      }
      ahead.touch();
      for (int i = 0; i < count; i++) {
        add(indexes[i], hashes[i], added[i], version);
      }
    } while (count > 0);
  }

  private void add(Index index, long hash, int block, long version) {
    boolean isDraft = Drafts.isDraft(blocks, block);
    Table table = index.table;
    long bucket = index.bucket(hash);
    int at = index.find(bucket, hash, blocks.row(block), blocks.column(table, block));
    int top = at < 0 ? 0 : (int) index.slot(bucket, at);
    int newest =
        top == 0
            ? block
            : table.readByRow() ? addLink(index, block, top) : cells.add(table, block, top);
    boolean isAddition = top != 0 && newest == block && !table.readByRow();
    if (isDraft && newest == block) {
      newest = blocks.copy(block, Blocks.headBytes(table) + blocks.length(block));
    } else if (!isDraft && newest != block) {
      blocks.free(block);
    }
    blocks.stamp(newest, top, version);
    if (isAddition) {
      blocks.makeAddition(newest);
    }
    ChangedKeys keys = changed;
    if (keys != null) {
      keys.note(table.id(), top, newest);
    }
    if (at < 0) {
      index.put(hash, newest);
    } else {
      index.show(bucket, at, hash, newest);
    }
  }

  private int addLink(Index index, int block, int top) {
    long row = blocks.row(block);
    int kept = firstKept(index.table, top, blocks.length(block));
    boolean isLoneEntry = index.isFeed && shortSums.takesLoneEntry(block);
    int joined = isLoneEntry && kept == blocks.below(index.table, top) ? prepend(top) : 0;
    int newVoids = 0;
    if (joined == 0 && !(isLoneEntry && kept == top)) {
      parts.clear().addOlder(index.table, row, block, 0);
      newVoids = index.isFeed ? voidsOfNewLink(index, row, kept != 0) : 0;
      joined = kept == top ? 0 : join(index.table, row, top, kept, Pages.Use.COMPACTION);
    }
    int newest = joined == 0 ? block : joined;
    int below = joined == 0 ? top : kept;
    voids += blocks.stack(newest, below, below == 0 ? 0 : blocks.voids(top) + newVoids);
    voids -= blocks.voids(top);
    if (blocks.voids(newest) > MOST_VOIDS) {
      onMarkers.accept(index, row);
    }
    return newest;
  }

  /** As {@link #join}, for a lone entry and the newest link. 0 if it takes that to join them. */
  private int prepend(int top) {
    Pages.Use before = blocks.allocator.use;
    blocks.allocator.use = Pages.Use.COMPACTION;
    try {
      int joined = shortSums.prepend(top);
      if (joined != 0) {
        blocks.retire(top);
      }
      return joined;
    } catch (Pages.Full _) {
      return 0;
    } finally {
      blocks.allocator.use = before;
    }
  }

  /** Counts the removals and markers of the only link in {@code parts}. */
  private int voidsOfNewLink(Index index, long row, boolean staysApart) {
    Link link = parts.links.getFirst();
    int count = 0;
    do {
      if (Chunk.count(link.value()) > 0) {
        for (chunk.open(link.value()); chunk.next(); ) {
          count += chunk.isRemoval ? 1 : 0;
        }
      } else {
        count++;
        if (staysApart) {
          onMarkers.accept(index, row);
        }
      }
    } while (link.next());
    link.seek(row, 0);
    return count;
  }

  /**
   * Makes a row one link, which stands in for its newest in every version, if there is room.
   *
   * @param mayShrink whether to try it even if the row is longer than the room
   * @return how many bytes it has read
   */
  long joinAll(Index index, int top, boolean mayShrink) {
    long bytes = 0;
    for (int block = top; block != 0; block = blocks.below(index.table, block)) {
      bytes += blocks.length(block);
    }
    if (bytes > MOST_LINK_BYTES || (!mayShrink && bytes > blocks.allocator.spareBytes())) {
      return 0;
    }
    long row = blocks.row(top);
    parts.clear();
    int joined = join(index.table, row, top, 0, blocks.allocator.use);
    if (joined != 0) {
      voids -= blocks.voids(top);
      blocks.stamp(joined, blocks.before(top), blocks.version(top));
      index.put(index.hash(row, 0), joined);
    }
    return bytes;
  }

  /**
   * Sums {@code parts} and stored links in a new block, and retires those. 0 if there is no room.
   */
  private int join(Table table, long row, int top, int kept, Pages.Use use) {
    Pages.Use before = blocks.allocator.use;
    blocks.allocator.use = use;
    try {
      parts
          .addOlder(table, row, top, kept)
          .sumTo(table, row, kept == 0, writer.start(table, row, 0));
      int joined = writer.finish();
      for (int block = top; block != kept; block = blocks.below(table, block)) {
        blocks.retireWithPieces(block);
      }
      return joined;
    } catch (Pages.Full _) {
      writer.abandon();
      return 0;
    } finally {
      blocks.allocator.use = before;
    }
  }

  /** The newest of a row's links that stays as it is when so many bytes are added, or 0. */
  private int firstKept(Table table, int top, int added) {
    long joined = (long) blocks.length(top) + added;
    int below = blocks.below(table, top);
    if (joined <= SHORT_LINK_BYTES) {
      return below;
    }
    long most =
        Math.clamp(
            blocks.pages.spareBytes(Pages.Use.LONG_JOIN), blocks.pieceBytes, MOST_LINK_BYTES);
    int kept = blocks.length(top) <= (long) GROWTH * added && joined <= most ? below : top;
    while (below != 0 && blocks.length(below) <= Math.min(GROWTH * joined, most - joined)) {
      joined += blocks.length(below);
      below = blocks.below(table, below);
      kept = below;
    }
    return kept;
  }
}
