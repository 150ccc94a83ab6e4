package feedshift.gateway;

import static feedshift.gateway.Fixtures.LAYOUT;

import feedshift.core.Counters;
import feedshift.core.Counters.Subject;
import feedshift.core.Event;
import feedshift.core.EventType;
import feedshift.core.EventView;
import feedshift.core.FeedKey;
import feedshift.core.PostState;
import feedshift.core.StoreApi;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Answers store reads from a cut's events, the slow and obvious way. */
record FakeStore(List<Event> events) {
  long[] feed(StoreApi.FeedQuery query) {
    return events.stream()
        .filter(e -> e.type().isPost() && e.equals(firstWithIdentity(e)))
        .map(e -> PostState.shown(state(e.actor(), e.id())))
        .filter(e ->
            e != null
                && belongs(e, query)
                && (query.after() == null || key(e).compareTo(query.after()) > 0))
        .sorted(Comparator.comparing(FakeStore::key))
        .limit(query.limit())
        .flatMapToLong(e -> Arrays.stream(new long[] {e.time(), e.id(), e.actor(), e.subject()}))
        .toArray();
  }

  StoreApi.Gathered gather(StoreApi.GatherQuery query) {
    LongArrayList posts = new LongArrayList();
    LongArrayList users = new LongArrayList();
    LongArrayList restaurants = new LongArrayList();
    List<byte[]> bodies = new ArrayList<>();
    long room = query.maxBodyBytes();
    for (int i = 0; i < query.posts().length; i += 2) {
      count(Subject.POST, query.posts()[i], query.posts()[i + 1], posts);
      if (query.bodies()) {
        byte[] state = state(query.posts()[i], query.posts()[i + 1]);
        room -= state.length;
        if (room >= 0) {
          bodies.add(state);
        }
      }
    }
    Arrays.stream(query.users()).forEach(user -> count(Subject.USER, user, 0, users));
    Arrays.stream(query.restaurants())
        .forEach(key -> count(Subject.RESTAURANT, key, 0, restaurants));
    return new StoreApi.Gathered(
        posts.toLongArray(), bodies, users.toLongArray(), restaurants.toLongArray());
  }

  /** The shards that a gather touches. */
  static IntStream shards(StoreApi.GatherQuery query) {
    LongArrayList keys = new LongArrayList(query.users());
    keys.addElements(0, query.restaurants());
    IntStream.range(0, query.posts().length / 2).forEach(i -> keys.add(query.posts()[2 * i]));
    return keys.longStream().mapToInt(LAYOUT::shardOf);
  }

  static byte[] bytes(Event event) {
    ByteWriter out = new ByteWriter();
    event.write(out);
    return out.toArray();
  }

  private Event firstWithIdentity(Event event) {
    return events.stream()
        .filter(e -> e.actor() == event.actor() && e.id() == event.id())
        .findFirst()
        .orElseThrow();
  }

  private boolean belongs(Event post, StoreApi.FeedQuery query) {
    return switch (query.kind()) {
      case HOME -> post.actor() == query.subject() || follows(query.subject(), post.actor());
      case POSTS -> post.actor() == query.subject();
      case RESTAURANT -> post.subject() == query.subject();
    };
  }

  private boolean follows(long user, long author) {
    return events.stream()
        .filter(e ->
            e.actor() == user
                && e.subject() == author
                && (e.type() == EventType.FOLLOW || e.type() == EventType.UNFOLLOW))
        .max(Comparator.comparingLong(Event::time))
        .map(e -> e.type() == EventType.FOLLOW)
        .orElse(false);
  }

  private byte[] state(long author, long id) {
    byte[] state = {};
    for (Event e : events) {
      boolean changes = e.type() == EventType.EDIT || e.type() == EventType.DELETE;
      if (e.actor() == author && (e.type().isPost() ? e.id() == id : changes && e.post() == id)) {
        ByteWriter merged = new ByteWriter();
        PostState.merge(
            new ByteReader(state),
            new ByteReader(new ByteWriter().putSized(bytes(e)).toArray()),
            merged);
        state = merged.toArray();
      }
    }
    return state;
  }

  private void count(Subject subject, long key, long post, LongArrayList out) {
    long[] slots = new long[subject.slots()];
    for (Event event : events) {
      byte[] bytes = bytes(event);
      Counters.count(
          new EventView().wrap(bytes, 0, bytes.length),
          (s, k, p, slot) -> {
            if (s == subject && k == key && p == post) {
              slots[slot]++;
            }
          });
    }
    out.addElements(out.size(), slots);
  }

  private static FeedKey key(Event post) {
    return new FeedKey(post.time(), post.id(), post.actor());
  }
}
