package feedshift.gateway.query;

import feedshift.core.api.StoreApi.OwnFollow;
import feedshift.core.config.View;
import feedshift.core.event.Counters.Subject;
import feedshift.core.event.Event;
import feedshift.core.event.PostState;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Response;
import feedshift.runtime.SecretHash;
import feedshift.views.optional.Graph;
import feedshift.views.optional.PostTotals;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenCustomHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The undeleted posts and present follows of some subjects. As in a {@link RatingAnswer}, the
 * viewer's own writes count by how they change the posts and follows that they name.
 */
public final class TotalsAnswer implements Answer {
  /** A user's cells: the posts, the followers and the followed. A restaurant has only the first. */
  private static final int CELLS_PER_USER = 3;

  private static final List<String> TYPES = Subject.RESTAURANT.names();

  private final Values values = new Values(0, true);
  private final ViewValues read = new ViewValues(View.GRAPH, null);
  private final Query.Totals subjects;
  private final long viewer;

  /** By the number of its cell. */
  private final Map<Integer, OwnFollow> ownFollows = new TreeMap<>();

  private List<Event> ownPostsAtCut = List.of();
  private List<Event> ownPostsShown = List.of();

  public TotalsAnswer(Query.Totals subjects, long viewer, Overlay overlay) {
    this.subjects = subjects;
    this.viewer = viewer;
    for (long user : subjects.users()) {
      read.add(user, Graph.TOTALS.sumsOf(Subject.USER, user));
      read.add(user, Graph.FOLLOWERS.countOf(Graph.NO_OWNER, user));
      read.add(user, Graph.FOLLOWING.countOf(Graph.NO_OWNER, user));
      read.users.add(user);
      // A closed follower has the user among those whom it follows, and the other way round.
      read.addSpread(Graph.FOLLOWING.endedOf(user));
      read.addSpread(Graph.FOLLOWERS.endedOf(user));
    }
    for (long restaurant : subjects.restaurants()) {
      read.add(restaurant, Graph.TOTALS.sumsOf(Subject.RESTAURANT, restaurant));
    }
    overlay
        .followsBy(viewer)
        .forEach((followee, own) ->
            ownFollows.put(
                read.add(viewer, Graph.FOLLOWING.stateOf(Graph.NO_OWNER, viewer, followee)), own));
    if (!ownFollows.isEmpty()) {
      read.users.add(viewer);
      ownFollows.values().forEach(own -> read.users.add(own.followee()));
    }
    overlay.addPostedAndDeletedTo(values);
    values.include(read);
  }

  @Override
  public Values values() {
    return values;
  }

  @Override
  public boolean take(Overlay overlay) {
    ownPostsAtCut = shownPosts();
    boolean fits = overlay.layOverPosts(values);
    ownPostsShown = shownPosts();
    return fits;
  }

  private List<Event> shownPosts() {
    return IntStream.range(0, values.postIds.size())
        .mapToObj(i -> PostState.shown(values.state(i)))
        .filter(post -> post != null && post.type().isPost())
        .toList();
  }

  @Override
  public @Nullable Values missingKeys() {
    return null;
  }

  @Override
  public Response toResponse(JsonOut json) {
    Long2LongMap newFollowers = new Long2LongOpenCustomHashMap(SecretHash.IDS);
    ownFollows.forEach((cell, own) -> {
      if (!read.isClosed(viewer) && !read.isClosed(own.followee())) {
        newFollowers.put(own.followee(), read.switchAt(cell, Graph.NO_OWNER, own).change());
      }
    });
    int ended = 0;
    int cell = 0;
    json.beginObject().name("users").beginObject();
    for (long user : subjects.users()) {
      beginSubject(json, user, posts(cell, post -> post.actor() == user));
      long newlyFollowed = user == viewer ? newFollowers.values().longStream().sum() : 0;
      long followers = read.count(cell + 1) - read.spreadSum(ended++) + newFollowers.get(user);
      long following = read.count(cell + 2) - read.spreadSum(ended++) + newlyFollowed;
      json.name("followers").number(read.isClosed(user) ? 0 : followers);
      json.name("following").number(read.isClosed(user) ? 0 : following).endObject();
      cell += CELLS_PER_USER;
    }
    json.endObject().name("restaurants").beginObject();
    for (long restaurant : subjects.restaurants()) {
      long[] sums = posts(cell++, post -> post.subject() == restaurant);
      beginSubject(json, restaurant, sums);
      json.name("stars").number(sums[PostTotals.STARS]).endObject();
    }
    return Response.json(200, json.endObject().endObject());
  }

  private long[] posts(int cell, Predicate<Event> isSubjects) {
    long[] sums = read.sums(cell, PostTotals.SUMS);
    ownPostsAtCut.stream().filter(isSubjects).forEach(post -> count(post, -1, sums));
    ownPostsShown.stream().filter(isSubjects).forEach(post -> count(post, 1, sums));
    return sums;
  }

  private static void count(Event post, long sign, long[] sums) {
    sums[post.type().ordinal()] += sign;
    sums[PostTotals.STARS] += sign * post.rating();
  }

  private static void beginSubject(JsonOut json, long id, long[] sums) {
    json.name(Long.toString(id)).beginObject();
    for (int type = 0; type < TYPES.size(); type++) {
      json.name(TYPES.get(type)).number(sums[type]);
    }
  }
}
