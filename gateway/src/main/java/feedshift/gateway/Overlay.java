package feedshift.gateway;

import feedshift.core.Counters;
import feedshift.core.Dc;
import feedshift.core.EventType;
import feedshift.core.EventView;
import feedshift.core.FeedKey;
import feedshift.core.FeedKind;
import feedshift.core.LogApi;
import feedshift.core.LogApi.OwnWrite;
import feedshift.core.LogApi.OwnWrites;
import feedshift.core.PostState;
import feedshift.core.StoreApi;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.TreeMap;

/** A viewer's saved writes that a cut does not hold yet, and their effect on a read. */
final class Overlay {
  static final Overlay NONE = new Overlay(List.of(), 0, false);

  private final List<EventView> events;
  private final long homePosition;
  private final boolean incomplete;

  private Overlay(List<EventView> events, long homePosition, boolean incomplete) {
    this.events = events;
    this.homePosition = homePosition;
    this.incomplete = incomplete;
  }

  /** The union of the replicas' answers, less what is inside the cut's place in the partition. */
  static Overlay outside(LogApi.Place cut, Dc home, List<OwnWrites> answers) {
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
    return new Overlay(
        List.copyOf(byOffset.values()),
        byOffset.isEmpty() ? 0 : byOffset.lastKey() + 1,
        incomplete);
  }

  /** A position of the home stream that holds all of the writes, or 0 if there are none. */
  long homePosition() {
    return homePosition;
  }

  /**
   * Whether the read must wait for a later cut instead. Follows change which entries a home feed
   * has, and deletes which any feed has; counters only ever need adding to.
   */
  boolean mustWait(Query query) {
    for (EventView event : events) {
      boolean changesEntries =
          switch (event.type()) {
            case FOLLOW, UNFOLLOW ->
                query instanceof Query.Page page && page.kind() == FeedKind.HOME;
            case DELETE -> !(query instanceof Query.Counts);
            default -> false;
          };
      if (changesEntries) {
        return true;
      }
    }
    return incomplete;
  }

  /** A {@link StoreApi.FeedRow}'s entries, with the viewer's new posts in their places. */
  long[] addPostsTo(long[] entries, Query.Page page) {
    int width = StoreApi.FeedRow.WIDTH;
    for (EventView event : events) {
      if (!event.type().isPost()
          || page.subject()
              != (page.kind() == FeedKind.RESTAURANT ? event.subject() : event.actor())) {
        continue;
      }
      FeedKey key = new FeedKey(event.time(), event.id(), event.actor());
      if (page.after() != null && key.compareTo(page.after()) <= 0) {
        continue;
      }
      int at = 0;
      while (at < entries.length
          && key.compareTo(new FeedKey(entries[at], entries[at + 1], entries[at + 2])) > 0) {
        at += width;
      }
      LongArrayList longer = new LongArrayList(entries);
      longer.addElements(at, new long[] {event.time(), event.id(), event.actor(), event.subject()});
      entries = longer.toLongArray();
    }
    return entries;
  }

  /** Adds every new post to the keys, shown or not, so that {@link #layOver} can check it. */
  void addKeysTo(Values values) {
    for (EventView event : events) {
      if (event.type().isPost() && values.indexOfPost(event.actor(), event.id()) < 0) {
        values.addPost(event.actor(), event.id());
      }
    }
  }

  /**
   * Applies the writes to gathered values. It returns false, and the values are useless, if the cut
   * has another post with a new post's identity or a delete of it: only a later cut has that page.
   */
  boolean layOver(Values values) {
    for (EventView event : events) {
      Counters.count(event, values::raise);
      boolean changesText =
          values.withStates && (event.type().isPost() || event.type() == EventType.EDIT);
      int index = changesText ? values.indexOfPost(event.actor(), PostState.postId(event)) : -1;
      if (index < 0) {
        continue;
      }
      byte[] state = values.state(index);
      if (event.type().isPost() && (PostState.hasArrived(state) || PostState.isDeleted(state))) {
        return false;
      }
      ByteWriter own = new ByteWriter();
      PostState.of(event, own);
      ByteWriter merged = new ByteWriter();
      PostState.merge(new ByteReader(state), new ByteReader(own.array(), 0, own.size()), merged);
      values.setState(index, merged.toArray());
    }
    return true;
  }

  boolean isEmpty() {
    return events.isEmpty();
  }
}
