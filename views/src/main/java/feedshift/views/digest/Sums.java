package feedshift.views.digest;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * Numbered sums of rows' hashes, with the references that they still lack.
 *
 * <p>A feed's hash is a weight for its row times the sum of its entries' hashes. That factors, so
 * all the feeds that refer to the same posts cost one term. The caller gets the sum of those posts
 * from the log, and then takes the result.
 *
 * @param <T> what the sums come to
 */
public final class Sums<T> {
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

  private final BiFunction<long[], Long, T> result;
  private final LongArrayList totals = new LongArrayList();
  private final TreeMap<Reference, Referrers> lacking = new TreeMap<>(Reference.ORDER);
  private long entries;

  /** Takes what makes the result from the sums and the number of home feed entries. */
  Sums(BiFunction<long[], Long, T> result) {
    this.result = result;
  }

  void reserve(int sums) {
    totals.size(sums);
  }

  void add(int sum, long hash, long homeEntries) {
    totals.elements()[sum] += hash;
    entries += homeEntries;
  }

  void refer(int sum, long weight, Reference reference) {
    Referrers referrers = lacking.computeIfAbsent(reference, _ -> new Referrers());
    referrers.weights.addTo(sum, weight);
    referrers.feeds++;
  }

  /** The references that are yet to be resolved, by author and then boundary. */
  public List<Reference> lacking() {
    return List.copyOf(lacking.keySet());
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
    if (!lacking.isEmpty()) {
      throw new IllegalStateException("a digest lacks " + lacking.firstKey());
    }
    return result.apply(totals.toLongArray(), entries);
  }
}
