package feedshift.store;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.LogApi.Place;
import feedshift.core.api.ViewApi.Item;
import feedshift.core.config.Sharding;
import feedshift.core.config.View;
import feedshift.core.event.Counters.Subject;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.event.EventView;
import feedshift.core.event.FollowState;
import feedshift.core.event.PostState;
import feedshift.core.sizing.ListBudget;
import feedshift.engine.Snapshot;
import feedshift.engine.Store;
import feedshift.engine.Table;
import feedshift.liststore.ListStore;
import feedshift.liststore.Pages;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import feedshift.store.apply.ViewsRig;
import feedshift.store.apply.ViewsRig.Logged;
import feedshift.views.digest.Digest;
import feedshift.views.digest.ScanMeter;
import feedshift.views.feeds.KnownStretches;
import feedshift.views.feeds.ReadBudget;
import feedshift.views.optional.Derivation;
import feedshift.views.optional.Graph;
import feedshift.views.optional.Likes;
import feedshift.views.optional.OwnerHash;
import feedshift.views.optional.PostTotals;
import feedshift.views.optional.Switches;
import feedshift.views.sort.Scratch;
import feedshift.views.sort.Workspace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** One set of events gives the same optional views on both stores, in any order and any steps. */
class OptionalViewsTest {
  private static final Sharding SHARDING = Sharding.unsplit(1);
  private static final OwnerHash OWNERS = new OwnerHash(ViewsRig.KEY);
  private static final int USERS = 12;
  private static final int AUTHORS = 3;
  private static final int POSTS = 6;
  private static final long EPOCH = 1_700_000_000_000L;

  @Property(tries = 30)
  void orderRepeatsAndStepsMakeNoDifference(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Event> events =
        Stream.generate(() -> random.nextInt(15) == 0 ? takedown(random) : event(random))
            .limit(random.nextInt(1, 900))
            .toList();
    SimWorld world = new SimWorld(seed);
    Host host = world.host(0);
    Scratch scratch = new Scratch(host.disk().folder("scratch"));
    for (View view : View.values()) {
      Derivation derivation = Derivation.of(view);
      List<Table> tables = derivation.tables();
      List<long[]> digests = new ArrayList<>();
      for (Store store :
          List.of(
              new ListStore(new Pages(host, new ListBudget(256 << 20), 1), tables),
              ViewsRig.rowStore(host, "plain-" + view, tables, random.nextInt(4096)),
              ViewsRig.servingRowStore(
                  host,
                  "serving-" + view,
                  tables,
                  derivation.hotTables(),
                  1 << random.nextInt(10, 20)))) {
        ViewsRig rig = new ViewsRig(host, SHARDING, arrivals(events, random), _ -> store, random);
        int longestStep = new int[] {4, 30, 1000}[random.nextInt(3)];
        while (!rig.reached(0).equals(rig.end)) {
          Place stop = ViewsRig.after(rig.reached(0), rig.end, longestStep, random);
          rig.advance(
              view, 0, stop, new Workspace(1L << random.nextInt(4, 24), scratch, Pacer.NONE));
          world.runFor(Duration.ofMillis(5));
        }
        try (Snapshot snapshot = rig.newest(0)) {
          if (view == View.LIKES) {
            checkLikes(snapshot, events, random.nextInt(1, 6));
          } else {
            checkGraph(snapshot, events, random.nextInt(1, 6));
          }
          digests.add(
              Digest.of(tables, snapshot, Workspace.IN_MEMORY, new ScanMeter()).result().buckets());
        }
      }
      assertThat(digests).allSatisfy(digest -> assertThat(digest).isEqualTo(digests.getFirst()));
    }
    assertThat(host.disk().folder("scratch").list()).isEmpty();
  }

