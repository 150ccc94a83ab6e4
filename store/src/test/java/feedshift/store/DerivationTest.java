package feedshift.store;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.Counters;
import feedshift.core.Event;
import feedshift.core.EventType;
import feedshift.core.EventView;
import feedshift.core.FeedKey;
import feedshift.core.FeedKind;
import feedshift.core.Layout;
import feedshift.core.PostState;
import feedshift.engine.RowStore;
import feedshift.engine.Snapshot;
import feedshift.engine.Store;
import feedshift.liststore.ListStore;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import feedshift.views.ChangeSet;
import feedshift.views.ChangeWriter;
import feedshift.views.Digest;
import feedshift.views.PostChanges;
import feedshift.views.PostDirectory;
import feedshift.views.ShardAdvance;
import feedshift.views.ShardReader;
import feedshift.views.Tables;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Any order of arrival, any repeats and any ranges give the API's answers on both stores. */
class DerivationTest {
  private static final int SHARDS = 2;
  private static final int USERS = 6;
  private static final int RESTAURANTS = 3;
  private static final long EPOCH = 1_700_000_000_000L;

  private record Logged(Event event, boolean counts) {}

  @Property(tries = 60)
  void rangesAndOrderMakeNoDifference(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Event> events = events(random, random.nextInt(1, 900));
    NaiveViews model = new NaiveViews(events);
    SimWorld world = new SimWorld(seed);
    Host host = world.host(0);
    Node list = new Node(PostDirectory.inMemory(2), (tables, _) -> new ListStore(host, tables));
    Node row =
        new Node(
            PostDirectory.open(2, host.disk().open("directory"), 0),
            (tables, shard) ->
                RowStore.open(
                    host,
                    host.disk().folder("s" + shard),
                    tables.all(),
                    new RowStore.Options(
                        random.nextInt(4096),
                        Duration.ofMillis(20),
                        () -> Pacer.NONE,
                        damage -> {
                          throw damage;
                        })));
    for (Node node : List.of(list, row)) {
      List<List<Logged>> streams = arrivals(events, random);
      // Shard by shard, so that the second replays against a directory that is already ahead.
      for (int shard = 0; shard < SHARDS; shard++) {
        int longestRange = random.nextBoolean() ? 10 : 1000;
        for (long[] from = new long[2];
            from[0] < streams.get(0).size() || from[1] < streams.get(1).size(); ) {
          long[] start = from;
          from =
              IntStream.range(0, 2)
                  .mapToLong(
                      s -> Math.min(streams.get(s).size(), start[s] + random.nextInt(longestRange)))
                  .toArray();
          node.advance(shard, streams, start, from);
          world.runFor(Duration.ofMillis(5));
        }
      }
      node.assertEqualTo(model, random);
    }
    for (int shard = 0; shard < SHARDS; shard++) {
      assertThat(row.digest(shard).buckets()).isEqualTo(list.digest(shard).buckets());
    }
  }

  @Test
  void digestTellsAMissingEventApart() {
    List<Event> events = events(new SplittableRandom(1), 50);
    Host host = new SimWorld(1).host(0);
    List<List<Logged>> streams =
        List.of(events.stream().map(event -> new Logged(event, true)).toList(), List.of());
    Set<List<Long>> digests = new HashSet<>();
    for (int count = 0; count <= events.size(); count++) {
      Node node = new Node(PostDirectory.inMemory(2), (tables, _) -> new ListStore(host, tables));
      List<Long> sums = new ArrayList<>();
      for (int shard = 0; shard < SHARDS; shard++) {
        node.advance(shard, streams, new long[2], new long[] {count, 0});
        Arrays.stream(node.digest(shard).buckets()).forEach(sums::add);
      }
      digests.add(sums);
    }
    assertThat(digests).hasSize(events.size() + 1);
  }

  private static List<Event> events(SplittableRandom random, int count) {
    List<Event> events = new ArrayList<>();
    long timeSpread = random.nextBoolean() ? 3 : 100_000;
    for (int id = 0; id < count; id++) {
      EventType type = EventType.values()[random.nextInt(random.nextBoolean() ? 3 : 9)];
      long actor = random.nextInt(USERS);
      long subject =
          type.isPost()
              ? random.nextInt(RESTAURANTS)
              : type == EventType.EDIT || type == EventType.DELETE
                  ? actor
                  : (actor + 1 + random.nextInt(USERS - 1)) % USERS;
      byte[] text =
          type.isPost() || type == EventType.EDIT
              ? ("text " + id).getBytes(StandardCharsets.UTF_8)
              : null;
      // Some posts take an identity that is in use, as when both data centers accept one.
      long identity = type.isPost() && random.nextInt(4) == 0 ? random.nextInt(1 + count / 8) : id;
      events.add(
          new Event(
              actor,
              identity,
              EPOCH + random.nextLong(timeSpread),
              type,
              subject,
              type.namesPost() ? random.nextInt(1 + count / 4) : 0,
              0,
              text,
              null));
    }
    return events;
  }

