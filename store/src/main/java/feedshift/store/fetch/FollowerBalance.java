package feedshift.store.fetch;

import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * Shares each partition's chunks between its two followers, by how fast their nodes have last
 * answered. Otherwise one starved log node would set the time of every row node's fetch. See
 * journal/move-pipeline.md.
 */
final class FollowerBalance {
  private static final int FIRST = 1;
  private static final int SECOND = 2;

  /** A slow follower still gets this share, which shows when it has recovered. */
  private static final double LEAST_SHARE = 0.1;

  private final Layout layout;
  private final Dc dc;
  private final Int2LongMap nanosByNode = new Int2LongOpenHashMap();

  /** For each partition, how many chunks its first follower is owed. */
  private final double[] owed;

  FollowerBalance(Layout layout, Dc dc) {
    this.layout = layout;
    this.dc = dc;
    owed = new double[layout.partitions()];
  }

  /** The replica to ask for the partition's next chunk. */
  int next(int partition) {
    int[] nodes = layout.logReplicas(dc, partition);
    double first = (double) nanosByNode.get(nodes[FIRST]);
    double second = (double) nanosByNode.get(nodes[SECOND]);
    double share = first == 0 || second == 0 ? 0.5 : second / (first + second);
    owed[partition] += Math.clamp(share, LEAST_SHARE, 1 - LEAST_SHARE);
    if (owed[partition] < 1) {
      return SECOND;
    }
    owed[partition]--;
    return FIRST;
  }

  void answered(int partition, int replica, long nanos) {
    nanosByNode.put(layout.logReplicas(dc, partition)[replica], nanos);
  }
}
