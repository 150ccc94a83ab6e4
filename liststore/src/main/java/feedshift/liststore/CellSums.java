package feedshift.liststore;

import feedshift.engine.Table;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import java.util.Arrays;

/**
 * Adds new cells to stored ones, in the tables that are not read by row. A sum can be far longer
 * than what was added, as when a long post is hidden, and no build has found room for that. So such
 * a sum is put off while pages are short. The new block then stays an <em>addition</em> to the one
 * before it, and readers add the two up until the compactor has done so.
 */
final class CellSums {
  private final Blocks blocks;
  private final Index[] tables;
  private final ShortSums shortSums;
  private final BlockWriter writer;
  private final StoredCell stored;
  private final Content added;
  private final ByteWriter sum = new ByteWriter();

  /** For each table, where the search for additions stands, and how many hashes it has left. */
  private final long[] searched;

  private final long[] unsearched;

  CellSums(Blocks blocks, Index[] tables) {
    this.blocks = blocks;
    this.tables = tables;
    shortSums = new ShortSums(blocks);
    writer = new BlockWriter(blocks, tables[0].table);
    stored = new StoredCell(blocks);
    added = new Content(blocks);
    searched = new long[tables.length];
    unsearched = new long[tables.length];
  }

  /** What a sum's pages are for. Its build has left room for a little more than it added. */
  static Pages.Use useFor(int sumBytes, int addedBytes) {
    return sumBytes <= addedBytes + Batch.SPARE_BYTES_PER_KEY
        ? Pages.Use.APPEND
        : Pages.Use.LONG_JOIN;
  }

  /** Returns the block with the sum, or {@code block} if that is to be an addition. */
  int add(Table table, int block, int top) {
    try {
      int summed = blocks.below(table, top) == 0 ? shortSums.sumCells(table, block, top) : 0;
      if (summed != 0) {
        blocks.retire(top);
        return summed;
      }
      ((Table.CellMerger) table.merger())
          .merge(stored.read(table, top), added.open(table, block).all(), sum.clear());
      blocks.allocator.use = useFor(sum.size(), added.length());
      return replace(table, top, sum.array(), 0, sum.size());
    } catch (Pages.Full full) {
      writer.abandon();
      if (blocks.allocator.use == Pages.Use.APPEND) {
        throw full;
      }
      unsearched[table.id()] = Index.END;
      return block;
    } finally {
      blocks.allocator.use = Pages.Use.APPEND;
    }
  }

  private int replace(Table table, int top, byte[] value, int offset, int length) {
    writer.start(table, blocks.row(top), blocks.column(table, top));
    writer.add(0, 0, value, offset, length);
    int replacement = writer.finish();
    for (int block = top; block != 0; block = blocks.below(table, block)) {
      blocks.retireWithPieces(block);
    }
    return replacement;
  }

  /** Whether no sum is put off. */
  boolean isDone() {
    return Arrays.stream(unsearched).allMatch(hashes -> hashes <= 0);
  }

  /**
   * Makes sums that were put off, while the compactor's credit and pages last. Returns what is left
   * of the credit.
   */
  long catchUp(long credit) {
    long left = credit;
    try {
      for (Index index : tables) {
        int id = index.table.id();
        while (unsearched[id] > 0 && left > 0) {
          long bucket = index.bucket(searched[id]);
          for (int at = 0; at < Index.slots(bucket); at++) {
            int top = (int) index.slot(bucket, at);
            if (top != 0 && blocks.below(index.table, top) != 0) {
              if (left <= 0) {
                return left;
              }
              left -= join(index, top);
            }
          }
          searched[id] = (searched[id] + Index.span(bucket)) % Index.END;
          unsearched[id] -= Index.span(bucket);
          left -= (long) Compactor.VISIT_WORK * Index.slots(bucket);
        }
      }
    } catch (Pages.Full _) {
      writer.abandon();
    }
    return left;
  }

  /** The sum stands in for the newest addition in every version. Returns its length. */
  private int join(Index index, int top) {
    ByteReader value = stored.read(index.table, top);
    int joined = replace(index.table, top, value.array(), value.position(), value.remaining());
    blocks.stamp(joined, blocks.before(top), blocks.version(top));
    index.put(index.hash(blocks.row(top), blocks.column(index.table, top)), joined);
    return value.remaining();
  }
}