  /** An import may give all of them one time, and ids that lie close together. */
  @Test
  void aLongListMakesNeitherAnEventNorAReadHeavy() {
    int likers = 200_000;
    List<Logged> stream = new ArrayList<>();
    for (int user = 0; user < likers; user++) {
      stream.add(new Logged(new Event(user, 1, EPOCH, EventType.LIKE, 7, 9, 0, null, null), true));
    }
    stream.add(new Logged(new Event(999, 2, EPOCH, EventType.UNLIKE, 7, 9, 0, null, null), true));
    Host host = new SimWorld(1).host(0);
    List<Table> tables = Derivation.of(View.LIKES).tables();
    for (Store store :
        List.of(
            new ListStore(new Pages(host, new ListBudget(256 << 20), 1), tables),
            ViewsRig.rowStore(host, "rows", tables, 1 << 20))) {
      var rig =
          new ViewsRig(
              host,
              SHARDING,
              List.of(stream, List.of()),
              _ -> store,
              new SplittableRandom(store instanceof ListStore ? 1 : 2));
      rig.advance(View.LIKES, 0, new Place(likers, 0), Workspace.IN_MEMORY);
      long before = store.bytes();
      rig.advance(View.LIKES, 0, rig.end, Workspace.IN_MEMORY);

      assertThat(store.bytes() - before).isLessThan(4096);
      try (Snapshot snapshot = rig.newest(0)) {
        assertThat(count(snapshot, Likes.LIKERS, 7, 9)).isEqualTo(likers - 1);
        assertThat(page(snapshot, Likes.LIKERS, 7, 9, new Item(EPOCH, 1001), 2))
            .containsExactly(new Item(EPOCH, 1000), new Item(EPOCH, 998));
      }
    }
  }

  /** The ids are chosen so that the posts of all authors with one number share a row. */
  private static long postId(long author, long number) {
    return (number - OWNERS.rowOf(author, 0)) & Long.MAX_VALUE;
  }

  private static Event takedown(SplittableRandom random) {
    long author = random.nextInt(AUTHORS);
    EventType type = random.nextBoolean() ? EventType.HIDE : EventType.UNHIDE;
    long post = postId(author, random.nextInt(POSTS));
    return new Event(
        author, random.nextInt(3), EPOCH + random.nextInt(4), type, author, post, 0, null, null);
  }

  /** Few ids and times, so that there are many ties and rivals. */
  private static Event event(SplittableRandom random) {
    long time = EPOCH + random.nextInt(4);
    long id = random.nextInt(3);
    long user = random.nextInt(USERS);
    long author = random.nextInt(AUTHORS);
    long post = postId(author, random.nextInt(POSTS));
    int dice = random.nextInt(100);
    if (dice < 60) {
      return new Event(
          user,
          id,
          time,
          dice < 40 ? EventType.LIKE : EventType.UNLIKE,
          author,
          post,
          0,
          null,
          null);
    } else if (dice < 92) {
      long other = (user + random.nextInt(1, USERS)) % USERS;
      return new Event(
          user,
          id,
          time,
          dice < 82 ? EventType.FOLLOW : EventType.UNFOLLOW,
          other,
          0,
          0,
          null,
          null);
    } else if (dice == 92) {
      return new Event(author, id, time, EventType.DELETE, author, post, 0, null, null);
    }
    EventType type = EventType.values()[random.nextInt(3)];
    byte[] text = {(byte) ('a' + random.nextInt(3))};
    int rating = type == EventType.REVIEW ? random.nextInt(1, 6) : 0;
    return new Event(
        author,
        post,
        time,
        type,
        random.nextInt(AUTHORS),
        0,
        rating,
        text,
        type == EventType.PHOTO ? text : null);
  }

  private static List<List<Logged>> arrivals(List<Event> events, SplittableRandom random) {
    List<List<Logged>> streams = List.of(new ArrayList<>(), new ArrayList<>());
    for (Event event : events) {
      int home = random.nextInt(2);
      streams.get(home).add(new Logged(event, true));
      if (random.nextInt(5) == 0) {
        streams.get(1 - home).add(new Logged(event, false));
      }
    }
    streams.forEach(stream -> Collections.shuffle(stream, random));
    return streams;
  }

  private static void checkLikes(Snapshot snapshot, List<Event> events, int limit) {
    for (long author : LongStream.range(0, AUTHORS).toArray()) {
      for (int number = 0; number < POSTS; number++) {
        long post = postId(author, number);
        Stream<Event> named =
            events.stream().filter(it -> it.subject() == author && it.post() == post);
        check(
            snapshot,
            Likes.LIKERS,
            author,
            post,
            limit,
            on(named, EventType.LIKE, EventType.UNLIKE, Event::actor));
      }
    }
  }

