package feedshift.harness;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the growth shape needs of the row nodes' machines. The defaults are for machines that bench
 * cannot reach: their operator sets the memory limit, and something there restarts a stopped node.
 */
interface RowNodes extends AutoCloseable {
  RowNodes ELSEWHERE = new RowNodes() {};

  /** Whether bench itself holds the nodes to their memory limit. */
  default boolean areHeld() {
    return false;
  }

  /** Stops a node, and sees to it that it starts again. */
  default void restart(ClusterFile.Node node, Admin admin) {
    admin.onNode("stop", node);
  }

  /** Ends the run before it fills the disk. */
  default void checkDiskSpace() {}

  /** The resident memory of any node that no file backs, or null if that is not known. */
  default @Nullable Double anonymousBytes(ClusterFile.Node node, Map<String, Double> metrics) {
    return metrics.get("feedshift_node_resident_bytes");
  }

  @Override
  default void close() {}
}
