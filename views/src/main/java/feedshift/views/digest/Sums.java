package feedshift.views.digest;

import feedshift.views.sort.RecordCursor;
import feedshift.views.sort.RecordSorter;
import feedshift.views.sort.Workspace;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Numbered sums of rows' hashes, with the references that they still lack.
 *
 * <p>A feed's hash is a weight for its row times the sum of its entries' hashes. That factors, so
 * all the feeds that refer to the same posts cost one term. The caller gets the sum of those posts
 * from the log, and then takes the result. References that outgrow the workspace wait in a scratch
 * file.
 *
 * @param <T> what the sums come to
 */
public final class Sums<T> implements AutoCloseable {
  /** An author's posts of the boundary's time and older. */
  public record Reference(long author, long boundary) {
    static final Comparator<Reference> ORDER =
        Comparator.comparingLong(Reference::author).thenComparingLong(Reference::boundary);
  }

  /** The feeds that have one reference: their number, and their weights in each sum. */
  private static final class Referrers {
    final Int2LongOpenHashMap weights = new Int2LongOpenHashMap(1);
    long feeds;
  }

  /** What a reference and each of its weights take on the heap. */
  private static final int REFERENCE_BYTES = 240;

  private static final int WEIGHT_BYTES = 32;
  private static final int SUM = 2;
  private static final int WEIGHT = 3;
  private static final int FEEDS = 4;

  private final BiFunction<long[], Long, T> result;
  private final Workspace space;
  private final LongArrayList totals = new LongArrayList();
  private final TreeMap<Reference, Referrers> lacking = new TreeMap<>(Reference.ORDER);
  private long lackingBytes;
  private long entries;

  /** An author, a boundary, a sum, its weight and a number of feeds. */
  private @Nullable RecordSorter spilled;

  private @Nullable RecordCursor unread;

  /** Takes what makes the result from the sums and the number of home feed entries. */
  Sums(BiFunction<long[], Long, T> result, Workspace space) {
    this.result = result;
    this.space = space.part(2);
  }

  void reserve(int sums) {
    totals.size(sums);
  }

  void add(int sum, long hash, long homeEntries) {
    totals.elements()[sum] += hash;
    entries += homeEntries;
  }

  void refer(int sum, long weight, Reference reference, long feeds) {
    keep(reference, sum, weight, feeds);
    if (space.isExceededBy(lackingBytes)) {
      spill();
    }
  }

  private void keep(Reference reference, int sum, long weight, long feeds) {
    Referrers referrers = lacking.computeIfAbsent(reference, _ -> new Referrers());
    lackingBytes += referrers.weights.isEmpty() ? REFERENCE_BYTES : 0;
    lackingBytes += referrers.weights.containsKey(sum) ? 0 : WEIGHT_BYTES;
    referrers.weights.addTo(sum, weight);
    referrers.feeds += feeds;
  }

  private RecordSorter spill() {
    RecordSorter sorter = spilled == null ? new RecordSorter(FEEDS + 1, 2, space) : spilled;
    spilled = sorter;
    lacking.forEach((reference, referrers) -> {
      for (Int2LongMap.Entry sum : referrers.weights.int2LongEntrySet()) {
        sorter
            .add(reference.author, reference.boundary)
            .set(SUM, sum.getIntKey())
            .set(WEIGHT, sum.getLongValue())
            .set(FEEDS, referrers.feeds);
        referrers.feeds = 0;
      }
    });
    lacking.clear();
    lackingBytes = 0;
    return sorter;
  }

  /**
   * The next references to resolve, by author and then boundary, or none at the end. It may read
   * the disk.
   */
  public List<Reference> lacking() {
    if (unread == null && spilled != null) {
      unread = spill().sorted();
    }
    if (unread != null && lacking.isEmpty()) {
      for (lackingBytes = 0;
          unread.hasRecord() && (lacking.isEmpty() || !space.isExceededBy(lackingBytes));
          unread.advance()) {
        keep(
            new Reference(unread.get(0), unread.get(1)),
            (int) unread.get(SUM),
            unread.get(WEIGHT),
            unread.get(FEEDS));
      }
    }
    return List.copyOf(lacking.keySet());
  }

  /** Whether every reference is resolved. */
  public boolean isComplete() {
    return lacking.isEmpty() && (spilled == null || (unread != null && !unread.hasRecord()));
  }

  /** Takes the sum of the hashes of a reference's posts, and their number. */
  public void resolve(Reference reference, long hash, long posts) {
    Referrers referrers = Objects.requireNonNull(lacking.remove(reference));
    for (Int2LongMap.Entry sum : referrers.weights.int2LongEntrySet()) {
      add(sum.getIntKey(), sum.getLongValue() * hash, 0);
    }
    entries += referrers.feeds * posts;
  }

  public T result() {
    if (!isComplete()) {
      throw new IllegalStateException("a digest lacks references");
    }
    return result.apply(totals.toLongArray(), entries);
  }

  @Override
  public void close() {
    if (spilled != null) {
      spilled.close();
    }
  }
}