  private static void checkGraph(Snapshot snapshot, List<Event> events, int limit) {
    List<Event> shown = shownPosts(events);
    for (long id : LongStream.range(0, USERS).toArray()) {
      Stream<Event> to = events.stream().filter(it -> it.subject() == id);
      check(
          snapshot,
          Graph.FOLLOWERS,
          0,
          id,
          limit,
          on(to, EventType.FOLLOW, EventType.UNFOLLOW, Event::actor));
      Stream<Event> by = events.stream().filter(it -> it.actor() == id);
      check(
          snapshot,
          Graph.FOLLOWING,
          0,
          id,
          limit,
          on(by, EventType.FOLLOW, EventType.UNFOLLOW, Event::subject));
      for (Subject kind : List.of(Subject.USER, Subject.RESTAURANT)) {
        long[] totals = new long[PostTotals.SUMS];
        for (Event post : shown) {
          if ((kind == Subject.USER ? post.actor() : post.subject()) == id) {
            totals[post.type().ordinal()]++;
            totals[PostTotals.STARS] += post.rating();
          }
        }
        assertThat(sums(snapshot.get(Graph.TOTALS.sums(), id, kind.ordinal()), PostTotals.SUMS))
            .isEqualTo(totals);
      }
    }
  }

  /** The posts as the main tables show them. */
  private static List<Event> shownPosts(List<Event> events) {
    Map<List<Long>, byte[]> states = new HashMap<>();
    for (Event event : events) {
      if (event.type().isPost() || event.type().changesPost()) {
        ByteWriter sized = new ByteWriter();
        event.writeSized(sized);
        EventView parsed = new EventView().wrapNext(new ByteReader(sized.toArray()));
        PostState.of(parsed, sized.clear());
        states.merge(
            List.of(event.actor(), PostState.postId(parsed)),
            sized.toArray(),
            (older, newer) -> {
              PostState.merge(new ByteReader(older), new ByteReader(newer), sized.clear());
              return sized.toArray();
            });
      }
    }
    return states.values().stream().map(PostState::shown).filter(Objects::nonNull).toList();
  }

  private static List<Item> on(
      Stream<Event> events, EventType on, EventType off, Function<Event, Long> user) {
    Map<Long, Event> deciding = new HashMap<>();
    events
        .filter(it -> it.type() == on || it.type() == off)
        .sorted(
            Comparator.comparingLong(Event::time)
                .thenComparingLong(Event::id)
                .thenComparing(it -> it.type() == off))
        .forEach(it -> deciding.put(user.apply(it), it));
    return deciding.values().stream()
        .filter(it -> it.type() == on)
        .map(it -> new Item(it.time(), user.apply(it)))
        .sorted()
        .toList();
  }

  private static void check(
      Snapshot snapshot,
      Switches switches,
      long owner,
      long subject,
      int limit,
      List<Item> expected) {
    List<Item> read = new ArrayList<>();
    for (boolean hasMore = true; hasMore; ) {
      List<Item> page =
          page(snapshot, switches, owner, subject, read.isEmpty() ? null : read.getLast(), limit);
      read.addAll(page);
      hasMore = page.size() == limit;
    }
    assertThat(read).isEqualTo(expected);
    assertThat(count(snapshot, switches, owner, subject)).isEqualTo(expected.size());
    for (long user : LongStream.range(0, USERS).toArray()) {
      ByteReader cell = snapshot.get(switches.states(), OWNERS.rowOf(owner, subject), user);
      assertThat(FollowState.follows(Switches.stateIn(cell, owner).stamp()))
          .isEqualTo(expected.stream().anyMatch(item -> item.user() == user));
    }
  }

  private static List<Item> page(
      Snapshot snapshot,
      Switches switches,
      long owner,
      long subject,
      @Nullable Item after,
      int limit) {
    var stretch = switches.stretchOf(0, owner, subject, after, limit, List.of());
    return Switches.read(
        snapshot, switches.lists(), OWNERS, stretch, ReadBudget.usual(), new KnownStretches(0));
  }

  private static long count(Snapshot snapshot, Switches switches, long owner, long subject) {
    return sums(snapshot.get(switches.counts(), OWNERS.rowOf(owner, subject), owner), 1)[0];
  }

  private static long[] sums(@Nullable ByteReader cell, int count) {
    return LongStream.range(0, count)
        .map(_ -> cell == null ? 0 : cell.getSignedVarLong())
        .toArray();
  }
}
