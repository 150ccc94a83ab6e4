package feedshift.gateway.node;

import feedshift.core.api.DcState;
import feedshift.core.config.ClusterVersion;
import feedshift.gateway.http.Problem;

/** Refuses what a node of an earlier release could not read, until no such node can run. */
public final class UpgradeGate {
  private UpgradeGate() {}

  /** Throws a {@link Problem} that names the feature, unless the cluster has the version. */
  public static void require(GatewayNode node, ClusterVersion version, Object feature) {
    // A node hears of the version before it hears that its data center serves.
    DcState state = node.dcState();
    if (!node.layout().isAtLeast(version)) {
      if (state == null || !state.isServing()) {
        throw new Problem(503, "control has not told this gateway the cluster's version yet");
      }
      throw new Problem(
          501,
          "%s needs every node of both data centers to run release %s: finish the upgrade"
              .formatted(feature, version.release()));
    }
  }
}
