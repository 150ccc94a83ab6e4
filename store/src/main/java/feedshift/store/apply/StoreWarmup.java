package feedshift.store.apply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.Place;
import feedshift.core.api.StoreApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Role;
import feedshift.core.config.Sharding;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.event.EventView;
import feedshift.core.feed.FeedEntries;
import feedshift.core.feed.FeedKey;
import feedshift.core.feed.FeedKind;
import feedshift.core.sizing.ListBudget;
import feedshift.engine.Snapshot;
import feedshift.engine.Store;
import feedshift.liststore.ListStore;
import feedshift.liststore.Pages;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Host;
import feedshift.runtime.Method;
import feedshift.runtime.Pacer;
import feedshift.views.Gathering;
import feedshift.views.ShardAdvance;
import feedshift.views.Tables;
import feedshift.views.changes.ChangeSet;
import feedshift.views.changes.ChangeWriter;
import feedshift.views.changes.EarlierPosts;
import feedshift.views.digest.Digest;
import feedshift.views.directory.DirectoryTables;
import feedshift.views.directory.DirectoryUpdate;
import feedshift.views.directory.PostDirectory;
import feedshift.views.directory.Spread;
import feedshift.views.feeds.FanOutLimits;
import feedshift.views.feeds.FeedReader;
import feedshift.views.feeds.PostTable;
import feedshift.views.feeds.PostTableBuilder;
import feedshift.views.feeds.ReadBudget;
import feedshift.views.feeds.StepPosts;
import feedshift.views.sort.Workspace;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes made-up events through the derivation and reads them back, so that a node with no log to
 * replay loads and compiles that code on no client's time. Its stores are its own, and it uses
 * neither the disk nor the network.
 */
public final class StoreWarmup {
  /** The roles that have a part to rehearse. */
  public static final Set<Role> ROLES = Set.of(Role.LOG, Role.LIST, Role.ROW);

  /** A method is compiled once it has run a few hundred times. */
  private static final int STEPS = 300;

  /** The stores are emptied so often, which keeps them small. */
  private static final int STEPS_PER_STORE = 30;

  /** List pages are never unmapped, so the few that this touches stay with the process. */
  private static final ListBudget BUDGET = new ListBudget(4 << 20);

  private static final Sharding SHARDING = Sharding.unsplit(1);
  private static final FanOutLimits LIMITS = FanOutLimits.of(BUDGET.nodeBytes(), 1);
  private static final List<EventType> TYPES =
      Arrays.stream(EventType.values()).filter(EventType::isCounted).toList();
  private static final int USERS = 6;
  private static final int PAGE_ENTRIES = 10;
  private static final long FIRST_MILLIS = 1_767_225_600_000L;
  private static final byte[] TEXT = "a rehearsal".getBytes(UTF_8);

  private final SplittableRandom random = new SplittableRandom(1);

  private StoreWarmup() {}

  /** Rehearses a role's part, on the caller's thread. Returns how many feed entries it has read. */
  public static long run(Host host, Role role) {
    StoreWarmup rehearsal = new StoreWarmup();
    return switch (role) {
      case LIST -> {
        Pages pages = new Pages(host, BUDGET, 1);
        yield rehearsal.run(() -> new ListStore(pages));
      }
      case ROW -> rehearsal.run(() -> new HeapStore(Tables.all()));
      case LOG -> rehearsal.run(() -> null);
      default -> 0;
    };
  }

  /** Without a shard, it stops at what a log node sends. */
  private long run(Supplier<@Nullable Store> shards) {
    long entries = 0;
    for (int done = 0; done < STEPS; done += STEPS_PER_STORE) {
      try (Store directory = new HeapStore(DirectoryTables.ALL);
          Store shard = shards.get()) {
        for (int step = 0; step < STEPS_PER_STORE; step++) {
          entries += takeStep(step, directory, shard);
        }
        if (shard != null) {
          try (Snapshot snapshot = newest(shard)) {
            Digest.of(snapshot, Pacer.NONE).close();
          }
        }
      }
    }
    return entries;
  }

  private int takeStep(int step, Store directory, @Nullable Store shard) {
    Place from = new Place((long) step * TYPES.size(), 0);
    Place to = new Place(from.east() + TYPES.size(), 0);
    ChangeSet set = changesOf(from, to, directory);
    LogApi.Changes changes =
        asReceived(
            LogApi.CHANGES,
            new LogApi.ChangesQuery(0, from, to, new int[] {0}, false),
            new LogApi.Changes(to, set.headers(), List.of(set.shards()), List.of(), 0));
    byte[] earlier = earlierPosts(to, directory);
    if (shard == null) {
      return 0;
    }
    advance(shard, changes, earlier);
    return Arrays.stream(FeedKind.values()).mapToInt(kind -> readPage(shard, kind)).sum();
  }

  /** Codecs are built at their first use, which is slow too. */
  private static <Q, R> R asReceived(Method<Q, R> method, Q query, R answer) {
    method.request().decode(method.request().encode(query));
    return method.answer().decode(method.answer().encode(answer));
  }

