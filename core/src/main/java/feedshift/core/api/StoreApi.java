package feedshift.core.api;

import feedshift.core.event.Counters;
import feedshift.core.event.FollowState;
import feedshift.core.feed.BlockedRun;
import feedshift.core.feed.FeedKey;
import feedshift.core.feed.FeedKind;
import feedshift.runtime.Method;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Calls that list and row nodes answer. A read names a cut and an epoch. A store answers as of
 * exactly that cut, waiting briefly if it has yet to apply it, or refuses. A read whose answer may
 * be shown also has the cut's {@link CutIdentity}.
 */
public final class StoreApi {
  /**
   * A store's reason for refusing a feed that is costly to read. It says nothing of the store's
   * health, and asking again at once would only add to the load.
   */
  public static final String TOO_MANY_LONG_READS =
      "this feed is costly to read, and too many such reads are waiting";

  private StoreApi() {}

  public static final Method<FeedQuery, FeedRow> FEED =
      Method.of(60, "feed", FeedQuery.class, FeedRow.class).asStoreRead();

  /**
   * Asks for a stretch of a feed.
   *
   * @param follows for a home feed, its owner's follows and unfollows that the cut lacks: for each
   *     followee the deciding one, in the order of their ids. Its mutes and blocks are among them
   * @param viewer the user whom {@link FeedRow#mayBeRestricted} is to speak of, or {@link
   *     #NO_VIEWER}
   * @param countsTakedowns whether to fill in {@link FeedRow#takedowns}
   */
  public record FeedQuery(
      long cut,
      int epoch,
      FeedKind kind,
      long subject,
      Stretch stretch,
      List<OwnFollow> follows,
      @Nullable CutIdentity identity,
      long viewer,
      boolean countsTakedowns) {
    public static final long NO_VIEWER = -1;

    public FeedQuery(
        long cut,
        int epoch,
        FeedKind kind,
        long subject,
        Stretch stretch,
        List<OwnFollow> follows) {
      this(cut, epoch, kind, subject, stretch, follows, null, NO_VIEWER, false);
    }
  }

  /**
   * Up to {@code limit} entries that lie between two places. A null place is the feed's start or
   * end.
   *
   * @param deleted the author and id of posts to leave out, since the viewer has deleted them
   * @param blocked runs that the store may leave out, in the feed's order
   */
  public record Stretch(
      @Nullable FeedKey after,
      @Nullable FeedKey before,
      int limit,
      long[] deleted,
      List<BlockedRun> blocked) {
    public Stretch(@Nullable FeedKey after, @Nullable FeedKey before, int limit, long[] deleted) {
      this(after, before, limit, deleted, List.of());
    }

    public Stretch(@Nullable FeedKey after, int limit, List<BlockedRun> blocked) {
      this(after, null, limit, new long[0], blocked);
    }

    public Stretch(@Nullable FeedKey after, int limit) {
      this(after, null, limit, new long[0]);
    }

    public boolean hides(long author, long id) {
      for (int at = 0; at < deleted.length; at += 2) {
        if (deleted[at] == author && deleted[at + 1] == id) {
          return true;
        }
      }
      return false;
    }
  }

  /** A follow, mute or block, or the end of one, with its stamp and id as a store has them. */
  public record OwnFollow(long followee, long stamp, long id) {}

  /**
   * Part of a feed.
   *
   * @param validThrough the answer is the same at every cut from the query's to this one, all in
   *     the query's epoch
   * @param entries {@code FeedEntries}
   * @param references pairs of an author and a time. That author's posts of that time and older are
   *     in the feed too, and the caller merges them in with {@link #REFERENCES}
   * @param laterCuts the fingerprints of the cuts after the query's, up to {@code validThrough}.
   * @param mayBeRestricted false if the query's viewer has never been on either side of a block,
   *     nor for a home feed has muted anyone
   * @param takedowns how many hides the cut holds, of any post, if the query has asked for that
   */
  public record FeedRow(
      long validThrough,
      long[] entries,
      long[] references,
      long[] laterCuts,
      boolean mayBeRestricted,
      long takedowns) {
    public FeedRow(long validThrough, long[] entries, long[] references) {
      this(validThrough, entries, references, new long[0], false, 0);
    }

    /** Whether it is also the answer at a cut after the query's. */
    public boolean holdsAt(Cut later) {
      long fromEnd = validThrough - later.number();
      return fromEnd >= 0
          && (laterCuts.length == 0
              || laterCuts[laterCuts.length - 1 - (int) fromEnd] == later.fingerprint());
    }
  }

  /** The entries that some references stand for, merged. Their authors' feeds are on one node. */
  public static final Method<ReferencesQuery, Referred> REFERENCES =
      Method.of(64, "references", ReferencesQuery.class, Referred.class).asStoreRead();

  /** Takes the epoch of every shard, and references as a {@link FeedRow} has them. */
  public record ReferencesQuery(
      long cut, int[] epochs, long[] references, Stretch stretch, @Nullable CutIdentity identity) {
    public ReferencesQuery(long cut, int[] epochs, long[] references, Stretch stretch) {
      this(cut, epochs, references, stretch, null);
    }
  }

  /** {@code FeedEntries}. */
  public record Referred(long[] entries) {}

  /** Asks the shard of the restaurant's feed. */
  public static final Method<RatingQuery, Rating> RATING =
      Method.of(68, "rating", RatingQuery.class, Rating.class).asStoreRead();

