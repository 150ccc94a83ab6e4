package feedshift.store;

import feedshift.core.Role;
import feedshift.runtime.Host;
import feedshift.views.Tables;

/** How a store node divides its heap. None of the parts grows with the data. */
final class CacheBudget {
  private CacheBudget() {}

  static long relayDuringReplay(Host host) {
    return host.heapBytes() / 12;
  }

  static long relayOnceLive(Host host) {
    return host.heapBytes() / 64;
  }

  /** For the changes that a step has fetched, and as much again for the sort of its posts. */
  static long spool(Host host, boolean isReplay) {
    return host.heapBytes() / (isReplay ? 12 : 32);
  }

  /** For all the shards that a step builds at once. A list node's heap is mostly its data. */
  static long sorting(Host host, Role role, boolean isReplay) {
    return host.heapBytes() / (isReplay && role == Role.ROW ? 3 : 8);
  }

  /** Has a live copy preload its share of half the node's cache. The rest is for cells. */
  static void grantTo(Copy copy, int copiesOnNode, Host host) {
    copy.store.cache(Tables.cache(host.cacheBytes() / 2 / copiesOnNode));
  }
}