  private ChangeSet changesOf(Place from, Place to, Store directory) {
    List<EventView> events =
        LongStream.range(from.east(), to.east()).mapToObj(this::event).toList();
    DirectoryUpdate update = new DirectoryUpdate();
    for (int i = 0; i < events.size(); i++) {
      update.add(events.get(i), Dc.EAST, from.east() + i);
    }
    directory.append(update.build(directory, Spread.drawn(new Place(0, 0))), new byte[0]);
    try (Snapshot posts = newest(directory)) {
      ChangeWriter writer = new ChangeWriter(SHARDING, new PostDirectory(posts), from, to);
      for (int i = 0; i < events.size(); i++) {
        writer.add(events.get(i), Dc.EAST, from.east() + i, true);
      }
      return writer.finish();
    }
  }

  /**
   * Each step has one event of every common type, and its first is a post that later events name.
   */
  private EventView event(long offset) {
    EventType type = TYPES.get((int) (offset % TYPES.size()));
    long named = random.nextLong(offset / TYPES.size() + 1) * TYPES.size();
    boolean isAuthors = type == EventType.EDIT || type == EventType.DELETE;
    long actor = type.isPost() ? authorOf(offset) : isAuthors ? authorOf(named) : anyUser();
    long subject = type.namesPost() ? authorOf(named) : otherThan(actor);
    ByteWriter bytes = new ByteWriter();
    new Event(
            actor,
            offset,
            FIRST_MILLIS + offset,
            type,
            subject,
            type.namesPost() ? named : 0,
            type == EventType.REVIEW ? 5 : 0,
            TEXT,
            type == EventType.PHOTO ? TEXT : null)
        .write(bytes);
    return new EventView().wrap(bytes.array(), 0, bytes.size());
  }

  private static long authorOf(long post) {
    return (post + post / TYPES.size()) % USERS;
  }

  private long anyUser() {
    return random.nextInt(USERS);
  }

  private long otherThan(long user) {
    return (user + random.nextInt(1, USERS)) % USERS;
  }

  private static byte[] earlierPosts(Place place, Store directory) {
    long[] authors = LongStream.range(0, USERS).toArray();
    int most = LIMITS.mostPerAuthor();
    var query = new LogApi.NewestPostsQuery(0, place, authors, most, (long) most * USERS, false);
    try (Snapshot posts = newest(directory)) {
      byte[] headers = EarlierPosts.list(new PostDirectory(posts), query, SHARDING);
      return asReceived(LogApi.NEWEST_POSTS, query, new LogApi.NewestPosts(headers)).headers();
    }
  }

  private static void advance(Store shard, LogApi.Changes changes, byte[] earlierPosts) {
    Workspace space = Workspace.IN_MEMORY;
    try (Spool spool = new Spool(1, space, Long.MAX_VALUE);
        PostTable changed = tableOf(changes.headers());
        PostTable earlier = tableOf(earlierPosts)) {
      spool.add(changes.shards());
      StepPosts posts = new StepPosts(changed, shard.version() == 0 ? null : earlier);
      shard.forgetBefore(shard.version());
      shard.appendTogether(
          new ShardAdvance(shard, SHARDING, 0, posts, LIMITS, space).build(spool.of(0)).runs(),
          new byte[0]);
    }
  }

  private static PostTable tableOf(byte[] headers) {
    try (PostTableBuilder table = new PostTableBuilder(Workspace.IN_MEMORY)) {
      table.add(headers);
      return table.finish(Pacer.NONE);
    }
  }

  /** Returns the number of its entries. */
  private int readPage(Store shard, FeedKind kind) {
    long[] subject = {anyUser()};
    try (Snapshot snapshot = requireNonNull(shard.read(shard.version()))) {
      FeedReader reader =
          new FeedReader(new StoreApi.Stretch(null, PAGE_ENTRIES), ReadBudget.unlimited());
      reader.addFeed(snapshot, kind, subject[0], List.of());
      long[] entries = reader.entries();
      int count = FeedEntries.count(entries);
      long[] posts = new long[2 * count];
      int[] tags = new int[count];
      for (int i = 0; i < count; i++) {
        FeedKey post = FeedEntries.key(entries, i);
        posts[2 * i] = post.author();
        posts[2 * i + 1] = post.id();
        tags[i] = FeedEntries.tag(entries, i);
      }
      Gathering gathering =
          new Gathering(
              new StoreApi.GatherQuery(
                  0, new int[0], posts, true, subject, subject, tags, Integer.MAX_VALUE));
      for (int key = 0; key < gathering.keys(); key++) {
        gathering.add(key, snapshot);
      }
      for (int key = 0; key < gathering.keys(); key++) {
        gathering.read(key);
      }
      return gathering.answer().bodies().size();
    }
  }

  private static Snapshot newest(Store store) {
    return requireNonNull(store.pin(store.version()));
  }
}
