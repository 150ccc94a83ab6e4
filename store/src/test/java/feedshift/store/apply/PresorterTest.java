package feedshift.store.apply;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.LogApi;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.event.EventView;
import feedshift.engine.Snapshot;
import feedshift.engine.Store;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Disk;
import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import feedshift.store.copies.StoreNode;
import feedshift.views.ShardAdvance;
import feedshift.views.ShardChanges;
import feedshift.views.changes.ChangeSet;
import feedshift.views.changes.ChangeWriter;
import feedshift.views.digest.Digest;
import feedshift.views.feeds.FanOutLimits;
import feedshift.views.feeds.PostTableBuilder;
import feedshift.views.feeds.StepPosts;
import feedshift.views.sort.Scratch;
import feedshift.views.sort.Workspace;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three shards' changes arrive in a spool. There is memory to presort two of them. */
class PresorterTest {
  private static final int SHARDS = 3;
  private static final int CHUNK_EVENTS = 60;
  private static final long FREE_BYTES = 1200;

  private final SimWorld world = new SimWorld(1);
  private final Host host = world.host(0);
  private final Layout layout =
      new Layout(
          new ClusterConfig(
              1,
              "app",
              "admin",
              "secret",
              1,
              SHARDS,
              1,
              20,
              0,
              0,
              List.of(ClusterConfig.Node.unplaced("n", Dc.EAST, List.of(Role.ROW), 2, 256))));
  private final StoreNode node = new StoreNode(host, host.newLoop("row"), layout, Role.ROW);
  private final Disk sortFolder = host.disk().folder("sorts");
  private final Workspace space = new Workspace(16 << 10, new Scratch(sortFolder), Pacer.NONE);
  private final Spool spool =
      new Spool(
          SHARDS,
          new Workspace(8 << 10, new Scratch(host.disk().folder("spool")), Pacer.NONE),
          Long.MAX_VALUE);
  private final Spool untouched = new Spool(SHARDS, Workspace.IN_MEMORY, Long.MAX_VALUE);
  private final PostTableBuilder posts = new PostTableBuilder(Workspace.IN_MEMORY);
  private final Presorter presorter =
      new Presorter(
          node, spool, new int[] {0, 1, 2}, host.background(), _ -> space, 2, this::advance);

  private long freeBytes = FREE_BYTES;
  private long events;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBuildGetsEachChangeOnceFromTheSortedPartOrTheSpool(boolean keepsSpool) {
    fetch(50);
    sort();
    // A save moves the first slices from memory to the file's end.
    spool.of(0).sync(Pacer.NONE);
    fetch(50);
    sort();
    fetch(10);
    assertThat(presorter.stop()).isTrue();

    assertThat(IntStream.range(0, SHARDS).filter(shard -> spool.of(shard).takenBytes() > 0))
        .hasSize(2)
        .allMatch(shard -> spool.of(shard).takenBytes() > spool.of(shard).bytes() * 3 / 4);
    assertBuildsAreRight(keepsSpool);
  }

  @Test
  void itStopsAsTheDiskFillsAndThenGivesItsSpaceBack() {
    fetch(50);
    sort();
    long taken = takenBytes();
    freeBytes = FREE_BYTES / 4;
    fetch(50);
    sort();
    assertThat(takenBytes()).isPositive().isEqualTo(taken);
    assertThat(sortFolder.list()).isNotEmpty();

    freeBytes = FREE_BYTES / 8;
    sort();
    assertThat(sortFolder.list()).isEmpty();
    assertBuildsAreRight(false);
  }

  @Test
  void aWriteThatFailsInMidSliceLosesNoChange() {
    fetch(50);
    sort();
    fetch(50);
    world.disk(0).setCapacity(world.disk(0).usedBytes());
    sort();
    world.disk(0).setCapacity(1L << 40);

    assertThat(takenBytes()).isZero();
    assertBuildsAreRight(false);
  }

  private void advance() {
    presorter.advance(2, freeBytes);
  }

  private void sort() {
    node.loop().execute(this::advance);
    world.runFor(Duration.ofMinutes(1));
  }

  private long takenBytes() {
    return IntStream.range(0, SHARDS).mapToLong(shard -> spool.of(shard).takenBytes()).sum();
  }

  private void fetch(int chunks) {
    for (int chunk = 0; chunk < chunks; chunk++) {
      LogApi.Place end = new LogApi.Place(events + CHUNK_EVENTS, 0);
      ChangeWriter writer =
          new ChangeWriter(
              layout.sharding(),
              List.of(Long2ObjectMaps.emptyMap(), Long2ObjectMaps.emptyMap()),
              new LogApi.Place(events, 0),
              end);
      for (; events < end.east(); events++) {
        EventType type = events % 3 == 0 ? EventType.FOLLOW : EventType.CHECKIN;
        long user = events % 500;
        long subject = (user + 1 + events % 7) % 500;
        ByteWriter bytes = new ByteWriter();
        new Event(user, events, 1_700_000_000_000L + events, type, subject, 0, 0, null, null)
            .write(bytes);
        writer.add(new EventView().wrap(bytes.array(), 0, bytes.size()), Dc.EAST, events, true);
      }
      ChangeSet changes = writer.finish();
      posts.add(changes.headers());
      spool.add(List.of(changes.shards()));
      untouched.add(List.of(changes.shards()));
    }
  }

  private void assertBuildsAreRight(boolean keepsSpool) {
    StepPosts sorted = new StepPosts(posts.finish(Pacer.NONE), null);
    for (int shard = 0; shard < SHARDS; shard++) {
      ShardAdvance.Slices rest = keepsSpool ? spool.of(shard).kept() : spool.of(shard);
      assertThat(digest(shard, sorted, presorter.take(shard, host.background()), rest))
          .isEqualTo(digest(shard, sorted, null, untouched.of(shard)));
    }
    assertThat(sortFolder.list()).isEmpty();
  }

  private long[] digest(
      int shard, StepPosts sorted, @Nullable ShardChanges begun, ShardAdvance.Slices rest) {
    Store store = ViewsRig.listStore(host);
    FanOutLimits limits = FanOutLimits.of(1 << 30, SHARDS).forReplay();
    ShardAdvance advance = new ShardAdvance(store, layout.sharding(), shard, sorted, limits, space);
    ShardAdvance.Result result = begun == null ? advance.build(rest) : advance.build(begun, rest);
    store.appendTogether(result.runs(), new byte[] {1});
    try (Snapshot snapshot = Objects.requireNonNull(store.pin(store.version()))) {
      Digest digest = Digest.of(snapshot, Pacer.NONE).result();
      assertThat(digest.entries()).isPositive();
      return digest.buckets();
    }
  }
}
