package feedshift.views;

import feedshift.engine.CellSink;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.engine.Touches;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Pacer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntToLongFunction;

/**
 * Joins a range's post changes with one shard's follows. Whoever follows an author at both ends
 * gets the author's changes. A gained follower gets the author's posts as of the end. A lost one
 * drops them as of the start: the end would strand a post that was deleted in the same range.
 */
final class FanOut implements FeedWriter.Expander {
  /** Past one lookup for this many bytes of the store, reading all its follows is quicker. */
  private static final int STORE_BYTES_PER_LOOKUP = 2048;

  private static final int PACE_MASK = (1 << 10) - 1;

  private final PostChanges posts;
  private final PostChanges.Finder finder;
  private final FollowChanges follows;
  private final Pacer pacer;
  private final long[] expected = new long[Touches.BATCH];

  /** Records of a user and a {@link Span} for their home feed. */
  final Records deliveries;

  /** The keys of whole authors, for gained and lost followers. */
  private final LongArrayList pool = new LongArrayList();

  FanOut(PostChanges posts, FollowChanges follows, Pacer pacer) {
    this.posts = posts;
    this.follows = follows;
    this.pacer = pacer;
    finder = posts.new Finder();
    deliveries = new Records(2, follows.size());
  }

  /** Serves the stored followers, and tells the changed pairs what the store holds for them. */
  void joinStored(Snapshot before, Table table, long storeBytes) {
    StoredFollowers stored = new StoredFollowers();
    if (posts.authors.size() + follows.size() > storeBytes / STORE_BYTES_PER_LOOKUP) {
      before.scan(table, stored, pacer);
      return;
    }
    for (int author = 0; author < posts.authors.size(); author++) {
      expect(before, table, posts.authors.size(), author, i -> posts.authors.get(i, 0));
      before.scanRow(table, posts.authors.get(author, 0), stored);
      pace(author);
    }
    for (int pair = 0; pair < follows.size(); pair++) {
      expect(before, table, follows.size(), pair, follows::followee);
      ByteReader cell =
          finder.spanOf(follows.followee(pair)) == Span.EMPTY
              ? before.get(table, follows.followee(pair), follows.follower(pair))
              : null;
      if (cell != null) {
        follows.meet(pair, cell);
      }
      pace(pair);
    }
  }

  /** At the start of each batch of lookups, names its rows. */
  private void expect(Snapshot before, Table table, int lookups, int next, IntToLongFunction row) {
    if (next % expected.length == 0) {
      int count = Math.min(expected.length, lookups - next);
      for (int i = 0; i < count; i++) {
        expected[i] = row.applyAsLong(next + i);
      }
      before.expect(table, expected, count);
    }
  }

  /** Serves the pairs that the range has events for. */
  void joinChanged() {
    int expectedUntil = posts.isFromStart ? follows.size() : 0;
    for (int pair = 0; pair < follows.size(); ) {
      if (pair >= expectedUntil) {
        expectedUntil = expectWholeAuthors(pair);
      }
      long author = follows.followee(pair);
      long changes = finder.spanOf(author);
      long gained = Span.EMPTY;
      long lost = Span.EMPTY;
      for (; pair < follows.size() && follows.followee(pair) == author; pair++) {
        boolean before = follows.followedBefore(pair);
        boolean after = follows.followsAfter(pair);
        if (after && (before || posts.isFromStart)) {
          deliver(follows.follower(pair), changes);
        } else if (after) {
          gained = gained == Span.EMPTY ? pooled(author, posts.to, 0) : gained;
          deliver(follows.follower(pair), gained);
        } else if (before) {
          lost = lost == Span.EMPTY ? pooled(author, posts.from, SortKey.FLAG) : lost;
          deliver(follows.follower(pair), lost);
        }
        pace(pair);
      }
    }
  }

  /** Names the next authors who gain or lose a follower, and returns the pair after theirs. */
  private int expectWholeAuthors(int from) {
    int count = 0;
    int pair = from;
    for (; pair < follows.size() && count < expected.length; pair++) {
      if (follows.followedBefore(pair) != follows.followsAfter(pair)
          && (count == 0 || expected[count - 1] != follows.followee(pair))) {
        expected[count++] = follows.followee(pair);
      }
    }
    posts.directory.expectPostsOf(expected, count);
    return pair;
  }

  @Override
  public void expand(long span, LongArrayList into) {
    into.addElements(into.size(), keysOf(span), Span.start(span), Span.length(span));
  }

  @Override
  public long touch(long span) {
    long[] keys = keysOf(span);
    return keys[Span.start(span)] + keys[Span.start(span) + Span.length(span) - 1];
  }

  private long[] keysOf(long span) {
    return Span.isInPool(span) ? pool.elements() : posts.keys;
  }

  /** Adds a span of post changes to the user's home feed. */
  void deliver(long user, long span) {
    if (Span.length(span) > 0) {
      deliveries.add(user, span);
    }
  }

  private long pooled(long author, PostDirectory.Moment moment, long flag) {
    int start = pool.size();
    posts.directory.shownPosts(author, moment, flag, pool);
    return Span.ofPool(start, pool.size() - start);
  }

  private void pace(int done) {
    if ((done & PACE_MASK) == PACE_MASK) {
      pacer.step();
    }
  }

  private final class StoredFollowers implements CellSink {
    private final ByteReader cell = new ByteReader();
    private long author = -1;
    private long changes;
    private int pair;

    @Override
    public void add(long followee, long follower, byte[] value, int offset, int length) {
      if (followee != author) {
        author = followee;
        changes = finder.spanOf(author);
        pair = follows.firstOf(author, pair);
      }
      while (isAuthors(pair) && follows.follower(pair) < follower) {
        pair++;
      }
      cell.wrap(value, offset, length);
      if (isAuthors(pair) && follows.follower(pair) == follower) {
        follows.meet(pair, cell);
      } else if (changes != Span.EMPTY && FollowCell.follows(cell.getVarLong())) {
        deliver(follower, changes);
      }
    }

    private boolean isAuthors(int pair) {
      return pair < follows.size() && follows.followee(pair) == author;
    }
  }
}
