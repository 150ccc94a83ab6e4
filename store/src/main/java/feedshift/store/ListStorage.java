package feedshift.store;

import feedshift.core.Layout;
import feedshift.engine.Store;
import feedshift.liststore.ListStore;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.Host;
import feedshift.views.PostDirectory;
import feedshift.views.ShardReader;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Everything in memory, so nothing survives a restart. */
final class ListStorage implements Storage {
  private final Host host;
  private final ShardReader reader;

  ListStorage(Host host, Layout layout) {
    this.host = host;
    reader = new ShardReader(PostDirectory.inMemory(layout.streams()));
  }

  @Override
  public ShardReader reader() {
    return reader;
  }

  @Override
  public int[] savedShards() {
    return new int[0];
  }

  @Override
  public Store open(int shard, Consumer<DamagedData> onDamage) {
    return new ListStore(host, reader.tables());
  }

  /** The list store has one copy, so it cannot wait for a comparison. */
  @Override
  public boolean isVouched(int shard) {
    return true;
  }

  @Override
  public void vouchFor(int shard) {}

  @Override
  public void erase(int shard) {}

  @Override
  public @Nullable Disk scratch() {
    return null;
  }

  @Override
  public void close() {}
}
