package feedshift.gateway.query;

import feedshift.core.api.StoreApi.OwnFollow;
import feedshift.core.api.ViewApi.Item;
import feedshift.core.event.FollowState;
import feedshift.core.feed.BlockedRun;
import feedshift.core.feed.FeedKey;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Response;
import feedshift.gateway.token.ListCursor;
import feedshift.views.optional.Graph;
import feedshift.views.optional.Switches;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A page of a {@link UserList}. Each of the viewer's own writes may add, move or remove an item.
 */
public final class UsersAnswer implements Screened {
  private final Values values = new Values(0, false);
  private final Query.Users page;
  private final long owner;

  /** By the user whose item they concern. The cells are those users' switches, in this order. */
  private final SortedMap<Long, OwnFollow> ownWrites = new TreeMap<>();

  private final ViewValues read;
  private final long subject;
  private LongSet blocked = LongSet.of();

  public UsersAnswer(Query.Users page, long viewer, Overlay overlay) {
    this.page = page;
    boolean isOfPost = page.list() == UserList.LIKERS;
    owner = isOfPost ? page.user() : Graph.NO_OWNER;
    subject = isOfPost ? page.post() : page.user();
    switch (page.list()) {
      case LIKERS -> ownWrites.computeIfAbsent(viewer, _ -> overlay.likeOf(page.user(), subject));
      case FOLLOWERS ->
          ownWrites.computeIfAbsent(viewer, _ -> overlay.followsBy(viewer).get(subject));
      case FOLLOWING -> ownWrites.putAll(overlay.followsBy(subject));
    }
    Switches switches = page.list().switches();
    read = stretch(page.after(), itemsNeeded(), List.of());
    ownWrites
        .keySet()
        .forEach(user -> read.add(page.user(), switches.stateOf(owner, subject, user)));
    values.include(read);
  }

  @Override
  public Values values() {
    return values;
  }

  /** One more item than the page takes shows whether there is a next page. */
  public int itemsNeeded() {
    return page.limit() + 1 + ownWrites.size();
  }

  /** What to ask the view for a stretch of this list. */
  public ViewValues stretch(@Nullable Item after, int limit, List<BlockedRun> runs) {
    Switches switches = page.list().switches();
    return new ViewValues(
        page.list().view(),
        new ViewValues.WantedList(
            page.user(), shard -> switches.stretchOf(shard, owner, subject, after, limit, runs)));
  }

  /** An item's place in the view's row. */
  public FeedKey keyOf(Item item) {
    return new FeedKey(item.time(), item.user(), owner);
  }

  /** A value that is equal for all pages of this list. */
  public Object list() {
    return List.of(page.list(), page.user(), page.post());
  }

  /** The first stretch, whose items the caller may replace with those that the viewer may see. */
  public ViewValues firstStretch() {
    return read;
  }

  @Override
  public long[] usersToScreen() {
    return ownWrites.keySet().stream().mapToLong(Long::longValue).toArray();
  }

  @Override
  public void omit(LongSet users) {
    blocked = users;
  }

  private List<Item> items() {
    List<Item> items = new ArrayList<>(read.items());
    items.removeIf(item -> ownWrites.containsKey(item.user()));
    int cell = 0;
    for (Map.Entry<Long, OwnFollow> own : ownWrites.entrySet()) {
      ViewValues.Switch state = read.switchAt(cell++, owner, own.getValue());
      Item item = new Item(FollowState.time(state.shown()), own.getKey());
      if (state.isOn()
          && !blocked.contains(item.user())
          && (page.after() == null || item.compareTo(page.after()) > 0)) {
        items.add(item);
      }
    }
    Collections.sort(items);
    return items;
  }

  @Override
  public Response toResponse(JsonOut json) {
    return pageOf(items(), page.limit(), json);
  }

  /** Any items beyond the limit only say that the list goes on. */
  static Response pageOf(List<Item> items, int limit, JsonOut json) {
    List<Item> shown = items.subList(0, Math.min(items.size(), limit));
    json.beginObject().name("items").beginArray();
    for (Item item : shown) {
      json.beginObject().name("user").id(item.user()).name("time").number(item.time()).endObject();
    }
    String next = items.size() > shown.size() ? ListCursor.encode(shown.getLast()) : null;
    return Response.json(200, json.endArray().name("next").string(next).endObject());
  }
}
