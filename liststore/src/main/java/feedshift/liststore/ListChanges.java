package feedshift.liststore;

import feedshift.engine.CellSink;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.engine.Touches;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Pacer;
import feedshift.views.digest.Changes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The blocks that two open versions do not share. A block never changes, and none of theirs is
 * freed meanwhile, so one address means the same bytes.
 */
final class ListChanges implements Changes {
  /** A row's cells are looked up one by one while its new links are at most this part of it. */
  private static final int LOOKUPS_UP_TO = 16;

  @FunctionalInterface
  private interface KeySink {
    /** Takes a key's newest block in each version, or 0. */
    void add(long row, int before, int after);
  }

  private final Blocks blocks;
  private final IntFunction<int[]> changed;
  private final KeysAhead ahead;
  private final ListSnapshot before;
  private final ListSnapshot after;
  private final Parts older;
  private final Parts newer;
  private final LongArrayList columns = new LongArrayList();

  /** Takes what gives a table's changed keys, as in {@link ChangedKeys}. */
  ListChanges(Blocks blocks, IntFunction<int[]> changed, ListSnapshot before, ListSnapshot after) {
    this.blocks = blocks;
    this.changed = changed;
    ahead = new KeysAhead(blocks.pages);
    this.before = before;
    this.after = after;
    older = new Parts(blocks);
    newer = new Parts(blocks);
  }

  @Override
  public Snapshot after() {
    return after;
  }

  @Override
  public void scanFeeds(Table table, FeedSink out, Pacer pacer) {
    scanKeys(
        table,
        pacer,
        (row, was, is) -> {
          int shared = load(table, row, was, is);
          out.add(row, older.asParts, newer.asParts, shared);
        });
  }

  @Override
  public void scanCells(Table table, CellSink lost, CellSink gained, Pacer pacer) {
    scanKeys(
        table,
        pacer,
        (row, was, is) -> {
          if (table.readByRow() && findColumns(load(table, row, was, is))) {
            passColumns(before, table, row, lost);
            passColumns(after, table, row, gained);
            return;
          }
          if (was != 0) {
            before.passOn(table, was, lost);
          }
          if (is != 0) {
            after.passOn(table, is, gained);
          }
        });
  }

  private void scanKeys(Table table, Pacer pacer, KeySink out) {
    int[] keys = changed.apply(table.id());
    for (int from = 0; from < keys.length; from += Touches.BATCH) {
      int to = Math.min(keys.length, from + Touches.BATCH);
      touch(table, keys, from, to);
      pacer.step();
      for (int at = from; at < to; at++) {
        long row = blocks.row(keys[at]);
        int was = blocks.asOf(keys[at], before.version);
        int is = after.find(table, row, blocks.column(table, keys[at]));
        if (was != is) {
          out.add(row, was, is);
        }
      }
    }
  }

  /** Reads the starts of some keys' blocks together, since each is a cache miss. */
  private void touch(Table table, int[] keys, int from, int to) {
    long sum = 0;
    for (int at = from; at < to; at++) {
      sum += blocks.pages.touch(keys[at], 0) + blocks.pages.touch(keys[at], Blocks.BELOW);
    }
    Touches.keep(sum);
    Index index = after.index(table);
    for (int at = from; at < to; at++) {
      ahead.add(index, index.hash(blocks.row(keys[at]), blocks.column(table, keys[at])));
    }
    ahead.touch();
  }

  /** Opens a row's links in both versions, and returns how many of the oldest they share. */
  private int load(Table table, long row, int was, int is) {
    List<Link> one = older.clear().addOlder(table, row, was, 0).links;
    List<Link> other = newer.clear().addOlder(table, row, is, 0).links;
    int shared = 0;
    while (shared < Math.min(one.size(), other.size())
        && one.get(shared).block() == other.get(shared).block()) {
      shared++;
    }
    return shared;
  }

  /** Lists the columns of the links that are not shared. False if the row is quicker read whole. */
  private boolean findColumns(int shared) {
    List<Link> lost = older.links.subList(shared, older.links.size());
    List<Link> gained = newer.links.subList(shared, newer.links.size());
    if (LOOKUPS_UP_TO * bytes(gained) > bytes(newer.links)) {
      return false;
    }
    columns.clear();
    for (List<Link> links : List.of(lost, gained)) {
      for (Link link : links) {
        do {
          columns.add(link.column());
        } while (link.next());
      }
    }
    columns.unstableSort(null);
    return true;
  }

  private long bytes(List<Link> links) {
    return links.stream().mapToLong(link -> blocks.length(link.block())).sum();
  }

  private void passColumns(Snapshot version, Table table, long row, CellSink out) {
    for (int i = 0; i < columns.size(); i++) {
      long column = columns.getLong(i);
      ByteReader value =
          i > 0 && column == columns.getLong(i - 1) ? null : version.get(table, row, column);
      if (value != null) {
        out.add(row, column, value.array(), value.position(), value.remaining());
      }
    }
  }
}
