package feedshift.gateway.node;

import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Layout;
import feedshift.gateway.http.Problem;

/** Refuses what a node of an earlier release could not read, until no such node can run. */
public final class UpgradeGate {
  private UpgradeGate() {}

  /** Throws a {@link Problem} that names the feature, unless the cluster has the version. */
  public static void require(Layout layout, ClusterVersion version, String feature) {
    if (!layout.isAtLeast(version)) {
      throw new Problem(
          501,
          "%s needs every node of both data centers to run release %s: finish the upgrade"
              .formatted(feature, version.release()));
    }
  }
}
