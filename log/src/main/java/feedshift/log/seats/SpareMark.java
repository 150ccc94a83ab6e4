package feedshift.log.seats;

import feedshift.runtime.Disk;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Marks a partition's folder that holds nothing which another node's lacks: a learner's, or one
 * whose seat was given away. Only such a folder is ever deleted. A full disk may lose the mark,
 * which is safe.
 */
public final class SpareMark {
  private static final Logger LOG = LoggerFactory.getLogger(SpareMark.class);
  private static final String NAME = "spare";

  private SpareMark() {}

  public static boolean isIn(Disk folder) {
    return folder.list().contains(NAME);
  }

  public static void put(Disk nodeDisk, String name) {
    try {
      Disk folder = nodeDisk.folder(name);
      folder.open(NAME).close();
      folder.sync();
    } catch (UncheckedIOException e) {
      LOG.warn("{} cannot be marked as spare, so it is never deleted: {}", name, e.getMessage());
    }
  }

  public static void remove(Disk folder) {
    if (isIn(folder)) {
      folder.delete(NAME);
      folder.sync();
    }
  }
}
