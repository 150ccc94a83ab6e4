package feedshift.engine;

import feedshift.runtime.ByteReader;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Pacer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;

/** The row store on real files and threads, for {@link Yardstick}. */
final class RowContender implements Yardstick.Contender {
  private static final int CHUNK_BYTES = 512;
  private static final Table.CellMerger NEWER =
      (_, newer, out) -> out.put(newer.array(), newer.position(), newer.remaining());
  private static final Table.CellMerger ADD =
      (older, newer, out) -> out.putVarLong(older.getVarLong() + newer.getVarLong());
  private static final ThreadLocal<ByteWriter> ROW = ThreadLocal.withInitial(ByteWriter::new);
  private static final Table FEEDS =
      new Table(0, "feeds", true, (Table.RowMerger) RowContender::join);
  private static final Table COUNTERS = new Table(1, "counters", false, ADD);
  private static final Table BODIES = new Table(2, "bodies", false, NEWER);
  private static final byte[] ONE = {1};

  private static final int VERSIONS_KEPT = 40;

  private final ThreadedStore threaded;
  private final Store store;

  RowContender(Path folder) {
    threaded = new ThreadedStore(folder, List.of(FEEDS, COUNTERS, BODIES), 16 << 20);
    store = threaded.store;
  }

  private static void join(long row, List<Table.RowPart> parts, CellSink out) {
    ByteWriter all = ROW.get().clear();
    for (Table.RowPart part : parts) {
      do {
        ByteReader chunk = part.value();
        all.put(chunk.array(), chunk.position(), chunk.remaining());
      } while (part.next());
    }
    for (int at = 0; at < all.size(); at += CHUNK_BYTES) {
      out.add(row, at / CHUNK_BYTES, all.array(), at, Math.min(CHUNK_BYTES, all.size() - at));
    }
  }

  @Override
  public void load(Yardstick.Batch batch) {
    append(batch, Long.MAX_VALUE);
  }

  @Override
  public void write(Yardstick.Batch batch) {
    append(batch, 0);
  }

  private void append(Yardstick.Batch batch, long expectedBytes) {
    try (RunBuilder run = store.newRun(expectedBytes, Pacer.NONE)) {
      CellSink out = run.table(FEEDS);
      for (long feed : batch.feeds()) {
        out.add(
            feed,
            0,
            Yardstick.ENTRIES,
            Yardstick.valueStart(feed ^ batch.bodies()[0]),
            batch.feedBytes());
      }
      out = run.table(COUNTERS);
      for (long counter : batch.counters()) {
        out.add(counter, 0, ONE, 0, 1);
      }
      out = run.table(BODIES);
      for (long post : batch.bodies()) {
        out.add(post, 0, Yardstick.TEXT, Yardstick.valueStart(post), Yardstick.bodyBytes(post));
      }
      threaded.append(run.finish(), VERSIONS_KEPT);
    }
  }

  @Override
  public void settle() {
    threaded.settle();
  }

  @Override
  public long page(long feed, long[] bodies, long[] counters) {
    long sum = 0;
    try (Snapshot snapshot = store.read(store.version())) {
      for (Cells part : snapshot.row(FEEDS, feed)) {
        do {
          sum += part.value().remaining();
        } while (part.next() && part.row() == feed);
      }
      for (long post : bodies) {
        sum += snapshot.get(BODIES, post, 0).remaining();
      }
      for (long counter : counters) {
        sum += snapshot.get(COUNTERS, counter, 0).getVarLong();
      }
    }
    return sum;
  }

  /** Appends 50 million identities, and then looks up absent ones. */
  static void timeIdentityIndex(Path folder) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    byte[] value = new byte[13];
    try (RowContender engine = new RowContender(folder)) {
      Store store = engine.store;
      for (int batch = 0; batch < 5000; batch++) {
        RunBuilder run = store.newRun(0, Pacer.NONE);
        CellSink out = run.table(BODIES);
        for (long actor :
            random.longs(10_000, 0, 1_000_000).map(Yardstick::key).sorted().distinct().toArray()) {
          out.add(actor, random.nextLong() >>> 1, value, 0, value.length);
        }
        engine.threaded.append(run.finish(), VERSIONS_KEPT);
      }
      engine.settle();
      long disk = Yardstick.diskBytes(folder);
      System.out.printf(
          "files: %d MB, heap: %d MB%n", disk / 1_000_000, (store.bytes() - disk) / 1_000_000);
      for (int round = 0; round < 3; round++) {
        long start = System.nanoTime();
        int found = 0;
        try (Snapshot snapshot = store.read(store.version())) {
          for (int i = 0; i < 2_000_000; i++) {
            long actor = Yardstick.key(random.nextInt(1_000_000));
            found += snapshot.get(BODIES, actor, random.nextLong() >>> 1) == null ? 0 : 1;
          }
        }
        System.out.printf(
            "miss: %d ns, %d found%n", (System.nanoTime() - start) / 2_000_000, found);
      }
    }
  }

  @Override
  public void close() {
    threaded.close();
  }
}
