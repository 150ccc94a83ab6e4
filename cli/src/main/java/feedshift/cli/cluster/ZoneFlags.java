package feedshift.cli.cluster;

import feedshift.core.config.ClusterConfig;
import picocli.CommandLine.Option;

/** Lets an operator who has lost a zone for good go on in the others. */
public final class ZoneFlags {
  @Option(
      names = "--accept-zone-risk",
      description = "Go on although the loss of a zone would then not be survived.")
  boolean acceptsRisk;

  /** The guard for {@link Target#edit}. */
  public void guard(ClusterConfig before, ClusterConfig after) {
    if (!acceptsRisk) {
      ZoneChanges.requireAsSafe(
          before, after, ". Use a machine in another zone, or give --accept-zone-risk");
    }
  }
}
