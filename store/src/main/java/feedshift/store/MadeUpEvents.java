package feedshift.store;

import feedshift.core.Dc;
import feedshift.core.Event;
import feedshift.core.EventType;
import feedshift.core.EventView;
import feedshift.core.Layout;
import feedshift.core.LogApi;
import feedshift.core.StoreApi.SampledPost;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.Pacer;
import feedshift.views.ChangeSet;
import feedshift.views.ChangeWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a log that exists nowhere. It has every kind of event, with skew, repeats and
 * disorder, since the compiler leaves out whatever branch it has not seen taken. One thread at a
 * time may use it.
 */
final class MadeUpEvents {
  private static final int USERS = 30_000;
  private static final int RESTAURANTS = 2000;
  private static final int LONGEST_TEXT = 300;
  private static final int PACE_MASK = (1 << 11) - 1;
  private static final long FIRST_MILLIS = 1_700_000_000_000L;

  /** Posts of a history are far apart, and live ones often tie. */
  private static final int MOST_REPLAYED_GAP_MILLIS = 4000;

  private static final int MOST_LIVE_GAP_MILLIS = 2;
  private static final int MOST_LATE_MILLIS = 60_000;

  /** Shares in the order of {@link EventType}. */
  private static final EventType[] MIX = mix(3, 3, 4, 50, 4, 2, 2, 28, 4);

  private final Layout layout;
  private final long[] users;
  private final long[] restaurants;
  private final List<SampledPost> posts = new ArrayList<>();
  private long rolls;
  private long millis = FIRST_MILLIS;

  /** Most of its users and restaurants are in the given shards. */
  MadeUpEvents(Layout layout, BitSet shards, long seed) {
    this.layout = layout;
    rolls = seed << Integer.SIZE;
    users = subjects(USERS, shards);
    restaurants = subjects(RESTAURANTS, shards);
    posts.add(new SampledPost(users[0], id(), restaurants[0]));
  }

  SampledPost anyPost() {
    return posts.get(below(posts.size()));
  }

  /** The changes of the next {@code most} events of the range, or fewer at its end. */
  LogApi.Changes next(LogApi.ChangesQuery query, int most, Pacer pacer) {
    LogApi.Place reached =
        new LogApi.Place(
            Math.min(query.to().east(), query.from().east() + most / 2),
            Math.min(query.to().west(), query.from().west() + most / 2));
    ChangeWriter writer = new ChangeWriter(layout.shards());
    ByteWriter bytes = new ByteWriter();
    EventView view = new EventView();
    for (Dc home : Dc.values()) {
      for (long offset = query.from().position(home); offset < reached.position(home); offset++) {
        boolean isRepeat = bytes.size() > 0 && below(100) == 0;
        if (!isRepeat) {
          millis += below(query.replay() ? MOST_REPLAYED_GAP_MILLIS : MOST_LIVE_GAP_MILLIS);
          event().write(bytes.clear());
        }
        view.wrap(bytes.array(), 0, bytes.size());
        writer.add(view, layout.stream(home, query.partition()), offset, !isRepeat);
        if ((offset & PACE_MASK) == 0) {
          pacer.step();
        }
      }
    }
    ChangeSet changes = writer.finish();
    List<byte[]> slices =
        Arrays.stream(query.shards()).mapToObj(shard -> changes.shards()[shard]).toList();
    return new LogApi.Changes(reached, changes.headers(), slices, List.of());
  }

  private Event event() {
    EventType type = MIX[below(MIX.length)];
    long actor = users[below(USERS / (1 + below(4)))];
    long id = id();
    long time = millis - (below(50) == 0 ? below(MOST_LATE_MILLIS) : 0);
    SampledPost named = posts.get(posts.size() - 1 - skewedBelow(posts.size()));
    return switch (type) {
      case REVIEW, PHOTO, CHECKIN -> {
        long restaurant = restaurants[skewedBelow(RESTAURANTS)];
        posts.add(new SampledPost(actor, id, restaurant));
        int rating = type == EventType.REVIEW ? 1 + below(5) : 0;
        byte[] url = type == EventType.PHOTO ? text() : null;
        yield new Event(actor, id, time, type, restaurant, 0, rating, text(), url);
      }
      case LIKE, UNLIKE ->
          new Event(actor, id, time, type, named.author(), named.id(), 0, null, null);
      case EDIT, DELETE ->
          new Event(named.author(), id, time, type, named.author(), named.id(), 0, text(), null);
      case FOLLOW, UNFOLLOW -> {
        // Each user has few candidates, so that most unfollows meet a follow.
        int place = skew(Bytes.mix(actor, below(8)) >>> Integer.SIZE, USERS - 1);
        // No gateway lets a user follow themself.
        long followee = users[place] == actor ? users[place + 1] : users[place];
        yield new Event(actor, id, time, type, followee, 0, 0, null, null);
      }
    };
  }

  private byte @Nullable [] text() {
    return below(4) == 0 ? null : new byte[below(LONGEST_TEXT)];
  }

  private long[] subjects(int count, BitSet shards) {
    long[] subjects = new long[count];
    for (int i = 0; i < count; i++) {
      boolean mayBeElsewhere = below(8) == 0;
      do {
        subjects[i] = id();
      } while (!mayBeElsewhere && !shards.get(layout.shardOf(subjects[i])));
    }
    return subjects;
  }

  private long id() {
    return Bytes.mix(++rolls) >>> 1;
  }

  private int below(int bound) {
    return (int) (id() % bound);
  }

  private int skewedBelow(int bound) {
    return skew(id() >>> (Integer.SIZE - 1), bound);
  }

  /** Maps an even 32-bit roll to a number below the bound, mostly a small one. */
  private static int skew(long roll, int bound) {
    double even = roll / 0x1p32;
    return (int) (even * even * bound);
  }

  private static EventType[] mix(int... shares) {
    return Arrays.stream(EventType.values())
        .flatMap(type -> Collections.nCopies(shares[type.ordinal()], type).stream())
        .toArray(EventType[]::new);
  }
}
