package feedshift.store.fetch;

import feedshift.core.api.FlowApi.Pace;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Shares each partition's chunks among its replicas, by the pace that their machines can spare and
 * by how fast they have last answered. Otherwise the busiest log machine would set the time of
 * every write, and a starved one that of every row node's fetch. See
 * journal/chunks-from-idle-machines.md.
 */
final class ReplicaBalance {
  private static final int LEADER = 0;

  /** Writes slow down steeply as a machine fills, so a tenth less pace halves the weight. */
  private static final int PACE_EXPONENT = 6;

  /** Against the best replica's. A slow one still gets chunks, which show when it has recovered. */
  private static final double LEAST_WEIGHT = 0.04;

  private final Layout layout;
  private final Dc dc;
  private final Int2LongMap nanosByNode = new Int2LongOpenHashMap();
  private final Int2DoubleMap paceByNode = new Int2DoubleOpenHashMap();

  /** For each partition, how many chunks each replica is owed. */
  private final double[][] owed;

  ReplicaBalance(Layout layout, Dc dc) {
    this.layout = layout;
    this.dc = dc;
    owed = new double[layout.partitions()][Layout.RAFT_REPLICAS];
  }

  /** The replica to ask for the partition's next chunk. */
  int next(int partition) {
    int[] nodes = layout.logReplicas(dc, partition);
    // A node that has told its pace follows elsewhere, so it is no more a leader than the others.
    int first = paceByNode.containsKey(nodes[LEADER]) ? LEADER : LEADER + 1;
    double[] weights = weightsOf(Arrays.copyOfRange(nodes, first, nodes.length));
    double sum = Arrays.stream(weights).sum();
    double[] chunks = owed[partition];
    int chosen = first;
    for (int replica = first; replica < nodes.length; replica++) {
      chunks[replica] += weights[replica - first] / sum;
      chosen = chunks[replica] >= chunks[chosen] ? replica : chosen;
    }
    chunks[chosen]--;
    return chosen;
  }

  /** Paces and times each count only once all of these nodes' are known. */
  private double[] weightsOf(int[] nodes) {
    boolean knowsPaces = Arrays.stream(nodes).allMatch(paceByNode::containsKey);
    boolean knowsTimes = Arrays.stream(nodes).allMatch(node -> nanosByNode.get(node) > 0);
    double[] weights = new double[nodes.length];
    for (int i = 0; i < nodes.length; i++) {
      double room = knowsPaces ? Math.pow(paceByNode.get(nodes[i]), PACE_EXPONENT) : 1;
      weights[i] = knowsTimes ? room / (double) nanosByNode.get(nodes[i]) : room;
    }
    double least = LEAST_WEIGHT * Arrays.stream(weights).max().orElseThrow();
    return Arrays.stream(weights).map(weight -> Math.max(weight, least)).toArray();
  }

  void answered(int partition, int replica, long nanos) {
    nanosByNode.put(layout.logReplicas(dc, partition)[replica], nanos);
  }

  /** Notes the pace that came with a chunk. Other relays pass it on too, so it is always fresh. */
  void heard(@Nullable Pace pace) {
    if (pace != null) {
      paceByNode.put(pace.node(), pace.share());
    }
  }
}
