package feedshift.views.digest;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.HashMap;
import java.util.Map;

/**
 * The feeds that refer to each shared row. A shared row changes while they stay as they are, so a
 * {@link DigestDraft} adds it in only at its end.
 */
final class SharedReferences {
  /** Takes the weights that feeds with one author's shared row have in a sum, and their number. */
  @FunctionalInterface
  interface Sink {
    void add(long author, int sum, long weight, long feeds);
  }

  private record Referrers(Int2LongMap weights, Int2LongMap feeds) {}

  private final Map<Long, Referrers> byAuthor = new HashMap<>();

  void add(long author, int sum, long weight, long feeds) {
    Referrers referrers =
        byAuthor.computeIfAbsent(
            author, _ -> new Referrers(new Int2LongOpenHashMap(), new Int2LongOpenHashMap()));
    referrers.weights.mergeLong(sum, weight, Long::sum);
    referrers.feeds.mergeLong(sum, feeds, Long::sum);
  }

  void forEach(Sink out) {
    byAuthor.forEach((author, referrers) -> {
      for (Int2LongMap.Entry sum : referrers.weights.int2LongEntrySet()) {
        out.add(author, sum.getIntKey(), sum.getLongValue(), referrers.feeds.get(sum.getIntKey()));
      }
    });
  }
}
