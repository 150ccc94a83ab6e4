package feedshift.store;

import feedshift.engine.Store;
import feedshift.liststore.ListStore;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Host;
import feedshift.views.sort.Scratch;
import java.util.function.Consumer;

/** Everything in memory, so nothing survives a restart. */
final class ListStorage implements Storage {
  private static final String SCRATCH = "list-scratch";

  private final Host host;
  private final Scratch scratch;

  ListStorage(Host host) {
    this.host = host;
    host.disk().delete(SCRATCH);
    scratch = new Scratch(host.disk().folder(SCRATCH));
  }

  @Override
  public int[] savedShards() {
    return new int[0];
  }

  @Override
  public Store open(int shard, Consumer<DamagedData> onDamage) {
    return new ListStore(host);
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
  public Scratch scratch() {
    return scratch;
  }
}
