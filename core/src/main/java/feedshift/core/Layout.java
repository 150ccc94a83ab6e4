package feedshift.core;

import feedshift.runtime.Bytes;
import java.util.List;
import java.util.stream.IntStream;

/** Which partition and shard hold a subject, and which nodes hold those. */
public final class Layout {
  public static final int RAFT_REPLICAS = 3;

  private static final long SHORT_CUT_MILLIS = 50;
  private static final long MOST_SLACK_MILLIS = 450;

  private final int partitions;
  private final int shards;
  private volatile ClusterConfig config;
  private volatile int[][][] nodesByDcAndRole;

  public Layout(ClusterConfig config) {
    partitions = config.partitions();
    shards = config.shards();
    this.config = config;
    nodesByDcAndRole = index(config);
  }

  /**
   * Takes over a new version of the cluster file: tokens, certificates, addresses, and further row
   * nodes or gateways. Throws {@link ClusterFile.Invalid} for a change that a running node cannot
   * follow.
   */
  public void update(ClusterConfig next) {
    ClusterRules.checkChange(config, next);
    config = next; // first, so that whoever sees a new number can look it up
    nodesByDcAndRole = index(next);
  }

  private static int[][][] index(ClusterConfig config) {
    List<ClusterConfig.Node> nodes = config.nodes();
    int[][][] index = new int[Dc.values().length][Role.values().length][];
    for (Dc dc : Dc.values()) {
      for (Role role : Role.values()) {
        index[dc.ordinal()][role.ordinal()] =
            IntStream.range(0, nodes.size())
                .filter(
                    n -> nodes.get(n).dc() == dc && config.activeRoles(nodes.get(n)).contains(role))
                .toArray();
      }
    }
    return index;
  }

  /** Whether this node's file has the node, which another may have learned of first. */
  public boolean knows(int node) {
    return node >= 0 && node < config.nodes().size();
  }

  /** Also for a node that this node's file does not have yet. */
  public String nameOf(int node) {
    return knows(node) ? node(node).name() : "node " + node;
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
    return partitions;
  }

  public int shards() {
    return shards;
  }

  /**
   * What the heartbeats around control, and the limits that depend on them, are lengthened by. A
   * large cluster has rare cuts to spare control's leader, which frequent heartbeats would undo.
   */
  public long slackMillis() {
    return Math.clamp(config.cutIntervalMs() - SHORT_CUT_MILLIS, 0, MOST_SLACK_MILLIS);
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

  /**
   * The nodes with a role, in the file's order, less drained row nodes. Callers do not change the
   * array.
   */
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
   * Where a shard's row replicas start out; from then on control's records say where they are. The
   * row nodes form whole copies of the data, and element k belongs to copy k, so a page that keeps
   * to one copy touches few nodes.
   */
  public int[] rowNodes(Dc dc, int shard) {
    int[] nodes = nodes(dc, Role.ROW);
    int copies = config.rowCopies();
    return IntStream.range(0, copies)
        .map(copy -> nodes[copy + copies * (shard % Math.ceilDiv(nodes.length - copy, copies))])
        .toArray();
  }
}
