package feedshift.gateway.hot;

import feedshift.core.api.Cut;
import feedshift.core.api.LogApi.Place;
import feedshift.core.config.Dc;
import feedshift.core.config.Sharding;
import feedshift.core.event.Counters;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.event.EventView;
import feedshift.core.event.PostState;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.views.changes.ChangeWriter;
import feedshift.views.changes.Slice;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Random events in cuts, as the log's changes and as every key's value at every cut. */
final class History {
  record ItemKey(long key, long post) {}

  private record Value(long[] counts, byte[] state) {}

  static final long FIRST_MILLIS = 1_000_000_000_000L;

  private static final int USERS = 20;
  private static final Value NOTHING = new Value(new long[Item.COUNTS], Item.NO_STATE);

  final List<ItemKey> keys = new ArrayList<>();

  private final List<List<Slice>> slices = new ArrayList<>();
  private final Map<ItemKey, TreeMap<Integer, Value>> values = new HashMap<>();
  private final SplittableRandom random;
  private long posts;
  private long events;

  History(long seed, int cuts, int eventsPerCut, int mostTextBytes) {
    random = new SplittableRandom(seed);
    slices.add(List.of());
    for (int cut = 1; cut <= cuts; cut++) {
      List<Slice> parts = new ArrayList<>();
      for (int part = 0; part < 2; part++) {
        parts.add(part(cut, eventsPerCut / 2, mostTextBytes));
      }
      slices.add(parts);
    }
  }

  static Cut cut(long number) {
    return new Cut(number, new long[] {number, 0}, new int[] {1});
  }

  /** Both halves of the changes that lead to a cut. */
  CutChanges changesTo(int cut) {
    CutChanges changes = halfTo(cut, 0);
    changes.add(slices.get(cut).get(1));
    return changes;
  }

  CutChanges halfTo(int cut, int half) {
    CutChanges changes = new CutChanges(cut(cut - 1), cut(cut), 0);
    changes.add(slices.get(cut).get(half));
    return changes;
  }

  Item itemAt(ItemKey key, long cut) {
    Value value = valueAt(key, (int) cut);
    Item item = new Item().name(key.key(), key.post());
    System.arraycopy(value.counts(), 0, item.counts, 0, Item.COUNTS);
    item.state = value.state();
    return item;
  }

  private Value valueAt(ItemKey key, int cut) {
    var version = values.getOrDefault(key, new TreeMap<>()).floorEntry(cut);
    return version == null ? NOTHING : version.getValue();
  }

  private Slice part(int cut, int count, int mostTextBytes) {
    Place start = new Place(0, 0);
    ChangeWriter writer =
        new ChangeWriter(
            Sharding.unsplit(1),
            List.of(Long2ObjectMaps.emptyMap(), Long2ObjectMaps.emptyMap()),
            start,
            start);
    for (int i = 0; i < count; i++) {
      ByteWriter sized = new ByteWriter();
      draw(mostTextBytes).writeSized(sized);
      EventView event = new EventView().wrapNext(new ByteReader(sized.toArray()));
      writer.add(event, Dc.EAST, events, true);
      Counters.count(
          event,
          (subject, key, post, slot) -> {
            if (slot < Item.COUNTS) {
              change(new ItemKey(key, Item.postOf(subject, post)), cut, slot, Item.NO_STATE);
            }
          });
      if (event.type() != EventType.LIKE && event.type() != EventType.UNLIKE) {
        change(new ItemKey(event.actor(), PostState.postId(event)), cut, -1, sized.toArray());
      }
    }
    return new Slice(writer.finish().shards()[0]);
  }

  private void change(ItemKey key, int cut, int slot, byte[] state) {
    Value before = valueAt(key, cut);
    long[] counts = before.counts().clone();
    if (slot >= 0) {
      counts[slot]++;
    }
    if (!values.containsKey(key)) {
      keys.add(key);
    }
    values
        .computeIfAbsent(key, _ -> new TreeMap<>())
        .put(cut, new Value(counts, Item.merge(before.state(), state)));
  }

  /** Events name recent posts, old ones, and some that have yet to arrive. */
  private Event draw(int mostTextBytes) {
    long id = 1_000_000 + events++;
    long post = Math.max(0, posts + 2 - random.nextLong(random.nextBoolean() ? 10 : posts + 3));
    long author = post % USERS;
    byte[] text = new byte[random.nextInt(mostTextBytes)];
    random.nextBytes(text);
    long time = FIRST_MILLIS + 1000 * posts;
    return switch (random.nextInt(12)) {
      case 0, 1, 2 ->
          new Event(
              posts % USERS, posts++, time, EventType.CHECKIN, random.nextInt(5), 0, 0, text, null);
      case 3 -> new Event(author, id, time, EventType.EDIT, author, post, 0, text, null);
      case 4 ->
          random.nextInt(4) == 0
              ? new Event(author, id, time, EventType.DELETE, author, post, 0, null, null)
              : new Event(1, id, time, EventType.UNLIKE, author, post, 0, null, null);
      default -> new Event(2, id, time, EventType.LIKE, author, post, 0, null, null);
    };
  }
}
