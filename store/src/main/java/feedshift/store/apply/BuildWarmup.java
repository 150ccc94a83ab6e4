package feedshift.store.apply;

import static java.util.Objects.requireNonNull;

import feedshift.core.api.Cut;
import feedshift.core.config.Layout;
import feedshift.core.config.Sharding;
import feedshift.engine.CacheLoans;
import feedshift.engine.RowStore;
import feedshift.engine.Snapshot;
import feedshift.runtime.Disk;
import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import feedshift.store.copies.Storage;
import feedshift.views.ShardAdvance;
import feedshift.views.Tables;
import feedshift.views.changes.ChangeSet;
import feedshift.views.digest.Digest;
import feedshift.views.feeds.FanOutLimits;
import feedshift.views.feeds.PostTable;
import feedshift.views.feeds.PostTableBuilder;
import feedshift.views.feeds.StepPosts;
import feedshift.views.sort.Scratch;
import feedshift.views.sort.Workspace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a row node that waits for its first copies build, catch up and digest made-up shards, so that
 * its move meets compiled code. It does so once, in a folder of its own, and stops when it is given
 * a copy. See journal/cheaper-builds.md. The store's loop owns it.
 */
public final class BuildWarmup {
  /** A shorter log is moved in less time than the rehearsal takes. */
  static final long LEAST_LOG_EVENTS = 10_000_000;

  private static final Logger LOG = LoggerFactory.getLogger(BuildWarmup.class);

  /** A much smaller node does not use the optimizing compiler. */
  private static final long LEAST_HEAP_BYTES = 256 << 20;

  /** Each round takes some branch for the first time, and the next has that compiled too. */
  private static final int ROUNDS = 3;

  /** The last is the catch-up's. */
  private static final int CHUNKS = 10;

  private static final int CHUNK_EVENTS = 40_000;

  /** So little that the sorts go through scratch files, and each run is a file. */
  private static final long SORTING_BYTES = 4 << 20;

  private static final long RUN_BYTES = 256 << 10;

  private final Host host;
  private final Layout layout;
  private final Sharding sharding;
  private final int chunkEvents;

  /**
   * They differ only in their classes. Code that has met fewer than three is compiled for just
   * those, and would be discarded when it meets the move's pacer.
   */
  private final List<Pacer> pacers =
      Arrays.asList(this::stopIfUnwanted, this::stopIfUnwanted, this::stopIfUnwanted);

  private boolean hasBegun;
  private volatile boolean isRunning;
  private volatile boolean isWanted = true;
  private volatile int digests;

  public BuildWarmup(Host host, Layout layout) {
    this(host, layout, CHUNK_EVENTS);
  }

  BuildWarmup(Host host, Layout layout, int chunkEvents) {
    this.host = host;
    this.layout = layout;
    this.chunkEvents = chunkEvents;
    // Two shards have feeds, so that each also meets authors who are not its own.
    sharding = layout.sharding().isSplit() ? new Sharding(3, 1) : Sharding.unsplit(2);
  }

  public boolean isRunning() {
    return isRunning;
  }

  /** How many made-up shards it has built and digested. */
  int digests() {
    return digests;
  }

  /** Takes whether the node has no other role, and no copies. */
  public void follow(Cut newest, boolean isIdle) {
    if (!isIdle) {
      isWanted = false;
    } else if (isWanted
        && !hasBegun
        && newest.events() >= LEAST_LOG_EVENTS
        && host.heapBytes() >= LEAST_HEAP_BYTES) {
      hasBegun = true;
      isRunning = true;
      host.background().execute(this::runOnce);
    }
  }

  private void runOnce() {
    long began = host.nanoTime();
    try {
      run();
      LOG.info("rehearsed a move in {} ms", TimeUnit.NANOSECONDS.toMillis(host.nanoTime() - began));
    } catch (CancellationException _) {
      LOG.info("a move has begun before its rehearsal's end");
    } catch (RuntimeException e) {
      LOG.warn("this node goes on without rehearsing a move", e);
    } finally {
      isRunning = false;
    }
  }

  private void run() {
    MadeUpLog log = new MadeUpLog(sharding);
    List<ChangeSet> chunks = new ArrayList<>();
    for (long chunk = 0; chunk < CHUNKS; chunk++) {
      stopIfUnwanted();
      chunks.add(log.changes(chunk * chunkEvents, (chunk + 1) * chunkEvents));
    }
    for (int round = 0; round < ROUNDS; round++) {
      try {
        move(chunks, host.disk().folder(Storage.REHEARSAL));
      } finally {
        host.disk().delete(Storage.REHEARSAL);
      }
      Collections.rotate(pacers, 1);
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // only one thread writes it
  private void move(List<ChangeSet> chunks, Disk folder) {
    Scratch scratch = new Scratch(folder.folder("scratch"), CacheLoans.of(host));
    List<ChangeSet> history = chunks.subList(0, chunks.size() - 1);
    List<ChangeSet> catchUp = List.of(chunks.getLast());
    try (PostTable old = postsOf(history, scratch);
        PostTable recent = postsOf(catchUp, scratch);
        PostTable all = postsOf(chunks, scratch)) {
      for (int shard = 0; shard < sharding.count(); shard++) {
        try (RowStore store = open(folder.folder("shard-" + shard))) {
          advance(store, shard, history, new StepPosts(old, null), scratch);
          advance(store, shard, catchUp, new StepPosts(recent, all), scratch);
          try (Snapshot snapshot = requireNonNull(store.pin(store.version()))) {
            Digest.of(snapshot, space(scratch)).close();
          }
          digests++;
        }
      }
    }
  }

  private RowStore open(Disk folder) {
    return RowStore.open(
        host,
        folder,
        Tables.all(),
        Tables.hot(layout, host.node()),
        host.background(),
        new RowStore.Options(RUN_BYTES, Duration.ofHours(1), () -> Pacer.NONE, _ -> {})
            .withPacking(Storage.packing(layout, host.node())));
  }

  private PostTable postsOf(List<ChangeSet> chunks, Scratch scratch) {
    Workspace space = space(scratch);
    try (PostTableBuilder table = new PostTableBuilder(space)) {
      chunks.forEach(chunk -> table.add(chunk.headers()));
      return table.finish(space.pacer());
    }
  }

  private void advance(
      RowStore store, int shard, List<ChangeSet> chunks, StepPosts posts, Scratch scratch) {
    FanOutLimits limits =
        FanOutLimits.of(host.heapBytes(), layout.sharding().feedShards()).forReplay();
    try (Spool spool = new Spool(1, Workspace.IN_MEMORY, Long.MAX_VALUE)) {
      chunks.forEach(chunk -> spool.add(List.of(chunk.shards()[shard])));
      ShardAdvance advance =
          new ShardAdvance(store, sharding, shard, posts, limits, space(scratch));
      store.appendTogether(advance.build(spool.of(0)).runs(), new byte[1]);
    }
  }

  private Workspace space(Scratch scratch) {
    Collections.rotate(pacers, 1);
    return new Workspace(SORTING_BYTES, scratch, pacers.getFirst());
  }

  private void stopIfUnwanted() {
    if (!isWanted) {
      throw new CancellationException();
    }
  }
}
