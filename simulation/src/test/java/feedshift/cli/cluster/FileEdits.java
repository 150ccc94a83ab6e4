package feedshift.cli.cluster;

import feedshift.cli.sizing.LogPlanner;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.simulation.Zoning;
import java.util.List;

/** The commands' edits of a cluster file, for simulated nodes, which have no ports to choose. */
public final class FileEdits {
  private FileEdits() {}

  public static ClusterConfig add(ClusterConfig config, ClusterConfig.Node node) {
    return NodeChanges.append(config, Zoning.placed(config, node));
  }

  public static ClusterConfig join(ClusterConfig config, List<ClusterConfig.Node> nodes) {
    ClusterConfig joined = config;
    for (ClusterConfig.Node node : nodes) {
      joined = NodeChanges.withLast(joined, Zoning.placed(config, node));
    }
    return LogPlanner.found(joined, Dc.WEST);
  }
}
