package feedshift.store;

import feedshift.core.Layout;
import feedshift.core.Role;
import feedshift.engine.RowStore;
import feedshift.engine.Store;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import feedshift.runtime.Host;
import feedshift.views.PostDirectory;
import feedshift.views.ShardReader;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A folder with the post directory's file, and a row store for each shard. */
final class RowStorage implements Storage {
  private static final Logger LOG = LoggerFactory.getLogger(RowStorage.class);
  private static final String DIRECTORY = "posts.directory";
  private static final String SCRATCH = "scratch";
  private static final String SHARD = "shard-";
  private static final String VERIFIED = "verified-";

  /** Bounds how much of the log a restarted node replays. */
  private static final Duration FLUSH_EVERY = Duration.ofSeconds(30);

  private final Host host;
  private final Layout layout;
  private final Throttle throttle;
  private final Disk folder;
  private final DiskFile directoryFile;
  private final ShardReader reader;
  private final long memoryPerShard;

  /** The node's own storage. */
  RowStorage(Host host, Layout layout, Throttle throttle) {
    this(host, layout, throttle, host.disk().folder("rows"), memoryPerShard(host, layout));
  }

  RowStorage(Host host, Layout layout, Throttle throttle, Disk folder, long memoryPerShard) {
    this.host = host;
    this.layout = layout;
    this.throttle = throttle;
    this.folder = folder;
    this.memoryPerShard = memoryPerShard;
    folder.delete(SCRATCH);
    directoryFile = folder.open(DIRECTORY);
    try {
      reader =
          new ShardReader(
              PostDirectory.open(
                  layout.streams(), directoryFile, CacheBudget.directoryDuringReplay(host)));
      folder.sync();
    } catch (RuntimeException e) {
      // On a full disk, this is tried again many times a second.
      directoryFile.close();
      throw e;
    }
  }

  private static long memoryPerShard(Host host, Layout layout) {
    int nodesPerCopy =
        layout.nodes(layout.node(host.node()).dc(), Role.ROW).length / layout.config().rowCopies();
    return host.heapBytes() / 24 / Math.ceilDiv(layout.shards(), nodesPerCopy);
  }

  @Override
  public ShardReader reader() {
    return reader;
  }

  @Override
  public int[] savedShards() {
    List<String> names = folder.list();
    return IntStream.range(0, layout.shards())
        .filter(shard -> names.contains(SHARD + shard))
        .toArray();
  }

  @Override
  public Store open(int shard, Consumer<DamagedData> onDamage) {
    if (!folder.list().contains(SHARD + shard)) {
      forgetVerification(shard);
    }
    try {
      return openChecked(shard, onDamage);
    } catch (DamagedData e) {
      LOG.warn("shard {} will be replayed from the log: {}", shard, e.getMessage());
      erase(shard);
      return openChecked(shard, onDamage);
    }
  }

  private Store openChecked(int shard, Consumer<DamagedData> onDamage) {
    Store store =
        RowStore.open(
            host,
            new AfterDirectory(folder.folder(SHARD + shard), directoryFile),
            reader.tables().all(),
            new RowStore.Options(
                memoryPerShard, FLUSH_EVERY, () -> throttle.pacer(() -> false), onDamage, true));
    if (Mark.of(store, layout).directorySize() > reader.directory().size()) {
      store.close();
      throw new DamagedData("it refers to posts that the directory has lost");
    }
    return store;
  }

  @Override
  public boolean isVouched(int shard) {
    return folder.list().contains(VERIFIED + shard);
  }

  @Override
  public void vouchFor(int shard) {
    try {
      folder.open(VERIFIED + shard).close();
    } catch (UncheckedIOException e) {
      LOG.warn("shard {} will be verified again after a restart: {}", shard, e.getMessage());
    }
  }

  private void forgetVerification(int shard) {
    if (isVouched(shard)) {
      folder.delete(VERIFIED + shard);
      folder.sync();
    }
  }

  @Override
  public void erase(int shard) {
    forgetVerification(shard);
    folder.delete(SHARD + shard);
    // Durably, or a crash could bring the shard back beside a directory with other ordinals.
    folder.sync();
  }

  @Override
  public Disk scratch() {
    return folder.folder(SCRATCH);
  }

  @Override
  public void close() {
    directoryFile.close();
    folder.delete(DIRECTORY);
    folder.sync();
  }

  /** Syncs the directory before a manifest replaces the last, since feed files refer to it. */
  private record AfterDirectory(Disk disk, DiskFile directory) implements Disk {
    @Override
    public void rename(String from, String to) {
      directory.sync();
      disk.rename(from, to);
    }

    @Override
    public Disk folder(String name) {
      return disk.folder(name);
    }

    @Override
    public List<String> list() {
      return disk.list();
    }

    @Override
    public DiskFile open(String name) {
      return disk.open(name);
    }

    @Override
    public void delete(String name) {
      disk.delete(name);
    }

    @Override
    public void sync() {
      disk.sync();
    }

    @Override
    public long freeBytes() {
      return disk.freeBytes();
    }
  }
}
