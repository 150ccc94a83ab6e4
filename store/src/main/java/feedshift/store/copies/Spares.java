package feedshift.store.copies;

import feedshift.core.api.ControlApi;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The shards of which a list node can hold only a spare copy. Control names them, since its {@code
 * list_copies} may differ from this node's. The loop changes this, and any thread reads it.
 */
public final class Spares {
  private volatile BitSet shards;
  private volatile BitSet alone = new BitSet();

  /** Takes those of the node's own file, since control of a release before 0.13.0 names none. */
  Spares(BitSet shards) {
    this.shards = shards;
  }

  /** A shard stays a spare, since a new leader may name none and leave the old plan in force. */
  public void follow(ControlApi.@Nullable Spares named) {
    BitSet all = (BitSet) shards.clone();
    BitSet needed = new BitSet();
    if (named != null) {
      IntStream.of(named.shards()).forEach(all::set);
      IntStream.of(named.alone()).forEach(needed::set);
    }
    shards = all;
    alone = needed;
  }

  boolean has(int shard) {
    return shards.get(shard);
  }

  /** Whether the shard's reads have no live copy but this spare. */
  public boolean isAlone(int shard) {
    return alone.get(shard);
  }
}
