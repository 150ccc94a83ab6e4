package feedshift.cli.node;

import feedshift.core.config.ClusterFile;
import feedshift.core.config.Layout;
import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.SmallFile;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says whose a data folder is, so that a mix-up is refused at once and by name. The logs and shards
 * in it carry their own identity too, which is what protects a folder without a label.
 */
record FolderLabel(String cluster, String shape, int node, String name) {
  private static final Logger LOG = LoggerFactory.getLogger(FolderLabel.class);
  private static final int VERSION = 11;
  private static final String FILE = "label";

  /** Whether no node has started on the folder yet. */
  static boolean isNew(Disk disk) {
    return !disk.list().contains(FILE);
  }

  /** Labels a new folder, or throws {@link ClusterFile.Invalid} if it is not this node's. */
  static void claim(Disk disk, Layout layout, int node) {
    SmallFile<FolderLabel> file = new SmallFile<>(disk, FILE, VERSION, Codec.of(FolderLabel.class));
    FolderLabel own =
        new FolderLabel(layout.config().id(), layout.shapeOf(node), node, layout.nameOf(node));
    FolderLabel found = null;
    try {
      found = file.read();
    } catch (DamagedData e) {
      LOG.warn("Labelling the data folder again: {}", e.getMessage());
    }
    if (found != null) {
      found.checkIs(own);
    }
    try {
      // Also over an older version, so that an older release refuses the folder from now on.
      file.replaceDurably(own);
    } catch (UncheckedIOException e) {
      // Even on a full disk, a node's answers help its peers.
      LOG.warn("The data folder's label is not written until the next start: {}", e.getMessage());
    }
  }

  private void checkIs(FolderLabel own) {
    if (!cluster.equals(own.cluster)) {
      throw new ClusterFile.Invalid(
          "the data folder belongs to the cluster with id \"%s\", not \"%s\""
              .formatted(cluster, own.cluster));
    }
    if (node != own.node || !name.equals(own.name)) {
      throw new ClusterFile.Invalid(
          "the data folder belongs to %s, at place %d in the cluster file, not to %s at place %d"
              .formatted(name, node, own.name, own.node));
    }
    if (!shape.equals(own.shape)) {
      throw new ClusterFile.Invalid(
          "the data folder was written with %s, but the cluster file has %s"
              .formatted(shape, own.shape));
    }
  }
}
