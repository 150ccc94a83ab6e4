package feedshift.engine;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import feedshift.runtime.ForwardingDisk;
import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new file is cached from what its writer has kept, and a digest still reads the disk. */
class WrittenBlocksTest {
  private static final int ROWS = 12_000;
  private static final int VALUE_BYTES = 1000;
  private static final long TABLE_BYTES = (long) ROWS * VALUE_BYTES;
  private static final List<Table> TABLES =
      List.of(
          new Table(0, "by row", true, Counting.SUM), new Table(1, "by cell", false, Counting.SUM));

  private final SimWorld world = new SimWorld(1);
  private long scannedBytes;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aReadGivesTheBytesThatWereKeptAndNoOthers(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    byte[] file = new byte[3 << 20];
    random.nextBytes(file);
    WrittenBlocks blocks = new WrittenBlocks(Long.MAX_VALUE);
    BitSet kept = new BitSet();
    for (int at = 0, length; at < file.length; at += length) {
      length = Math.min(1 + random.nextInt(200_000), file.length - at);
      if (random.nextInt(4) > 0) {
        blocks.add(at, file, at, length);
        kept.set(at, at + length);
      }
    }

    for (int read = 0; read < 300; read++) {
      int at = random.nextInt(file.length);
      byte[] into = new byte[Math.min(1 + random.nextInt(300_000), file.length - at)];
      boolean isKept = kept.nextClearBit(at) >= at + into.length;
      assertThat(blocks.read(at, into, into.length)).isEqualTo(isKept);
      if (isKept) {
        assertThat(into).isEqualTo(Arrays.copyOfRange(file, at, at + into.length));
      }
    }
  }

  @Test
  void cachingANewFileHardlyReadsItAndAScanReadsAllOfIt() {
    RowStore store = writeStore(1024);
    assertThat(scannedBytes).isLessThan(TABLE_BYTES / 10);
    checkFromCache(store);

    scannedBytes = 0;
    try (Snapshot snapshot = store.read(store.version())) {
      TABLES.forEach(table -> snapshot.scan(table, (_, _, _, _, _) -> {}, Pacer.NONE));
    }
    assertThat(scannedBytes).isGreaterThan(2 * TABLE_BYTES);
  }

  @Test
  void whatASmallHeapCannotKeepComesFromTheDisk() {
    RowStore store = writeStore(96);
    assertThat(store.isCached()).isFalse();
    world.runFor(Duration.ofSeconds(5));
    assertThat(store.isCached()).isTrue();
    assertThat(scannedBytes).isGreaterThan(TABLE_BYTES);
    checkFromCache(store);
  }

  private RowStore writeStore(long heapMb) {
    world.setMachine(2, heapMb << 20);
    Host host = Counting.withCache(world.host(0), 64 << 20);
    RowStore store =
        RowStore.open(
            host,
            new WatchedDisk(host.disk()),
            TABLES,
            new RowStore.Options(0, Duration.ofSeconds(30), () -> Pacer.NONE, _ -> {}));
    store.cache(TABLES.stream().map(table -> new HotTable(table, 1)).toList());
    try (RunBuilder run = store.newRun(Long.MAX_VALUE, Pacer.NONE)) {
      for (Table table : TABLES) {
        CellSink cells = run.table(table);
        for (int row = 0; row < ROWS; row++) {
          cells.add(row, 0, valueOf(row), 0, VALUE_BYTES);
        }
      }
      store.append(run.finish(), new byte[] {1});
    }
    return store;
  }

  private static byte[] valueOf(int row) {
    byte[] value = new byte[VALUE_BYTES];
    Arrays.fill(value, (byte) row);
    return value;
  }

  private void checkFromCache(RowStore store) {
    NodeCache cache = NodeCache.of(world.host(0));
    long before = cache.fileReads.sum();
    for (Table table : TABLES) {
      for (int row = 0; row < ROWS; row += 97) {
        assertThat(Counting.read(store, table, store.version(), row))
            .isEqualTo((row & 0xff) * 0x0101010101010101L);
      }
    }
    assertThat(cache.fileReads.sum()).isEqualTo(before);
  }

  private final class WatchedDisk extends ForwardingDisk {
    WatchedDisk(Disk inner) {
      super(inner);
    }

    @Override
    public Disk folder(String name) {
      return new WatchedDisk(inner.folder(name));
    }

    @Override
    public DiskFile open(String name) {
      return new File(inner.open(name)) {
        @Override
        public void write(long position, byte[] from, int offset, int length) {
          inner.write(position, from, offset, length);
        }

        @Override
        public void writeUncached(long position, byte[] from, int offset, int length) {
          inner.writeUncached(position, from, offset, length);
        }

        @Override
        public void readUncached(long position, byte[] into, int offset, int length) {
          scannedBytes += length;
          inner.readUncached(position, into, offset, length);
        }
      };
    }
  }
}
