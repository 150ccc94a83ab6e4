package feedshift.log.recovery;

import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.SmallFile;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file with the log nodes that took part in a refill, whether they have a seat or not. */
public final class RefilledNodes {
  private static final Logger LOG = LoggerFactory.getLogger(RefilledNodes.class);

  record Saved(long lineage, int[] nodes) {}

  private RefilledNodes() {}

  public static void saveDurably(Disk nodeDisk, long lineage, int[] nodes) {
    file(nodeDisk).replaceDurably(new Saved(lineage, nodes));
  }

  /** None if this disk does not know them. The replica waits for its peers, who then do. */
  static int[] of(Disk nodeDisk, long lineage) {
    try {
      Saved found = file(nodeDisk).read();
      return found != null && found.lineage() == lineage ? found.nodes() : new int[0];
    } catch (DamagedData | UncheckedIOException e) {
      LOG.warn("The other replicas must say which nodes were refilled: {}", e.getMessage());
      return new int[0];
    }
  }

  private static SmallFile<Saved> file(Disk nodeDisk) {
    return new SmallFile<>(nodeDisk, "refilled-nodes", 1, Codec.of(Saved.class));
  }
}
