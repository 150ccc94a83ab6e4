package feedshift.log;

import feedshift.core.Dc;
import feedshift.core.Layout;
import feedshift.core.LogApi.Place;
import feedshift.core.Role;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;

/**
 * One partition, as this node sees it.
 *
 * @param upkeep the node's thread for jobs that take minutes, so that no shared thread is held up
 */
record Partition(Host host, Layout layout, int number, Dc home, LogMetrics metrics, Loop upkeep) {
  Dc remote() {
    return home.other();
  }

  long homePosition(Place place) {
    return place.position(home);
  }

  long mirroredPosition(Place place) {
    return place.position(remote());
  }

  /** This replica's part of one {@code divisor}th of the heap, which the node's replicas share. */
  long heapShare(int divisor) {
    int replicas =
        Math.ceilDiv(
            layout.partitions() * Layout.RAFT_REPLICAS, layout.nodes(home, Role.LOG).length);
    return host.heapBytes() / divisor / replicas;
  }
}
