package feedshift.gateway.erase;

import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.status.StatusBoard;
import java.time.Duration;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the store nodes that may be stopped for good: list nodes and drained row nodes on which
 * control has no copy. Any other row node may come back with files, whatever control's plan says.
 */
final class RetiredStores {
  private static final Duration STALE = Duration.ofSeconds(3);

  private RetiredStores() {}

  /** Those of the gateway's data center. It names none unless control has answered lately. */
  static int[] knownTo(GatewayNode gateway) {
    StatusBoard.Seen seen = gateway.status().latest();
    if (seen == null || gateway.host().nanoTime() - seen.atNanos() > STALE.toNanos()) {
      return new int[0];
    }
    BitSet holders = new BitSet();
    Stream.concat(seen.status().shards().stream(), seen.status().sourceShards().stream())
        .flatMapToInt(shard -> IntStream.of(shard.holders()))
        .forEach(holders::set);
    Layout layout = gateway.layout();
    return IntStream.of(layout.allStoreNodes(gateway.dc()))
        .filter(node -> !holders.get(node))
        .filter(node -> !layout.config().activeRoles(layout.node(node)).contains(Role.ROW))
        .toArray();
  }
}
