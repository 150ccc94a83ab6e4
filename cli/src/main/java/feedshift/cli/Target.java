package feedshift.cli;

import feedshift.core.ClusterConfig;
import feedshift.core.ClusterConfig.Node;
import feedshift.core.ClusterFile;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say which cluster a command acts on. */
final class Target {
  @Option(names = "--dir", paramLabel = "D", description = "The folder of a local cluster.")
  @Nullable Path dir;

  @Option(names = "--config", paramLabel = "FILE", description = "A cluster file.")
  @Nullable Path config;

  Path file() {
    if (dir != null && config == null) {
      return dir.resolve(LocalFolder.CLUSTER_FILE);
    }
    if (config != null && dir == null) {
      return config;
    }
    throw Failure.usage("name the cluster with either --dir D or --config FILE");
  }

  ClusterConfig read() {
    return ClusterFile.read(file());
  }

  static int nodeNumber(ClusterConfig config, String name) {
    List<String> names = config.nodes().stream().map(Node::name).toList();
    if (!names.contains(name)) {
      throw Failure.usage(
          "no node is named "
              + name
              + "; the cluster has "
              + String.join(", ", names.subList(0, Math.min(names.size(), 20)))
              + (names.size() > 20 ? " and more" : ""));
    }
    return names.indexOf(name);
  }
}
