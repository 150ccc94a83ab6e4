package feedshift.peers;

import feedshift.core.ClusterConfig;
import feedshift.core.Counters.Subject;
import feedshift.core.Dc;
import feedshift.core.Event;
import feedshift.core.EventView;
import feedshift.core.FeedKind;
import feedshift.core.Layout;
import feedshift.core.Role;
import feedshift.engine.CellSink;
import feedshift.engine.RowStore;
import feedshift.engine.RunBuilder;
import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.host.RealHost;
import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.DiskFile;
import feedshift.runtime.Pacer;
import feedshift.views.ChangeWriter;
import feedshift.views.CounterCell;
import feedshift.views.FeedCells;
import feedshift.views.PostDirectory;
import feedshift.views.ShardReader;
import feedshift.views.Tables;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Feedshift's row store together with the post directory that its feed entries point into. */
final class RowEngine implements Engine {
  private static final long MEMORY_BYTES = 64 << 20;

  /** Enough for everything, as RocksDB has. */
  private static final int CACHE_MB = 2048;

  /** A tenth of a node's period, which makes for more flushes and for shorter waits. */
  private static final Duration FLUSH_EVERY = Duration.ofSeconds(3);

  private static final double IDLE_CPU_SECONDS = 0.025;

  private final Dataset data;
  private final RealHost host;
  private final DiskFile directoryFile;
  private final ShardReader reader;
  private final Tables tables;
  private RowStore store;
  private byte[] position = {};

  RowEngine(Dataset data, Path folder) {
    this.data = data;
    int cores = Runtime.getRuntime().availableProcessors();
    ClusterConfig.Node node =
        new ClusterConfig.Node(
            "engine",
            Dc.EAST,
            List.of(Role.ROW),
            "127.0.0.1",
            0,
            0,
            null,
            folder.toString(),
            cores,
            0,
            0);
    String secret = java.util.UUID.randomUUID().toString();
    host =
        new RealHost(
            new Layout(
                new ClusterConfig(
                    ClusterConfig.FORMAT,
                    "",
                    "",
                    secret,
                    1,
                    1,
                    1,
                    1,
                    0,
                    0,
                    List.of(node.withCacheMb(CACHE_MB)))),
            0);
    directoryFile = host.disk().open("posts.directory");
    reader = new ShardReader(PostDirectory.open(1, directoryFile, 0));
    tables = reader.tables();
    store = open();
  }

  private RowStore open() {
    return RowStore.open(
        host,
        host.disk().folder("rows"),
        tables.all(),
        new RowStore.Options(MEMORY_BYTES, FLUSH_EVERY, () -> Pacer.NONE, host::crash, true));
  }

  @Override
  public Runnable bulkLoad(Batch batch) {
    return encode(batch, Long.MAX_VALUE);
  }

  @Override
  public Runnable write(Batch batch) {
    return encode(batch, 0);
  }

  private Runnable encode(Batch batch, long expectedBytes) {
    byte[] headers = headers(batch);
    List<Packed> cells = cells(batch);
    return () -> {
      while (store.isBehind()) {
        Tasks.sleep(Duration.ofMillis(1));
      }
      reader.directory().learn(headers, new IntArrayList());
      try (RunBuilder run = store.newRun(expectedBytes, Pacer.NONE)) {
        for (Table table : tables.all()) {
          CellSink out = run.table(table);
          cells
              .get(table.id())
              .forEach(in -> {
                long row = in.getLong();
                long column = in.getLong();
                int length = in.getSize();
                out.add(row, column, in.array(), in.skip(length), length);
              });
        }
        position = Keys.number(batch.to());
        store.append(run.finish(), position);
      }
      store.forgetBefore(store.version());
    };
  }

  /** Posts reach the directory in order, so a post's number is its ordinal. */
  private byte[] headers(Batch batch) {
    ChangeWriter changes = new ChangeWriter(1);
    for (int post = batch.from(); post < batch.to(); post++) {
      changes.add(new EventView().wrapNext(new ByteReader(data.bodies[post])), 0, post, false);
    }
    return changes.finish().headers();
  }

