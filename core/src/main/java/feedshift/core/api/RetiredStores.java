package feedshift.core.api;

import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the store nodes that may be stopped for good: list nodes and drained row nodes on which
 * control has no copy. Any other row node may come back with files, whatever control's plan says.
 */
public final class RetiredStores {
  private RetiredStores() {}

  public static int[] in(ControlApi.Status status, Layout layout, Dc dc) {
    BitSet holders = new BitSet();
    Stream.concat(status.shards().stream(), status.sourceShards().stream())
        .flatMapToInt(shard -> IntStream.of(shard.holders()))
        .forEach(holders::set);
    return IntStream.of(layout.allStoreNodes(dc))
        .filter(node -> !holders.get(node))
        .filter(node -> !layout.config().activeRoles(layout.node(node)).contains(Role.ROW))
        .toArray();
  }
}