  private static List<List<Logged>> arrivals(List<Event> events, SplittableRandom random) {
    List<List<Logged>> streams = List.of(new ArrayList<>(), new ArrayList<>());
    for (Event event : events) {
      int stream = random.nextInt(2);
      streams.get(stream).add(new Logged(event, true));
      if (random.nextInt(8) == 0) {
        streams.get(1 - stream).add(new Logged(event, false));
      }
    }
    streams.forEach(stream -> Collections.shuffle(stream, random));
    return streams;
  }

  private interface Opener {
    Store open(Tables tables, int shard);
  }

  private static final class Node {
    private final ShardReader reader;
    private final Store[] stores = new Store[SHARDS];

    Node(PostDirectory directory, Opener opener) {
      reader = new ShardReader(directory);
      Arrays.setAll(stores, shard -> opener.open(reader.tables(), shard));
    }

    void advance(int shard, List<List<Logged>> streams, long[] from, long[] to) {
      ChangeWriter writer = new ChangeWriter(SHARDS);
      for (int stream = 0; stream < 2; stream++) {
        for (int offset = (int) from[stream]; offset < to[stream]; offset++) {
          Logged logged = streams.get(stream).get(offset);
          ByteWriter bytes = new ByteWriter();
          logged.event().write(bytes);
          writer.add(
              new EventView().wrap(bytes.array(), 0, bytes.size()),
              stream,
              offset,
              logged.counts());
        }
      }
      ChangeSet changes = writer.finish();
      IntArrayList ordinals = new IntArrayList();
      reader.directory().learn(changes.headers(), ordinals);
      PostChanges posts =
          new PostChanges(
              reader.directory(),
              from,
              to,
              List.of(ordinals),
              new int[] {shard},
              SHARDS,
              Pacer.NONE);
      Store store = stores[shard];
      store.appendTogether(
          new ShardAdvance(
                  reader.tables(), posts, shard, List.of(changes.shards()[shard]), Pacer.NONE)
              .build(store, store instanceof RowStore && Arrays.stream(from).sum() == 0)
              .runs(),
          Mark.encode(to, 0, 0));
      store.forgetBefore(store.version() - 2);
    }

    Snapshot newest(int shard) {
      return stores[shard].pin(stores[shard].version());
    }

    Digest digest(int shard) {
      try (Snapshot snapshot = newest(shard)) {
        return Digest.of(reader, snapshot, Pacer.NONE);
      }
    }

    void assertEqualTo(NaiveViews model, SplittableRandom random) {
      for (long subject = 0; subject < USERS; subject++) {
        try (Snapshot snapshot = newest(Layout.bucket(subject, SHARDS))) {
          for (FeedKind kind : FeedKind.values()) {
            assertThat(pageThrough(snapshot, kind, subject, random.nextInt(1, 200)))
                .as("%s of %d", kind, subject)
                .isEqualTo(model.feed(kind, subject));
          }
          long[] counters = new long[Counters.Subject.USER.slots()];
          reader.counters(snapshot, Counters.Subject.USER, subject, 0, counters, 0);
          assertThat(counters).isEqualTo(model.userCounters(subject));
          for (List<Long> entry : model.feed(FeedKind.POSTS, subject)) {
            Event post = PostState.shown(reader.post(snapshot, subject, entry.get(1)));
            assertThat(List.of(post.time(), post.id(), post.actor(), post.subject()))
                .isEqualTo(entry);
          }
        }
      }
    }

    private List<List<Long>> pageThrough(
        Snapshot snapshot, FeedKind kind, long subject, int limit) {
      List<List<Long>> entries = new ArrayList<>();
      FeedKey after = null;
      while (true) {
        long[] page = reader.feed(snapshot, kind, subject, after, limit);
        for (int at = 0; at < page.length; at += 4) {
          entries.add(List.of(page[at], page[at + 1], page[at + 2], page[at + 3]));
          after = new FeedKey(page[at], page[at + 1], page[at + 2]);
        }
        if (page.length < 4 * limit) {
          return entries;
        }
      }
    }
  }
}
