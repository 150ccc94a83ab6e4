package feedshift.gateway.query;

import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.OwnWrite;
import feedshift.core.api.LogApi.OwnWrites;
import feedshift.core.api.StoreApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Sharding;
import feedshift.core.event.Counters;
import feedshift.core.event.EventType;
import feedshift.core.event.EventView;
import feedshift.core.event.FollowState;
import feedshift.core.event.PostState;
import feedshift.core.event.Restrictions;
import feedshift.core.feed.FeedEntries;
import feedshift.core.feed.FeedKey;
import feedshift.core.feed.FeedKind;
import feedshift.core.feed.RestaurantTag;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.SecretHash;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A viewer's saved writes that a cut does not hold yet, and their effect on a read. */
public final class Overlay {
  public static final Overlay NONE = new Overlay(List.of(), 0, false);

  private final List<EventView> events;
  private final long homePosition;
  private final boolean incomplete;

  private Overlay(List<EventView> events, long homePosition, boolean incomplete) {
    this.events = events;
    this.homePosition = homePosition;
    this.incomplete = incomplete;
  }

  /** The union of the replicas' answers, less what is inside the cut's place in the partition. */
  public static Overlay outside(LogApi.Place cut, Dc home, List<OwnWrites> answers) {
    TreeMap<Long, EventView> byOffset = new TreeMap<>();
    boolean incomplete = false;
    for (OwnWrites answer : answers) {
      incomplete |= answer.waitFor() > cut.position(home);
      for (OwnWrite write : answer.events()) {
        if (write.offset() >= cut.position(home)
            && write.twinOffset() >= cut.position(home.other())) {
          byOffset.put(
              write.offset(), new EventView().wrap(write.event(), 0, write.event().length));
        }
      }
    }
    // A takedown or a close does not say where its posts stand, so its actor's reads wait for its
    // cut.
    for (EventView event : byOffset.values()) {
      incomplete |= event.type().isTakedown() || event.type() == EventType.CLOSE;
    }
    return new Overlay(
        List.copyOf(byOffset.values()),
        byOffset.isEmpty() ? 0 : byOffset.lastKey() + 1,
        incomplete);
  }

  /** A position of the home stream that holds all of the writes, or 0 if there are none. */
  public long homePosition() {
    return homePosition;
  }

  /**
   * Whether the writes cannot all be laid over the cut, so that the read must wait for a later cut.
   */
  public boolean isIncomplete() {
    return incomplete;
  }

  /**
   * For a home feed, its owner's deciding follow or unfollow of each user and all their {@link
   * #restrictions}, by those users' ids.
   */
  public List<StoreApi.OwnFollow> followsIn(Query.Page page) {
    if (page.kind() != FeedKind.HOME || events.isEmpty()) {
      return List.of();
    }
    List<StoreApi.OwnFollow> all = new ArrayList<>(followsBy(page.subject()).values());
    all.addAll(restrictions());
    all.sort(Comparator.comparingLong(StoreApi.OwnFollow::followee));
    return all;
  }

  /** Each mute and block among the writes, and each end of one. */
  public List<StoreApi.OwnFollow> restrictions() {
    return events.stream()
        .filter(event -> event.type().isRestriction())
        .map(event ->
            new StoreApi.OwnFollow(
                event.subject(),
                Restrictions.stamp(Restrictions.kindOf(event.type()), event),
                event.id()))
        .toList();
  }

  /** A user's deciding follow or unfollow among the writes, for each followee. */
  public SortedMap<Long, StoreApi.OwnFollow> followsBy(long follower) {
    TreeMap<Long, StoreApi.OwnFollow> byFollowee = new TreeMap<>();
    for (EventView event : events) {
      boolean isFollow = event.type() == EventType.FOLLOW;
      if (follower == event.actor() && (isFollow || event.type() == EventType.UNFOLLOW)) {
        byFollowee.merge(
            event.subject(),
            new StoreApi.OwnFollow(
                event.subject(), FollowState.stamp(event.time(), isFollow), event.id()),
            Overlay::deciding);
      }
    }
    return byFollowee;
  }

  /** The deciding like or unlike of a post among the writes, in the form that a follow has. */
  StoreApi.@Nullable OwnFollow likeOf(long author, long post) {
    StoreApi.OwnFollow held = null;
    for (EventView event : events) {
      boolean isLike = event.type() == EventType.LIKE;
      if ((isLike || event.type() == EventType.UNLIKE)
          && event.subject() == author
          && event.post() == post) {
        var next =
            new StoreApi.OwnFollow(author, FollowState.stamp(event.time(), isLike), event.id());
        held = held == null ? next : deciding(held, next);
      }
    }
    return held;
  }

  private static StoreApi.OwnFollow deciding(StoreApi.OwnFollow held, StoreApi.OwnFollow next) {
    return FollowState.beats(next.stamp(), next.id(), held.stamp(), held.id()) ? next : held;
  }

