package feedshift.views.sort;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import feedshift.engine.CacheLoans;
import feedshift.engine.CellSink;
import feedshift.engine.HotTable;
import feedshift.engine.RowStore;
import feedshift.engine.RunBuilder;
import feedshift.engine.Table;
import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimDisk;
import feedshift.simhost.SimWorld;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Sorted runs stay in the cache's unused memory, and reach the disk only if the cache wants it. */
class HeldBlocksTest {
  private static final int CACHE_BYTES = 8 << 20;
  private static final int MOST_BLOCK_BYTES = 100_000;
  private static final Table TABLE = new Table(0, "hot", false, (Table.CellMerger) (_, _, _) -> {});

  /** A node with a scratch file on one disk, and a store that fills its cache on another. */
  private static final class Node {
    final SplittableRandom random;
    final SimDisk scratchDisk;
    final Host host;
    final RowStore store;
    final ScratchFile file;
    final ScratchFile.Writer writer;
    final List<byte[]> blocks = new ArrayList<>();

    Node(long seed) {
      SimWorld world = new SimWorld(seed);
      random = new SplittableRandom(seed);
      scratchDisk = world.disk(1);
      Host own = world.host(0);
      host =
          (Host)
              Proxy.newProxyInstance(
                  Host.class.getClassLoader(),
                  new Class<?>[] {Host.class},
                  (_, method, arguments) ->
                      method.getName().equals("cacheBytes")
                          ? (Object) (long) CACHE_BYTES
                          : method.invoke(own, arguments));
      store =
          RowStore.open(
              host,
              host.disk(),
              List.of(TABLE),
              new RowStore.Options(0, Duration.ofSeconds(30), () -> Pacer.NONE, _ -> {}));
      store.cache(List.of(new HotTable(TABLE, 1)));
      file = new Scratch(scratchDisk, CacheLoans.of(host)).newFile();
      writer = file.new Writer(random.nextInt(4 * MOST_BLOCK_BYTES));
    }

    void append(int count) {
      for (int i = 0; i < count; i++) {
        blocks.add(new byte[1 + random.nextInt(MOST_BLOCK_BYTES >> random.nextInt(4))]);
        random.nextBytes(blocks.getLast());
        writer.append(blocks.getLast(), blocks.getLast().length);
      }
      writer.flush();
    }

    void fillCache(int kibibytes) {
      try (RunBuilder run = store.newRun(Long.MAX_VALUE, Pacer.NONE)) {
        CellSink cells = run.table(TABLE);
        for (int row = 0; row < kibibytes; row++) {
          cells.add(row, 0, new byte[1000], 0, 1000);
        }
        store.append(run.finish(), new byte[] {1});
      }
    }

    ScratchFile.Reader reader(int from, int to) {
      return file.new Reader(from, to, random.nextInt(900_000));
    }

    void check(ScratchFile.Reader reader, int from, int to) {
      byte[] buffer = new byte[MOST_BLOCK_BYTES];
      for (int block = from; block < to; block++) {
        int length = reader.read(buffer);
        assertThat(Arrays.equals(buffer, 0, length, blocks.get(block), 0, blocks.get(block).length))
            .as("block %d", block)
            .isTrue();
      }
    }

    boolean isAllRepaid() {
      return CacheLoans.of(host).borrow(CACHE_BYTES, CacheLoans.Loan::close) != null;
    }
  }

  @Example
  void blocksThatFitNeverReachTheDiskAndFreeTheirMemoryAsTheyAreRead() {
    Node node = new Node(1);
    node.append(100);
    assertThat(node.scratchDisk.size("0")).isZero();
    assertThat(node.isAllRepaid()).isFalse();

    node.check(node.reader(0, 100), 0, 100);
    assertThat(node.isAllRepaid()).isTrue();
  }

  @Example
  void closingRepaysWhatWasNotRead() {
    Node node = new Node(1);
    node.append(100);
    node.file.close();
    assertThat(node.isAllRepaid()).isTrue();
  }

  @Property(tries = 60)
  void everyBlockComesBackWheneverTheCacheRecallsItsMemory(@ForAll long seed) {
    Node node = new Node(seed);
    for (int round = 0; round < 3; round++) {
      node.append(node.random.nextInt(2, 300));
      node.fillCache(node.random.nextInt(1500));
    }
    int middle = node.blocks.size() / 2;
    int end = node.blocks.size();
    ScratchFile.Reader first = node.reader(0, middle);
    ScratchFile.Reader second = node.reader(middle, end);
    node.check(first, 0, middle / 2);
    node.check(second, middle, middle + 1);
    node.fillCache(node.random.nextInt(6000));
    node.check(second, middle + 1, end);
    node.check(first, middle / 2, middle);
  }

  @Example
  void aRecallThatFindsTheDiskFullFailsTheSortAndNotTheCache() {
    Node node = new Node(1);
    node.append(200);
    node.scratchDisk.setCapacity(0);

    node.fillCache(7500);

    assertThat(node.store.isCached()).isTrue();
    assertThatThrownBy(() -> node.check(node.reader(0, 200), 0, 200))
        .isInstanceOf(UncheckedIOException.class);
  }

  @Property(tries = 20)
  void aCopyForRandomReadsGivesWayToTheCacheAtAnyTime(@ForAll long seed) {
    Node node = new Node(seed);
    byte[] original = new byte[CACHE_BYTES / 2];
    node.random.nextBytes(original);
    int[] stepsToRecall = {node.random.nextInt(8)};
    Pacer filling = () -> node.fillCache(stepsToRecall[0]-- == 0 ? 7000 : 0);
    CacheLoans loans = CacheLoans.of(node.host);
    try (RandomReads reads =
        new RandomReads(MemorySegment.ofArray(original)).copyWith(loans, filling)) {
      byte[] read = new byte[original.length];
      reads.read(0, read, read.length);
      assertThat(Arrays.equals(read, original)).isTrue();
      assertThat(reads.unchecked().isNative()).isEqualTo(stepsToRecall[0] >= 0);

      node.fillCache(7000);

      assertThat(reads.unchecked().isNative()).isFalse();
      Arrays.fill(read, (byte) 0);
      reads.read(0, read, read.length);
      assertThat(Arrays.equals(read, original)).isTrue();
    }
  }
}
