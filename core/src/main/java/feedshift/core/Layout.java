package feedshift.core;

import feedshift.runtime.Bytes;
import java.util.stream.IntStream;

/** Which partition and shard hold a subject, and which nodes hold those. */
public final class Layout {
  public static final int RAFT_REPLICAS = 3;

  private final ClusterConfig config;
  private final int[][][] nodesByDcAndRole = new int[Dc.values().length][Role.values().length][];

  public Layout(ClusterConfig config) {
    this.config = config;
    for (Dc dc : Dc.values()) {
      for (Role role : Role.values()) {
        nodesByDcAndRole[dc.ordinal()][role.ordinal()] =
            IntStream.range(0, config.nodes().size())
                .filter(n -> node(n).dc() == dc && node(n).roles().contains(role))
                .toArray();
      }
    }
  }

  /** Places a user or restaurant in one of {@code count} partitions or shards. */
  public static int bucket(long subject, int count) {
    return (int) (((Bytes.mix(subject) >>> 32) * count) >>> 32);
  }

  public ClusterConfig config() {
    return config;
  }

  public ClusterConfig.Node node(int node) {
    return config.nodes().get(node);
  }

  public int partitions() {
    return config.partitions();
  }

  public int shards() {
    return config.shards();
  }

  public int partitionOf(long actor) {
    return bucket(actor, partitions());
  }

  public int shardOf(long subject) {
    return bucket(subject, shards());
  }

  /** A stream is the events of one partition with one home. Both data centers number them alike. */
  public int stream(Dc home, int partition) {
    return home.ordinal() * partitions() + partition;
  }

  public int streams() {
    return 2 * partitions();
  }

  /** The nodes with a role, in the file's order. Callers do not change the array. */
  public int[] nodes(Dc dc, Role role) {
    return nodesByDcAndRole[dc.ordinal()][role.ordinal()];
  }

  /** A partition's replicas, the preferred leader first. */
  public int[] logReplicas(Dc dc, int partition) {
    int[] nodes = nodes(dc, Role.LOG);
    int first = (int) ((long) partition * nodes.length / Math.min(partitions(), nodes.length));
    return IntStream.range(first, first + RAFT_REPLICAS)
        .map(i -> nodes[i % nodes.length])
        .toArray();
  }

  public int listNode(Dc dc, int shard) {
    int[] nodes = nodes(dc, Role.LIST);
    return nodes[shard % nodes.length];
  }

  /**
   * A shard's row replicas. The row nodes form whole copies of the data, and element k belongs to
   * copy k, so a page that keeps to one copy touches few nodes.
   */
  public int[] rowNodes(Dc dc, int shard) {
    int[] nodes = nodes(dc, Role.ROW);
    int copies = config.rowCopies();
    return IntStream.range(0, copies)
        .map(copy -> nodes[copy + copies * (shard % Math.ceilDiv(nodes.length - copy, copies))])
        .toArray();
  }
}
