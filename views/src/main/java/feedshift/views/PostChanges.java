package feedshift.views;

import feedshift.core.Layout;
import feedshift.runtime.Pacer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The posts that enter and leave feeds in one range, worked out once for all of a node's shards.
 * Each is a {@link SortKey}, flagged if it leaves.
 */
public final class PostChanges {
  private static final int MEDIAN_SAMPLES = 4096;
  private static final int PACE_MASK = (1 << 13) - 1;

  final PostDirectory directory;
  final PostDirectory.Moment from;
  final PostDirectory.Moment to;

  /** Whether the range starts at the very beginning, so that these are all the posts there are. */
  final boolean isFromStart;

  /** The changes, grouped by author. */
  final long[] keys;

  /** Sorted records of an author and the {@link Span} of their changes. */
  final Records authors;

  /** For each wanted shard, records of a restaurant and a change. */
  private final @Nullable Records[] restaurants;

  /**
   * Compares the posts that the range's headers name, as of both its ends.
   *
   * @param ordinals what {@link PostDirectory#learn} gave for the range
   * @param shards those that will be advanced, out of {@code shardCount}
   */
  public PostChanges(
      PostDirectory directory,
      long[] from,
      long[] to,
      List<IntArrayList> ordinals,
      int[] shards,
      int shardCount,
      Pacer pacer) {
    this.directory = directory;
    this.from = directory.at(from);
    this.to = directory.at(to);
    isFromStart = Arrays.stream(from).allMatch(position -> position == 0);
    int count = ordinals.stream().mapToInt(IntArrayList::size).sum();
    restaurants = new Records[shardCount];
    for (int shard : shards) {
      restaurants[shard] = new Records(2, count / shardCount);
    }
    Records byAuthor = new Records(2, count);
    Header header = new Header();
    IntArrayList records = new IntArrayList();
    for (IntArrayList list : ordinals) {
      for (int i = 0; i < list.size(); i++) {
        compareEnds(list.getInt(i), header, records, byAuthor);
        if ((i & PACE_MASK) == 0) {
          pacer.step();
        }
      }
    }
    byAuthor.sort(1, pacer);
    keys = new long[byAuthor.size()];
    Arrays.setAll(keys, i -> byAuthor.get(i, 1));
    authors = new Records(2, 0);
    for (int start = 0, end; start < keys.length; start = end) {
      end = byAuthor.endOfGroup(start);
      authors.add(byAuthor.get(start, 0), Span.ofChanges(start, end - start));
    }
  }

  private void compareEnds(int ordinal, Header header, IntArrayList records, Records byAuthor) {
    directory.read(ordinal, header);
    if (!directory.isShared(ordinal)) {
      if (!header.delete) {
        add(ordinal, header, 0, byAuthor);
      }
      return;
    }
    directory.findRecords(header.author, header.id, records);
    for (int i = 0; i < records.size(); i++) {
      directory.read(records.getInt(i), header);
      if (records.getInt(i) < ordinal
          && header.isInside(to.positions())
          && !header.isInside(from.positions())) {
        return; // The post's first record in the range speaks for all of them.
      }
    }
    int before = directory.shown(records, from.positions());
    int after = directory.shown(records, to.positions());
    if (before != after && before != PostDirectory.NO_POST) {
      add(before, directory.read(before, header), SortKey.FLAG, byAuthor);
    }
    if (before != after && after != PostDirectory.NO_POST) {
      add(after, directory.read(after, header), 0, byAuthor);
    }
  }

  private void add(int ordinal, Header header, long flag, Records byAuthor) {
    long key = SortKey.of(header.time, ordinal) | flag;
    byAuthor.add(header.author, key);
    Records shard = restaurants[Layout.bucket(header.restaurant, restaurants.length)];
    if (shard != null) {
      shard.add(header.restaurant, key);
    }
  }

  /** About the median of the changes' times, as {@link SortKey#step} gives them. */
  int medianStep() {
    int count = Math.min(keys.length, MEDIAN_SAMPLES);
    long[] sample = new long[count];
    Arrays.setAll(sample, i -> keys[(int) ((long) i * keys.length / count)]);
    Arrays.sort(sample);
    return count == 0 ? 0 : SortKey.stepOf(sample[count / 2]);
  }

  int shardCount() {
    return restaurants.length;
  }

  /** Hands over a shard's restaurant records, once. */
  Records takeRestaurants(int shard) {
    Records records = Objects.requireNonNull(restaurants[shard]);
    restaurants[shard] = null;
    return records;
  }

  /** Looks authors up, quickest in rising order. */
  final class Finder {
    private int hint;

    /** The {@link Span} of the author's changes. */
    long spanOf(long author) {
      hint = authors.firstAtLeast(author, hint);
      return hint < authors.size() && authors.get(hint, 0) == author
          ? authors.get(hint, 1)
          : Span.EMPTY;
    }
  }
}
