package feedshift.cli.cluster;

import feedshift.cli.console.Failure;
import feedshift.core.config.ArchiveConfig;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.ClusterFile;
import feedshift.core.config.Dc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;

/**
 * Keeps a copy of a local cluster's folder from acting on its original. The copy's file has the
 * original's ports and tokens until {@code local up}, and its archive until someone edits it.
 */
public final class CopiedFolder {
  private CopiedFolder() {}

  /** The folder that holds the data which a local cluster's file names. */
  public static Optional<LocalFolder> namedBy(ClusterConfig config) {
    return Optional.ofNullable(Path.of(config.nodes().getFirst().dataDir()).getParent())
        .map(Path::getParent)
        .map(LocalFolder::new);
  }

  /** The cluster of which this folder is a copy that has not been started yet. */
  public static Optional<LocalFolder> originalOf(LocalFolder folder, ClusterConfig config) {
    return namedBy(config)
        .filter(_ -> LocalPlan.isLocal(config) && Files.exists(folder.data()))
        .filter(named -> Files.exists(named.clusterFile()) && !isSame(named.dir(), folder.dir()));
  }

  static void requireOwnNodes(LocalFolder folder, ClusterConfig config) {
    Optional<LocalFolder> original = originalOf(folder, config);
    if (original.isPresent()) {
      throw Failure.usage(
          "%s is a copy of %s, and still names that cluster's nodes; run local up on the copy first"
              .formatted(folder.dir(), original.get().dir()));
    }
  }

  /** Erasure overwrites archived objects, so a copy would erase its original's posts. */
  public static void requireOwnArchive(ClusterConfig copy, LocalFolder original) {
    ClusterConfig others = ClusterFile.read(original.clusterFile());
    for (Dc dc : Dc.values()) {
      ArchiveConfig own = copy.archiveOf(dc);
      ArchiveConfig other = others.archiveOf(dc);
      if (own != null && other != null && copy.id().equals(others.id()) && isSame(own, other)) {
        throw Failure.usage(
            "this folder is a copy of %s, and would overwrite that cluster's archive; copy the archive too, and name the copy in archive.%s"
                .formatted(original.dir(), dc));
      }
    }
  }

  private static boolean isSame(ArchiveConfig one, ArchiveConfig other) {
    return (one.folder() != null && other.folder() != null)
        ? isSame(Path.of(one.folder()), Path.of(other.folder()))
        : Objects.equals(one.bucket(), other.bucket())
            && Objects.equals(one.endpoint(), other.endpoint());
  }

  private static boolean isSame(Path one, Path other) {
    try {
      return Files.isSameFile(one, other);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