  private List<Packed> cells(Batch batch) {
    List<Packed> cells = tables.all().stream().map(_ -> new Packed()).toList();
    Function<Table, CellSink> sinks =
        table ->
            (row, column, value, offset, length) ->
                cells
                    .get(table.id())
                    .next()
                    .putLong(row)
                    .putLong(column)
                    .putSized(value, offset, length);
    ByteWriter scratch = new ByteWriter();
    for (FeedKind kind : FeedKind.values()) {
      for (Batch.Row row : batch.rows(kind)) {
        FeedCells.write(
            row.subject(), IntArrayList.wrap(row.posts()), scratch, sinks.apply(tables.feed(kind)));
      }
    }
    for (int post : batch.posts()) {
      Event event = data.posts[post];
      sinks
          .apply(tables.posts())
          .add(event.actor(), event.id(), data.bodies[post], 0, data.bodies[post].length);
      if (data.likes[post] > 0) {
        addCounters(
            event.actor(),
            event.id(),
            data.likes[post],
            sinks.apply(tables.counters(Subject.POST)));
      }
    }
    for (Batch.Row row : batch.rows(FeedKind.POSTS)) {
      addCounters(
          row.subject(), 0, Batch.counts(data, row), sinks.apply(tables.counters(Subject.USER)));
    }
    for (Batch.Row row : batch.rows(FeedKind.RESTAURANT)) {
      addCounters(
          row.subject(),
          0,
          Batch.counts(data, row),
          sinks.apply(tables.counters(Subject.RESTAURANT)));
    }
    return cells;
  }

  private static void addCounters(long row, long column, long counts, CellSink out) {
    long[] slots =
        IntStream.range(0, Counts.SLOTS).mapToLong(slot -> Counts.slot(counts, slot)).toArray();
    ByteWriter cell = new ByteWriter();
    CounterCell.write(slots, cell);
    out.add(row, column, cell.array(), 0, cell.size());
  }

  /** Waits out a flush period and any compaction, then reopens to prove that all is in files. */
  @Override
  public void settle() {
    Tasks.sleep(FLUSH_EVERY);
    Cpu cpu;
    do {
      cpu = Cpu.ofThisProcess();
      Tasks.sleep(Duration.ofSeconds(1));
    } while (cpu.seconds() > IDLE_CPU_SECONDS);
    directoryFile.sync();
    store.close();
    store = open();
    if (!Arrays.equals(store.position(), position)) {
      throw new IllegalStateException("the row store fell idle before it had saved its last batch");
    }
  }

  @Override
  public Page firstPage(long user) {
    try (Snapshot snapshot = Objects.requireNonNull(store.read(store.version()))) {
      Page page = new Page();
      page.addAll(reader.feed(snapshot, FeedKind.HOME, user, null, Page.LIMIT));
      long[] likes = new long[page.size() * Subject.POST.slots()];
      LongArrayList authors = page.authors();
      LongArrayList restaurants = page.restaurants();
      long[] authorCounts = counters(snapshot, Subject.USER, authors);
      long[] restaurantCounts = counters(snapshot, Subject.RESTAURANT, restaurants);
      for (int at = 0; at < page.size(); at++) {
        reader.counters(snapshot, Subject.POST, page.author(at), page.id(at), likes, at);
        page.setPost(
            at,
            likes[at * Subject.POST.slots()],
            reader.post(snapshot, page.author(at), page.id(at)),
            0);
        page.setCounts(
            at,
            Counts.pack(authorCounts, authors.indexOf(page.author(at)) * Subject.USER.slots()),
            Counts.pack(
                restaurantCounts,
                restaurants.indexOf(page.restaurant(at)) * Subject.RESTAURANT.slots()));
      }
      return page;
    }
  }

  private long[] counters(Snapshot snapshot, Subject subject, LongArrayList keys) {
    long[] counts = new long[keys.size() * subject.slots()];
    for (int i = 0; i < keys.size(); i++) {
      reader.counters(snapshot, subject, keys.getLong(i), 0, counts, i);
    }
    return counts;
  }

  @Override
  public void close() {
    store.close();
    directoryFile.close();
    host.close();
  }
}
