package feedshift.core;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster file, which every node reads. A node's number is its place in {@code nodes}.
 *
 * @param secret proves to a node that a peer belongs to the cluster
 * @param partitions log partitions in each data center; fixed for the cluster's life
 * @param shards shards in each data center; fixed for the cluster's life
 * @param rowCopies replicas of each shard in the row store, at least 3
 * @param cutIntervalMs the least time between two cuts
 * @param listLatencyMicros injected per connect and per read of the list store; 0 in production
 * @param rowLatencyMicros the same for the row store
 */
public record ClusterConfig(
    int format,
    String appToken,
    String adminToken,
    String secret,
    int partitions,
    int shards,
    int rowCopies,
    int cutIntervalMs,
    int listLatencyMicros,
    int rowLatencyMicros,
    List<Node> nodes) {
  public static final int FORMAT = 1;

  /**
   * One process.
   *
   * @param port where its peers reach it
   * @param relayPort where the other data center reaches it, if a relay emulates the link; else 0
   * @param url where a gateway serves HTTP
   * @param pid its process, kept current by {@code feedshift local}; else 0
   */
  public record Node(
      String name,
      Dc dc,
      List<Role> roles,
      String host,
      int port,
      int relayPort,
      @Nullable String url,
      String dataDir,
      int cores,
      int heapMb,
      long pid) {}

  @Override
  public String toString() {
    return "ClusterConfig[" + nodes.size() + " nodes]"; // never the secrets
  }
}
