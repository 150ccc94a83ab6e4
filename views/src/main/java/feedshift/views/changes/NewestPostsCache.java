package feedshift.views.changes;

import feedshift.core.api.LogApi.Place;
import feedshift.runtime.Bytes;
import feedshift.runtime.SecretHash;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the posts of one partition's authors who have lately been followed. The directory has an
 * author's posts in several files, and in an import most follows find the same posts as the follow
 * before. Safe on any thread. The figures are in journal/loading-history.md.
 *
 * <p>Posts that were read at one place in the log hold for every later place, until the author
 * posts, deletes, hides, unhides or closes. So the cache must be told of each such event before it
 * is asked about a place that holds the event.
 */
public final class NewestPostsCache {
  /** An author's place in the map, which may have just doubled, and two objects' headers. */
  private static final int BYTES_PER_AUTHOR = 112;

  private static final int BYTES_PER_SLOT = 512;
  private static final int MOST_SLOTS = 1 << 18;

  private record Known(Place since, long[] posts) {}

  private final long maxBytes;

  /** The key is the author's {@link SecretHash}, which no two authors share. */
  private final Long2ObjectLinkedOpenHashMap<Known> byAuthor = new Long2ObjectLinkedOpenHashMap<>();

  /** By a hash of the author, a place that holds all of their posts and deletes so far. */
  private final Place[] lastChanges;

  private long bytes;

  /** It will be told of every post and delete that {@code start} does not hold. */
  public NewestPostsCache(Place start, long maxBytes) {
    this.maxBytes = maxBytes;
    lastChanges = new Place[Math.clamp(maxBytes / BYTES_PER_SLOT, 1, MOST_SLOTS)];
    Arrays.fill(lastChanges, start);
  }

  /** These authors have posted or deleted in a stretch of the log that ends at {@code end}. */
  public synchronized void changed(LongList authors, Place end) {
    for (int i = 0; i < authors.size(); i++) {
      long author = authors.getLong(i);
      int slot = slotOf(author);
      // A directory that is being rebuilt takes in earlier stretches again.
      lastChanges[slot] = lastChanges[slot].holds(end) ? lastChanges[slot] : end;
      bytes -= weight(byAuthor.remove(SecretHash.of(author)));
    }
  }

  /** For each author, what was put for them and still holds at the place, or null. */
  synchronized long[] @Nullable [] get(long[] authors, Place place) {
    long[] @Nullable [] found = new long[authors.length][];
    for (int i = 0; i < authors.length; i++) {
      Known known = byAuthor.get(SecretHash.of(authors[i]));
      found[i] = known != null && place.holds(known.since) ? known.posts : null;
    }
    return found;
  }

  /** Offers all of an author's posts at a place. Those that were put first make room. */
  synchronized void put(long author, Place place, long[] posts) {
    if (!place.holds(lastChanges[slotOf(author)])) {
      return;
    }
    Known known = new Known(place, posts);
    bytes += weight(known) - weight(byAuthor.put(SecretHash.of(author), known));
    while (bytes > maxBytes) {
      bytes -= weight(byAuthor.removeFirst());
    }
  }

  private int slotOf(long author) {
    return Math.floorMod(Bytes.mix(author), lastChanges.length);
  }

  private static long weight(@Nullable Known known) {
    return known == null ? 0 : BYTES_PER_AUTHOR + (long) Long.BYTES * known.posts.length;
  }
}