  /** The author and id of each post that the writes delete. */
  public long[] deletedPosts() {
    LongArrayList deleted = new LongArrayList(0);
    for (EventView event : events) {
      if (event.type() == EventType.DELETE) {
        deleted.add(event.actor());
        deleted.add(event.post());
      }
    }
    return deleted.toLongArray();
  }

  /** Whether the follows, unfollows and deletes may change a row that was read without them. */
  public boolean changes(StoreApi.FeedRow row, Query.Page page) {
    if (events.isEmpty()) {
      return false;
    }
    LongSet unfollowed = SecretHash.newSet();
    for (StoreApi.OwnFollow follow : followsIn(page)) {
      if (FollowState.follows(follow.stamp())) {
        return true;
      }
      unfollowed.add(follow.followee());
    }
    for (int i = 0; i < FeedEntries.count(row.entries()); i++) {
      FeedKey entry = FeedEntries.key(row.entries(), i);
      if (unfollowed.contains(entry.author()) || deletes(entry)) {
        return true;
      }
    }
    for (int at = 0; at < row.references().length; at += 2) {
      if (unfollowed.contains(row.references()[at])) {
        return true;
      }
    }
    return false;
  }

  private boolean deletes(FeedKey post) {
    return events.stream()
        .anyMatch(event ->
            event.type() == EventType.DELETE
                && event.actor() == post.author()
                && event.post() == post.id());
  }

  /** {@link FeedEntries}, with the viewer's new posts in their places. */
  public long[] addPostsTo(
      long[] entries, Query.Page page, StoreApi.Stretch stretch, Sharding sharding) {
    for (EventView event : events) {
      FeedKey key = new FeedKey(event.time(), event.id(), event.actor());
      if (event.type().isPost()
          && page.subject()
              == (page.kind() == FeedKind.RESTAURANT ? event.subject() : event.actor())
          && (stretch.after() == null || key.compareTo(stretch.after()) > 0)
          && (stretch.before() == null || key.compareTo(stretch.before()) < 0)
          && !deletes(key)) {
        long[] own = new long[FeedEntries.WIDTH];
        int tag = RestaurantTag.of(event.subject(), sharding);
        FeedEntries.set(own, 0, key.time(), key.id(), key.author(), tag);
        entries = FeedEntries.merge(entries, own, stretch.limit());
      }
    }
    return entries;
  }

  /**
   * Adds every new post to the keys, shown or not, so that {@link #layOverPosts} can check it. Its
   * restaurant goes by id, since the cut may have nothing under its tag yet.
   */
  public void addKeysTo(Values values) {
    for (EventView event : events) {
      if (event.type().isPost()) {
        values.restaurants.add(event.subject());
        values.findOrAddPost(event.actor(), event.id());
      }
    }
  }

  /** The places of the comments on a post that the writes make, and do not delete. */
  Stream<FeedKey> commentsOn(Query.PostId post) {
    return events.stream()
        .filter(event -> event.type() == EventType.COMMENT)
        .filter(event -> event.subject() == post.author() && event.post() == post.id())
        .map(event -> new FeedKey(event.time(), event.id(), event.actor()))
        .filter(key -> !deletes(key));
  }

  /** Adds each post or comment that the writes make or delete to the keys. */
  public void addPostedAndDeletedTo(Values values) {
    for (EventView event : events) {
      if (event.type().isPostOrComment() || event.type() == EventType.DELETE) {
        values.findOrAddPost(event.actor(), PostState.postId(event));
      }
    }
  }

  /**
   * Applies the writes to gathered posts. It returns false, and the values are useless, if the cut
   * has another post or comment with a new one's identity, or a delete or a hide of it: only a
   * later cut has that page.
   */
  boolean layOverPosts(Values values) {
    for (EventView event : events) {
      EventType type = event.type();
      boolean changesState = values.withStates && type.isAboutOwnPost();
      int index = changesState ? values.indexOfPost(event.actor(), PostState.postId(event)) : -1;
      if (index < 0) {
        continue;
      }
      byte[] state = values.state(index);
      if (type.isPostOrComment()
          && (PostState.hasArrived(state)
              || PostState.isDeleted(state)
              || PostState.isHidden(state))) {
        return false;
      }
      ByteWriter own = new ByteWriter();
      PostState.of(event, own);
      ByteWriter merged = new ByteWriter();
      PostState.merge(new ByteReader(state), new ByteReader(own.array(), 0, own.size()), merged);
      values.setState(index, merged.toArray());
      CommentCounts comments = values.commentCounts();
      if (comments != null) {
        comments.changed(state, values.state(index));
      }
    }
    return true;
  }

  /** Adds the writes to the counters and the likes, once all of those have been gathered. */
  public void raiseCounters(Values values) {
    events.forEach(event -> Counters.count(event, values::raise));
    EntryLikes likes = values.likes();
    if (likes != null) {
      likes.take(this);
    }
  }

  /** Whether the writes make a post or a comment, which a closed account must not see. */
  public boolean hasNewPosts() {
    for (EventView event : events) {
      if (event.type().isPostOrComment()) {
        return true;
      }
    }
    return false;
  }

  public boolean isEmpty() {
    return events.isEmpty();
  }
}
