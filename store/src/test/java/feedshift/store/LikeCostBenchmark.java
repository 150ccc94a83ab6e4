package feedshift.store;

import feedshift.core.api.LogApi.Place;
import feedshift.core.api.ViewApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Sharding;
import feedshift.core.config.View;
import feedshift.core.event.Event;
import feedshift.core.event.EventType;
import feedshift.core.event.EventView;
import feedshift.core.sizing.ListBudget;
import feedshift.engine.HotTable;
import feedshift.engine.RowStore;
import feedshift.engine.RunsSnapshot;
import feedshift.engine.Store;
import feedshift.engine.Table;
import feedshift.liststore.ListStore;
import feedshift.liststore.Pages;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Bytes;
import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import feedshift.views.ShardAdvance;
import feedshift.views.Tables;
import feedshift.views.changes.ChangeSet;
import feedshift.views.changes.ChangeWriter;
import feedshift.views.changes.Slice;
import feedshift.views.directory.PostDirectory;
import feedshift.views.feeds.FanOutLimits;
import feedshift.views.optional.Derivation;
import feedshift.views.optional.ViewAdvance;
import feedshift.views.optional.ViewChanges;
import feedshift.views.sort.Workspace;
import java.lang.management.ManagementFactory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Prints what a like costs one content shard, in the main tables and in the view {@code likes}. The
 * simulated host runs flushes and merges on this thread, so its processor time covers them too. Run
 * its main method with the test classpath and a heap of 6 GiB.
 */
public final class LikeCostBenchmark {
  private static final Sharding SHARDING = new Sharding(2, 1);
  private static final int SHARD = 1;
  private static final Place START = new Place(0, 0);

  /** One of eight content shards gets about this many likes in a cut, at the benchmark's peak. */
  private static final int LIKES_PER_STEP = 1700;

  private static final int STEPS = 1200;
  private static final long MEMORY_BYTES = 8 << 20;

  private final SimWorld world = new SimWorld(1);
  private final SplittableRandom random = new SplittableRandom(1);
  private final boolean isView;
  private final int posts;
  private long time = 1_700_000_000_000L;

  private LikeCostBenchmark(boolean isView, int posts) {
    this.isView = isView;
    this.posts = posts;
    world.setMachine(1, 1L << 30);
  }

  public static void main(String[] args) {
    System.out.println(
        "store, tables, posts: log ns, wire bytes, store ns and stored bytes for each like");
    for (int posts : new int[] {5_000_000, 1}) {
      for (boolean isList : new boolean[] {true, false}) {
        new LikeCostBenchmark(false, posts).measure(isList);
        new LikeCostBenchmark(true, posts).measure(isList);
      }
    }
  }

  /** The first half of the steps only fills the store. */
  private void measure(boolean isList) {
    long[] sums = new long[3];
    try (Store store = open(isList)) {
      for (int step = 0; step < STEPS; step++) {
        List<EventView> likes = Stream.generate(this::like).limit(LIKES_PER_STEP).toList();
        long began = cpuNanos();
        byte[] slice = derive(likes).shards()[SHARD];
        long derived = cpuNanos();
        apply(store, slice);
        world.runFor(Duration.ofMillis(50));
        if (step >= STEPS / 2) {
          sums[0] += derived - began;
          sums[1] += slice.length;
          sums[2] += cpuNanos() - derived;
        }
      }
      double timed = LIKES_PER_STEP * STEPS / 2.0;
      System.out.printf(
          "%s, %s, %d: %.0f, %.1f, %.0f, %.1f%n",
          isList ? "list" : "row",
          isView ? "view" : "main",
          posts,
          sums[0] / timed,
          sums[1] / timed,
          sums[2] / timed,
          store.bytes() / timed / 2);
    }
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private Store open(boolean isList) {
    Host host = withRealCache(world.host(0));
    List<Table> tables = isView ? Derivation.of(View.LIKES).tables() : Tables.all();
    List<HotTable> hot = isView ? Derivation.of(View.LIKES).hotTables() : Tables.hot();
    if (isList) {
      return new ListStore(new Pages(host, new ListBudget(1L << 30), 1), tables);
    }
    var options =
        new RowStore.Options(MEMORY_BYTES, Duration.ofSeconds(30), () -> Pacer.NONE, host::crash);
    Store rows = RowStore.open(host, host.disk().folder("rows"), tables, options.withMemtable());
    rows.cache(hot);
    return rows;
  }

  /** A simulated cache has a few KiB, so that the simulation reads past it. */
  private static Host withRealCache(Host host) {
    InvocationHandler handler =
        (_, method, arguments) ->
            method.getName().equals("cacheBytes")
                ? (Object) (1L << 30)
                : method.invoke(host, arguments);
    return (Host)
        Proxy.newProxyInstance(Host.class.getClassLoader(), new Class<?>[] {Host.class}, handler);
  }

  /** The tenth power makes the posts' ranks follow Zipf's law with an exponent of 0.9. */
  private EventView like() {
    long post = (long) (posts * Math.pow(random.nextDouble(Math.pow(posts + 1, -0.1), 1), 10));
    long user = Bytes.mix(random.nextInt(7_000_000)) >>> 1;
    time += random.nextInt(32) == 0 ? 1 : 0;
    ByteWriter bytes = new ByteWriter(64);
    new Event(
            user,
            random.nextLong() >>> 1,
            time,
            EventType.LIKE,
            Bytes.mix(post / 6) >>> 1,
            Bytes.mix(~post) >>> 1,
            0,
            null,
            null)
        .write(bytes);
    return new EventView().wrap(bytes.array(), 0, bytes.size());
  }

  private ChangeSet derive(List<EventView> likes) {
    PostDirectory noPosts = new PostDirectory(new RunsSnapshot(List.of()));
    if (isView) {
      ViewChanges changes =
          new ViewChanges(ViewApi.Edition.drawn(View.LIKES, 0), SHARDING, noPosts, START, START);
      likes.forEach(like -> changes.add(like, Dc.EAST, 0));
      return changes.finish();
    }
    ChangeWriter writer = new ChangeWriter(SHARDING, noPosts, START, START);
    likes.forEach(like -> writer.add(like, Dc.EAST, 0, true));
    return writer.finish(MEMORY_BYTES);
  }

  private void apply(Store store, byte[] slice) {
    OneSlice slices = new OneSlice(new Slice(slice));
    Workspace space = Workspace.IN_MEMORY;
    ShardAdvance main =
        new ShardAdvance(store, SHARDING, SHARD, null, FanOutLimits.of(1L << 30, 1), space);
    var result = isView ? ViewAdvance.build(View.LIKES, store, slices, space) : main.build(slices);
    store.appendTogether(result.runs(), new byte[] {1});
    store.forgetBefore(store.version() - 20);
  }

  private record OneSlice(Slice slice) implements ShardAdvance.Slices {
    @Override
    public long bytes() {
      return slice.length();
    }

    @Override
    public void forEach(Consumer<Slice> visitor) {
      visitor.accept(slice);
    }

    @Override
    public void close() {}
  }
}
