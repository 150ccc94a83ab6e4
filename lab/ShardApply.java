package feedshift.peers.node;

import feedshift.core.api.*;import feedshift.core.config.*;import feedshift.core.event.*;import feedshift.core.feed.*;
import feedshift.core.sizing.*;import feedshift.engine.*;
import feedshift.host.RealHost;
import feedshift.liststore.*;
import feedshift.runtime.*;
import feedshift.views.*;
import feedshift.views.changes.*;
import feedshift.views.digest.*;
import feedshift.views.feeds.*;
import feedshift.views.sort.*;
import it.unimi.dsi.fastutil.longs.*;
import java.lang.management.*;
import java.lang.reflect.Proxy;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.Consumer;

/**
 * A study's tool: one full-size shard's live work on one thread, with no network and no waiting.
 * Arguments: base, row, list or model; the shard; the cuts to apply. It runs in a folder that has
 * cluster.json from deploy, and data/ from bench node.
 */
public final class ShardApply {
  static final Queue<Runnable> WORKERS = new ConcurrentLinkedQueue<>(), BACKGROUND = new ConcurrentLinkedQueue<>();
  static final com.sun.management.ThreadMXBean THREADS = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final Map<String, Long> CPU = new LinkedHashMap<>();
  static final double FRACTION = Double.parseDouble(System.getProperty("fraction", "1"));
  static final int SECONDS = Integer.getInteger("seconds", 240);
  static Sharding sharding;
  static Data data;
  static int shard, partitions;
  static Scratch scratch;

  static void timed(String what, Runnable work) {
    long began = THREADS.getCurrentThreadCpuTime();
    work.run();
    CPU.merge(what, THREADS.getCurrentThreadCpuTime() - began, Long::sum);
  }

  static void drain() {
    while (!WORKERS.isEmpty() || !BACKGROUND.isEmpty()) {
      if (!WORKERS.isEmpty()) timed("memory_merges", WORKERS.remove());
      else timed("files", BACKGROUND.remove());
    }
  }

  public static void main(String[] args) throws Exception {
    try { run(args); } catch (Throwable e) { e.printStackTrace(); System.exit(1); }
    System.exit(0);
  }

