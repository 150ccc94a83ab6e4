package feedshift.views.directory;

import feedshift.core.api.LogApi.Place;
import feedshift.core.feed.FeedKey;
import feedshift.runtime.SecretHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sums up references as a digest would. See {@link feedshift.core.api.LogApi.PostSums}.
 *
 * <p>Every copy of every shard with a follower asks about the same author, each with boundaries of
 * its own. So a long row is cut into <em>stretches</em>, whose sums all readers share.
 */
public final class OlderPostSums extends SlicedRead<long[]> {
  /** On average. A hash of the column decides, so walks from any start soon cut alike. */
  private static final int CELLS_PER_STRETCH = 1024;

  private static final long NONE = -1;

  private record Start(long author, Place place, Spread spread, long column) {}

  private record Stretch(long end, long hash, long posts) {}

  /** The sums of the stretches that were lately walked. Safe on any thread. */
  public static final class Known {
    private static final int BYTES_PER_STRETCH = 160;

    private final LinkedHashMap<Start, Stretch> byLastUse = new LinkedHashMap<>(16, 0.75f, true);
    private final long most;

    public Known(long maxBytes) {
      most = maxBytes / BYTES_PER_STRETCH;
    }

    private synchronized @Nullable Stretch get(Start start) {
      return byLastUse.get(start);
    }

    private synchronized void put(Start start, Stretch stretch) {
      byLastUse.put(start, stretch);
      if (byLastUse.size() > most) {
        byLastUse.pollFirstEntry();
      }
    }
  }

  private final long[] references;
  private final Place place;
  private final Known known;

  /** Until its author is done, a reference's pair leaves out the posts of the one before it. */
  private final long[] sums;

  /** The present author's references lie from {@code first} to {@code last}. */
  private int first;

  private int last;

  /** The earliest of them that holds the posts at {@link #column}. */
  private int reference;

  private long column;

  /** The stretch that is being walked, and its sums so far. */
  private long stretchStart;

  private long stretchHash;
  private long stretchPosts;

  /** Takes pairs of an author and a time, in rising order. */
  public OlderPostSums(long[] references, Place place, Known known) {
    this.references = references;
    this.place = place;
    this.known = known;
    sums = new long[references.length];
  }

  @Override
  void restart() {
    Arrays.fill(sums, 0);
    beginAuthor(0);
  }

  private void beginAuthor(int at) {
    first = at;
    last = at;
    while (last + 2 < references.length && references[last + 2] == references[first]) {
      last += 2;
    }
    reference = last;
    column = at < references.length ? DirectoryTables.firstColumn(references[last + 1]) : NONE;
    stretchStart = NONE;
  }

  @Override
  long @Nullable [] goOn(PostDirectory directory, long limit) {
    while (first < references.length) {
      if (directory.work() > limit) {
        return null;
      }
      if (walk(directory, limit)) {
        for (int at = first + 2; at < last + 2; at++) {
          sums[at] += sums[at - 2];
        }
        beginAuthor(last + 2);
      }
    }
    return sums;
  }

  /** True at the row's end. It also stops at the limit, and after a known stretch. */
  private boolean walk(PostDirectory directory, long limit) {
    long author = references[first];
    RowWalk walk = directory.walk(DirectoryTables.BY_TIME, author, column);
    for (List<PostRecord> posts = new ArrayList<>(); walk.hasNext(); posts.clear()) {
      column = walk.nextColumn();
      while (!isOnlyInPresentReference(column)) {
        reference -= 2;
      }
      if (SecretHash.of(column) % CELLS_PER_STRETCH == 0 && skipsStretch(directory.spread)) {
        return false;
      }
      walk.next();
      directory.addShown(walk, place, posts);
      for (PostRecord post : posts) {
        add(FeedKey.hash(post.time(), post.id(), author), 1);
      }
      column++;
      if (directory.work() > limit) {
        return false;
      }
    }
    return true;
  }

  private boolean isOnlyInPresentReference(long at) {
    return reference == first || DirectoryTables.timeOf(at) > references[reference - 1];
  }

  /** Ends a stretch at the column, and passes the next if it is known and has no boundary. */
  private boolean skipsStretch(Spread spread) {
    long author = references[first];
    if (stretchStart != NONE) {
      known.put(
          new Start(author, place, spread, stretchStart),
          new Stretch(column, stretchHash, stretchPosts));
    }
    Stretch next = known.get(new Start(author, place, spread, column));
    if (next != null && isOnlyInPresentReference(next.end)) {
      add(next.hash, next.posts);
      column = next.end;
      stretchStart = NONE;
      return true;
    }
    stretchStart = column;
    stretchHash = 0;
    stretchPosts = 0;
    return false;
  }

  private void add(long hash, long posts) {
    sums[reference] += hash;
    sums[reference + 1] += posts;
    stretchHash += hash;
    stretchPosts += posts;
  }
}
