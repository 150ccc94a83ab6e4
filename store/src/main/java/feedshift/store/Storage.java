package feedshift.store;

import feedshift.core.Layout;
import feedshift.core.Role;
import feedshift.engine.Store;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.Host;
import feedshift.views.ShardReader;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Where a node keeps its post directory and its copies: all that differs between the two stores.
 */
interface Storage extends AutoCloseable {
  static Storage open(Role role, Host host, Layout layout, Throttle throttle) {
    return role == Role.LIST
        ? new ListStorage(host, layout)
        : new RowStorage(host, layout, throttle);
  }

  /** The node's directory, and the tables that refer to it. */
  ShardReader reader();

  /** The shards that an earlier run of this node left behind. */
  int[] savedShards();

  /** Opens a shard's saved store, or an empty one. */
  Store open(int shard, Consumer<DamagedData> onDamage);

  /** Whether an open shard needs no verification before it serves. */
  boolean isVouched(int shard);

  /** Remembers that until the shard is erased. A crash may forget it sooner. */
  void vouchFor(int shard);

  /** Forgets a shard whose store is closed. */
  void erase(int shard);

  /** A folder for a replay's overflow, or null if there is no disk. */
  @Nullable Disk scratch();

  /** Forgets the directory, once no store is open. */
  @Override
  void close();
}
