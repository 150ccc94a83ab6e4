package feedshift.store;

import feedshift.core.Cut;
import feedshift.core.FeedKind;
import feedshift.core.Sharding;
import feedshift.core.StoreApi;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import feedshift.runtime.Refused;
import feedshift.views.counters.CounterTables;
import feedshift.views.feeds.FeedTables;
import feedshift.views.posts.PostBodies;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;

/**
 * Has a row node read its own copies before its first cutover, and throws the answers away. Else
 * all replicas meet their first pages at once with code that is not compiled.
 */
final class Rehearsal {
  /** A copy with fewer keys has fewer reads, so a small one costs next to nothing. */
  private static final int MOST_KEYS = 60_000;

  private static final int KEYS_PER_READ = 8;

  private final Host host;
  private final Sharding sharding;
  private final ReadService reads;
  private final Throttle throttle;
  private final Set<Sharding.Kind> begun = EnumSet.noneOf(Sharding.Kind.class);

  Rehearsal(StoreNode node, ReadService reads, Throttle throttle) {
    host = node.host();
    sharding = node.layout().sharding();
    this.reads = reads;
    this.throttle = throttle;
  }

  /** Begins with the first copy of each kind that can be read. */
  void consider(List<Copy> copies) {
    for (Copy copy : copies) {
      if (copy.appliedCut() > 0
          && copy.store.isCached()
          && begun.add(sharding.kindOf(copy.shard))) {
        host.background().execute(() -> run(copy));
      }
    }
  }

  private void run(Copy copy) {
    Pacer pacer = throttle.pacer(copy::isClosed);
    try {
      if (sharding.holdsContent(copy.shard)) {
        gather(copy, pacer);
      }
      if (sharding.holdsFeeds(copy.shard)) {
        readFeeds(copy, pacer);
      }
    } catch (CancellationException | Refused | DamagedData _) {
      // The copy has gone, or the store has been told of its damage.
    }
  }

  private void gather(Copy copy, Pacer pacer) {
    LongArrayList posts = firstKeys(copy, PostBodies.TABLE, pacer);
    LongArrayList tags = firstKeys(copy, CounterTables.TAGS, pacer);
    int count = tags.isEmpty() ? 0 : posts.size() / (2 * KEYS_PER_READ);
    for (int read = 0; read < count; read++, pacer.step()) {
      int first = read;
      int[] picks = IntStream.range(0, KEYS_PER_READ).map(i -> 2 * (first + i * count)).toArray();
      long[] keys = new long[2 * picks.length];
      long[] users = new long[picks.length];
      int[] tagged = new int[picks.length];
      for (int i = 0; i < picks.length; i++) {
        posts.getElements(picks[i], keys, 2 * i, 2);
        users[i] = posts.getLong(picks[i]);
        tagged[i] = (int) tags.getLong(picks[i] % tags.size());
      }
      Cut cut = newest(copy).cut();
      reads.rehearse(
          new StoreApi.GatherQuery(
              cut.number(),
              cut.epochs(),
              keys,
              read % KEYS_PER_READ != 0,
              users,
              new long[0],
              tagged,
              StoreApi.GatherQuery.MAX_BODY_BYTES));
    }
  }

  private void readFeeds(Copy copy, Pacer pacer) {
    LongArrayList cells = firstKeys(copy, FeedTables.HOME, pacer);
    for (int at = 0; at < cells.size(); at += 2 * KEYS_PER_READ, pacer.step()) {
      Cut cut = newest(copy).cut();
      reads.rehearse(
          new StoreApi.FeedQuery(
              cut.number(),
              cut.epochs()[copy.shard],
              FeedKind.HOME,
              cells.getLong(at),
              new StoreApi.Stretch(null, 51),
              List.of()));
    }
  }

  /** The row and column of each of a table's first cells. */
  private static LongArrayList firstKeys(Copy copy, Table table, Pacer pacer) {
    LongArrayList keys = new LongArrayList();
    try (Snapshot snapshot = copy.store.read(newest(copy).storeVersion())) {
      if (snapshot != null) {
        snapshot.scan(
            table,
            (row, column, _, _, _) -> {
              if (keys.size() == 2 * MOST_KEYS) {
                throw new CancellationException();
              }
              keys.add(row);
              keys.add(column);
            },
            pacer);
      }
    } catch (CancellationException _) {
      // It has enough, or the next step finds that the copy has gone.
    }
    return keys;
  }

  private static Version newest(Copy copy) {
    List<Version> window = copy.window();
    if (window.isEmpty()) {
      throw new CancellationException();
    }
    return window.getLast();
  }
}