  public record RatingQuery(long cut, int epoch, long restaurant, @Nullable CutIdentity identity) {}

  /** The number of undeleted reviews, and the sum of their ratings. */
  public record Rating(long reviews, long stars) {}

  /** Asks the shard of the follower's feed. */
  public static final Method<FollowsQuery, Follows> FOLLOWS =
      Method.of(69, "follows", FollowsQuery.class, Follows.class).asStoreRead();

  public record FollowsQuery(
      long cut, int epoch, long follower, long followee, @Nullable CutIdentity identity) {}

  /** A pair's deciding event, as {@link FollowState} has it. */
  public record Follows(long stamp, long id) {
    /** Whether the follower follows once a further event of the pair is added. */
    public boolean holdsAfter(@Nullable OwnFollow own) {
      return FollowState.follows(stampAfter(own));
    }

    public long stampAfter(@Nullable OwnFollow own) {
      return own != null && FollowState.beats(own.stamp(), own.id(), stamp, id)
          ? own.stamp()
          : stamp;
    }
  }

  /** Everything that a read needs from one node, in one batch. */
  public static final Method<GatherQuery, Gathered> GATHER =
      Method.of(61, "gather", GatherQuery.class, Gathered.class).asStoreRead();

  /**
   * Keys to read.
   *
   * @param epochs the epoch of every shard, as the caller knows it for this cut
   * @param posts author and id of each post
   * @param bodies whether to return the posts' states as well as their counters
   * @param tags the {@code RestaurantTag}s of further restaurants
   * @param maxBodyBytes the most that those states may take together; a store lowers it to {@link
   *     #MAX_BODY_BYTES}
   * @param findsRestaurants whether to add the restaurants that those states name, as far as the
   *     node can read their shards
   */
  public record GatherQuery(
      long cut,
      int[] epochs,
      long[] posts,
      boolean bodies,
      long[] users,
      long[] restaurants,
      int[] tags,
      int maxBodyBytes,
      @Nullable CutIdentity identity,
      boolean findsRestaurants) {
    /** Enough for a few of the largest posts, and little enough not to hold other answers up. */
    public static final int MAX_BODY_BYTES = 384 * 1024;

    public GatherQuery(
        long cut, int[] epochs, long[] posts, boolean bodies, long[] users, long[] restaurants) {
      this(cut, epochs, posts, bodies, users, restaurants, new int[0], MAX_BODY_BYTES);
    }

    /** For a caller that shows the answer to nobody. */
    public GatherQuery(
        long cut,
        int[] epochs,
        long[] posts,
        boolean bodies,
        long[] users,
        long[] restaurants,
        int[] tags,
        int maxBodyBytes) {
      this(cut, epochs, posts, bodies, users, restaurants, tags, maxBodyBytes, null, false);
    }
  }

  /**
   * Values in the query's order. Each subject takes its {@link Counters.Subject#slots} numbers.
   *
   * @param bodies the {@code PostState} of each of the first posts, as many as fit in {@link
   *     GatherQuery#maxBodyBytes}, or an empty list if they were not asked for
   * @param tagged the restaurants that were found under the tags or through the posts: each one's
   *     id, then its counters
   */
  public record Gathered(
      long[] postCounters,
      List<byte[]> bodies,
      long[] userCounters,
      long[] restaurantCounters,
      long[] tagged) {
    public static final int TAGGED_WIDTH = 1 + Counters.Subject.RESTAURANT.slots();
  }

  /**
   * Names the next restaurants that a shard has counters for, so that a hot set can gather them.
   * The ids are only hints, so they are read at any cut and pass no fence.
   */
  public static final Method<RestaurantsQuery, Restaurants> RESTAURANTS =
      Method.of(75, "restaurants", RestaurantsQuery.class, Restaurants.class).asStoreRead();

  /** Takes 0, or the place that the same node's last answer gave. */
  public record RestaurantsQuery(int shard, long from) {}

  /** {@code next} is the place to go on from, and is negative after the last restaurant. */
  public record Restaurants(long[] ids, long next) {}

  /**
   * Has a row node do reads for nobody, to show how fast it is before it serves. They pass no fence
   * and are read at whichever cut the copies have, so the answer is empty.
   */
  public static final Method<Shadows, Method.None> SHADOW =
      Method.of(73, "shadow", Shadows.class, Method.None.class).asStoreRead();

  /** Reads that the serving store was given, whose keys all lie in these shards. */
  public record Shadows(
      int[] shards,
      List<FeedQuery> feeds,
      List<ReferencesQuery> references,
      List<GatherQuery> gathers) {}

  /** {@link LogApi#CHANGES} for a backfill, from the row node that relays that part of the log. */
  public static final Method<LogApi.ChangesQuery, LogApi.Changes> RELAY =
      Method.of(63, "relay", LogApi.ChangesQuery.class, LogApi.Changes.class);

  /** Names the rows behind one number of a digest, while its cut is still pinned. */
  public static final Method<BucketQuery, BucketRows> BUCKET =
      Method.of(62, "bucket", BucketQuery.class, BucketRows.class);

  /**
   * Asks about the element {@code bucket} of {@link ControlApi.CopyReport#digest}, or if that is
   * negative, the element {@code ~bucket} of its {@code shardSums}.
   */
  public record BucketQuery(int shard, long cut, int bucket) {}

  /** The bucket's table, and each of its rows' key and hash, in no order. */
  public record BucketRows(String table, long[] keys, long[] hashes) {}
}