  static void run(String[] args) throws Exception {
    String mode = args[0];
    shard = Integer.parseInt(args[1]);
    int cuts = Integer.parseInt(args[2]);
    ClusterConfig config = ClusterFile.read(Path.of("cluster.json"));
    sharding = config.sharding();
    partitions = config.partitions();
    boolean generates = mode.equals("base") || Integer.getInteger("stride", 1) > 1;
    data = generates ? Data.of(Path.of("data"), 7, FRACTION, SECONDS) : new Data(null, Path.of("data"), 7, FRACTION, 150 + SECONDS);
    BitSet shards = new BitSet();
    for (int each : new int[] {0, 24}) shards.set(each);
    ChangeFile live = generates ? ChangeFile.live(data, config, shards) : open(config, shards);
    boolean feeds = sharding.holdsFeeds(shard);
    RecordFile earlier = !feeds ? null : new RecordFile(data.file("earlier" + shard), live.bounds.length - 1, () -> cut -> List.of(earlier(live, cut, cut + 1)));
    Path base = Path.of("base" + shard + (FRACTION == 1 ? "" : "q"));
    Path folder = mode.equals("base") ? base : Files.createTempDirectory("shard");
    if (!mode.equals("base")) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> feedshift.peers.Folders.delete(folder)));
      Files.createDirectory(folder.resolve("rows"));
      for (Path file : Files.list(base.resolve("rows")).toList()) {
        Path to = folder.resolve("rows").resolve(file.getFileName());
        if (Files.size(file) < 100_000) Files.copy(file, to); else Files.createLink(to, file);
      }
    }
    var node = new ClusterConfig.Node("engine", Dc.EAST, List.of(Role.ROW), "127.0.0.1", 0, 0, null, folder.toString(), 1, 0, 0);
    RealHost real = new RealHost(new Layout(new ClusterConfig(ClusterConfig.FORMAT, "", "", UUID.randomUUID().toString(), 1, 1, 1, 1, 0, 0, List.of(node.withCacheMb(3500)))), 0);
    real.tuneProcess();
    Host host = (Host) Proxy.newProxyInstance(Host.class.getClassLoader(), new Class<?>[] {Host.class}, (_, method, with) -> switch (method.getName()) {
      case "workers" -> (Executor) WORKERS::add;
      case "background" -> (Executor) BACKGROUND::add;
      default -> method.invoke(real, with);
    });
    long memory = Long.getLong("memory", (3242L << 20) / 24 / 8);
    List<Object> options = new ArrayList<>(List.of((java.util.function.LongSupplier) () -> memory, Duration.ofHours(1), (java.util.function.Supplier<Pacer>) () -> Pacer.NONE, (Consumer<DamagedData>) real::crash, Integer.getInteger("files", feeds ? 7 : 3), java.util.function.UnaryOperator.identity()));
    var widest = Arrays.stream(RowStore.Options.class.getConstructors()).max(Comparator.comparingInt(c -> c.getParameterCount())).orElseThrow();
    if (widest.getParameterCount() == 7) options.add(5, widest.getParameterTypes()[5] == int.class ? (Object) Integer.getInteger("runs", feeds ? 16 : 4) : (Object) !Boolean.getBoolean("nomem"));
    RowStore rows = RowStore.open(host, host.disk().folder("rows"), Tables.all(), (RowStore.Options) widest.newInstance(options.toArray()));
    scratch = new Scratch(host.disk().folder("scratch"));
    FanOutLimits limits = FanOutLimits.of(3242L << 20, sharding.feedShards());
    if (mode.equals("base")) {
      ChangeFile history = ChangeFile.history(data, config, shards);
      int from = 0;
      for (int second : new int[] {0, 110, 150}) {
        int to = Arrays.binarySearch(history.bounds, data.events().positionAt(second));
        step(rows, history, from, to, from == 0 || !feeds ? null : earlier(history, from, to), limits.forReplay(), true);
        from = to;
        rows.saveSoon();
        drain();
      }
      System.out.println(CPU); if (!feeds) new PageFile(data, data.lastSecond(), 20000);
      return;
    }
    Store store = rows;
    if (mode.equals("list")) {
      store = new ListStore(new Pages(host, new ListBudget(14796L << 20), 4));
      try (Snapshot all = rows.read(rows.version()); RunBuilder run = store.newRun(0, Pacer.NONE)) {
        for (Table table : Tables.all()) all.scan(table, run.table(table), Pacer.NONE);
        store.append(run.finish(), new byte[1]);
      }
    } else {
      rows.cache(Tables.hot());
    }
    drain();
    PageFile pages = new PageFile(data, data.lastSecond(), 20000);
    List<StoreApi.GatherQuery> gathers = new ArrayList<>();
    LongArrayList readers = new LongArrayList(), posts = new LongArrayList();
    LongSet users = new LongOpenHashSet(), tags = new LongOpenHashSet();
    for (int i = 0; i < pages.count(); i++) {
      var page = pages.get(i);
      if (sharding.feedsOf(page.reader()) == shard) readers.add(page.reader());
      for (var entry : page.entries()) {
        if (sharding.contentOf(entry.key().author()) == shard) { posts.add(entry.key().author()); posts.add(entry.key().id()); users.add(entry.key().author()); }
        if (sharding.contentOf(entry.restaurant()) == shard) tags.add(RestaurantTag.of(entry.restaurant(), sharding));
      }
      if (i % 2 == 1) {
        gathers.add(new StoreApi.GatherQuery(0, new int[0], posts.toLongArray(), true, users.toLongArray(), new long[0], tags.longStream().mapToInt(t -> (int) t).toArray(), 1 << 20));
        posts.clear(); users.clear(); tags.clear();
      }
    }
    int warm = Integer.getInteger("warm", cuts / 4), stride = Integer.getInteger("stride", 1);
    long[] reads = {0, 0};
    long allocated = 0;
    Random jitter = new Random(5); int periodBegan = 0, period = 225;
    for (int cut = 0; cut < cuts; cut += stride) {
      if (cut == warm) {
        CPU.clear();
        reads[1] = reads[0];
        allocated = THREADS.getCurrentThreadAllocatedBytes();
        profile("start,event=cpu,interval=1ms,threads");
      }
      step(store, live, cut, cut + stride, !feeds ? null : stride == 1 ? earlier.get(cut) : earlier(live, cut, cut + stride), limits, false);
      // The flush timer fires every 22.5 s on average.
      boolean resets = Boolean.getBoolean("resets");
      if (resets && !BACKGROUND.isEmpty() && cut - periodBegan >= 150) { periodBegan = cut; period = 150 + jitter.nextInt(151); }
      if (store == rows && cut - periodBegan >= period) { rows.saveSoon(); periodBegan = cut; period = 150 + jitter.nextInt(151); }
      long was = CPU.getOrDefault("files", 0L);
      drain();
      if (Boolean.getBoolean("log") && CPU.getOrDefault("files", 0L) - was > 5e6) System.out.println(cut + " " + (CPU.get("files") - was) / 1000000 + " ms " + Files.list(folder.resolve("rows")).filter(p -> p.toString().endsWith("rows")).sorted(Comparator.comparingInt(p -> Integer.parseInt(p.getFileName().toString().split("[.]")[0]))).map(p -> p.toFile().length() / 1000000).toList());
      try (Snapshot now = store.read(store.version())) {
        timed("reads", () -> {
          for (int i = 0; i < (feeds ? 14 : 40); i++) {
            int next = (int) reads[0]++;
            if (feeds) {
              new FeedReader(new StoreApi.Stretch(null, 51), ReadBudget.unlimited()).addFeed(now, FeedKind.HOME, readers.getLong(next % readers.size()), List.of());
            } else {
              Gathering gathering = new Gathering(gathers.get(next % gathers.size()));
              for (int key = 0; key < gathering.keys(); key++) gathering.add(key, now);
              for (int key = 0; key < gathering.keys(); key++) gathering.read(key);
            }
          }
        });
      }
    }
    profile("stop,threads,collapsed,file=" + System.getProperty("profile"));
    double seconds = (cuts - warm) / 10.0, total = 0;
    StringBuilder line = new StringBuilder("%-8s %s %2d: ms/s".formatted(System.getProperty("tag", ""), mode, shard));
    double readUs = CPU.remove("reads") / 1e3 / (reads[0] - reads[1]);
    for (var part : new TreeMap<>(CPU).entrySet()) {
      line.append(" %s %.1f".formatted(part.getKey(), part.getValue() / 1e6 / seconds));
      total += part.getKey().equals("headers") ? 0 : part.getValue() / 1e6 / seconds;
    }
    line.append(" | SHARD %.1f | read %.1f us | %.1f MB/s".formatted(total, readUs, (THREADS.getCurrentThreadAllocatedBytes() - allocated) / 1e6 / seconds));
    if (cuts == 10 * SECONDS && feeds) {
      int wrong = 0, checked = 0;
      try (Snapshot now = store.read(store.version())) {
        for (int i = 0; i < pages.count(); i++) {
          var page = pages.get(i);
          if (sharding.feedsOf(page.reader()) != shard) continue;
          FeedReader reader = new FeedReader(new StoreApi.Stretch(page.after(), 51), ReadBudget.unlimited());
          reader.addFeed(now, FeedKind.HOME, page.reader(), List.of());
          List<FeedKey> got = new ArrayList<>(), want = page.entries().stream().map(PageFile.Entry::key).toList();
          for (int at = 0; at < FeedEntries.count(reader.entries()); at++) got.add(FeedEntries.key(reader.entries(), at));
          checked++;
          if (!got.equals(want) && wrong++ < 4) System.out.println(i + " got " + got.size() + " want " + want.size() + " refs " + reader.references().length + " extra " + got.stream().filter(k -> !want.contains(k)).toList() + " missing " + want.stream().filter(k -> !got.contains(k)).toList());
        }
      }
      line.append(" | wrong %d of %d".formatted(wrong, checked));
    }
    if (Boolean.getBoolean("digest")) {
      try (Snapshot now = store.read(store.version()); Sums<Digest> sums = Digest.of(now, Pacer.NONE)) {
        for (var lacking : sums.lacking()) sums.resolve(lacking, lacking.author(), 1);
        line.append(" | digest %08x %d, %d MB".formatted(Arrays.hashCode(sums.result().buckets()), sums.result().entries(), store.bytes() / 1000000));
      }
    }
    System.out.println(line);
  }

  static ChangeFile open(ClusterConfig config, BitSet shards) throws Exception {
    var c = ChangeFile.class.getDeclaredConstructors()[0]; c.setAccessible(true);
    return (ChangeFile) c.newInstance(data, config, shards, "live" + SECONDS + "s-cuts" + 10 * SECONDS, java.util.stream.LongStream.rangeClosed(0, 10 * SECONDS).toArray());
  }

  static void profile(String command) throws Exception {
    if (System.getProperty("profile") != null) {
      Class<?> type = Class.forName("one.profiler.AsyncProfiler");
      type.getMethod("execute", String.class).invoke(type.getMethod("getInstance").invoke(null), command);
    }
  }

  static byte[] earlier(ChangeFile file, int from, int to) {
    LongSortedSet followees = new LongAVLTreeSet();
    for (int chunk = from; chunk < to; chunk++) {
      for (int partition = 0; partition < partitions; partition++) {
        ByteReader follows = new Slice(file.read(chunk, partition).shards()[shard]).read(Slice.Section.FOLLOWS);
        for (FollowChange change = new FollowChange(); change.next(follows); ) {
          if (change.type() == EventType.FOLLOW) followees.add(change.followee);
        }
      }
    }
    ByteWriter out = new ByteWriter();
    Header last = new Header();
    for (long author : followees) {
      for (var post : data.events().postsOf(author, file.bounds[to])) {
        last.write(Header.Kind.SHOWN, author, post.time(), post.id(), RestaurantTag.of(post.subject(), sharding), out);
      }
    }
    return out.toArray();
  }

  static void step(Store store, ChangeFile file, int from, int to, byte[] earlier, FanOutLimits limits, boolean streams) {
    List<ChangeSet> held = new ArrayList<>();
    Consumer<Consumer<ChangeSet>> fromFile = out -> {
      for (int chunk = from; chunk < to; chunk++) for (int partition = 0; partition < partitions; partition++) out.accept(file.read(chunk, partition));
    };
    if (!streams) fromFile.accept(held::add);
    Consumer<Consumer<ChangeSet>> all = streams ? fromFile : held::forEach;
    Workspace space = new Workspace(streams ? 1 << 30 : 200 << 20, scratch, Pacer.NONE);
    PostTable[] tables = new PostTable[2];
    if (sharding.holdsFeeds(shard)) {
      timed("headers", () -> {
        PostTableBuilder changes = new PostTableBuilder(space);
        all.accept(set -> changes.add(set.headers()));
        tables[0] = changes.finish(Pacer.NONE);
        if (earlier != null) {
          PostTableBuilder older = new PostTableBuilder(space);
          older.add(earlier);
          tables[1] = older.finish(Pacer.NONE);
        }
      });
    }
    ShardAdvance.Slices slices = new ShardAdvance.Slices() {
      public long bytes() { return streams ? 1 << 30 : held.stream().mapToLong(set -> set.shards()[shard].length).sum(); }
      public void forEach(Consumer<Slice> out) { all.accept(set -> { if (set.shards()[shard].length > 0) out.accept(new Slice(set.shards()[shard])); }); }
      public void close() {}
    };
    timed("free", () -> store.forgetBefore(Math.max(0, store.version() - (streams ? 0 : 11))));
    ShardAdvance.Result[] result = new ShardAdvance.Result[1];
    timed("build", () -> result[0] = new ShardAdvance(store, sharding, shard, tables[0] == null ? null : new StepPosts(tables[0], tables[1]), limits, space).build(slices));
    timed("append", () -> store.appendTogether(result[0].runs(), new ByteWriter().putLong(file.bounds[to]).toArray()));
    for (PostTable table : tables) if (table != null) table.close();
  }
}
