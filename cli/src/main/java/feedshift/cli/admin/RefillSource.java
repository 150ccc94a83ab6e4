package feedshift.cli.admin;

import feedshift.cli.cluster.Probe;
import feedshift.cli.console.Deadline;
import feedshift.cli.console.Failure;
import feedshift.core.api.DcApi;
import feedshift.core.api.DcState;
import feedshift.core.config.ClusterConfig.Node;
import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.NodeApi;
import feedshift.core.config.Role;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What {@code refill} asks of the data center that it copies from. */
final class RefillSource {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  private final Probe probe;
  private final Dc dc;
  private final boolean mayBeStopped;

  /** When to give up on a source that does not serve, or null while it does. */
  private @Nullable Deadline deadline;

  RefillSource(Probe probe, Dc dc, boolean mayBeStopped) {
    this.probe = probe;
    this.dc = dc;
    this.mayBeStopped = mayBeStopped;
  }

  /** Its state, if it can be a source. */
  DcState requireState() {
    DcState source = RefillCommand.awaitState(probe, dc);
    if (source == null) {
      throw new Failure(
          Failure.UNREACHABLE,
          "control in the %s does not answer, so there is nothing to refill from. If it is gone for good, --alone goes on from this side's own logs"
              .formatted(dc));
    }
    if (!canBeSource(source)) {
      throw Failure.failed(
          "the %s cannot be the source, because %s%s"
              .formatted(
                  dc,
                  source.why(),
                  hasStoppedWithData(source)
                      ? ". If both have stopped, --from-stopped overrides this"
                      : ""));
    }
    return source;
  }

  /** Any control node may come to lead, and one of release 0.9.3 cannot record a refill. */
  void requireUpgradedControl() {
    Layout layout = probe.layoutOf(dc);
    for (int number : layout.nodes(dc, Role.CONTROL)) {
      Node node = layout.node(number);
      try {
        String release = probe.call(node, NodeApi.INFO, Method.NONE).release();
        if (release.equals(ClusterVersion.V0_9_3.release())) {
          throw Failure.failed(
              "%s runs release %s: upgrade the control nodes of the %s, and run this again"
                  .formatted(node.name(), release, dc));
        }
      } catch (Refused _) {
        // The other two can record the refill.
      }
    }
  }

  /**
   * Returns once the source has recorded the refill.
   *
   * @param drawnFrom its state when the lineage was drawn
   */
  void invite(long lineage, DcState drawnFrom) {
    if (!Deadline.after(PATIENCE).await(() -> tryToInvite(lineage, drawnFrom))) {
      throw Failure.failed(
          "the %s has not recorded the refill. Check that its control and log nodes are running, and run this again"
              .formatted(dc));
    }
  }

  private boolean tryToInvite(long lineage, DcState drawnFrom) {
    DcState seen = probe.state(dc);
    if (seen == null) {
      return false;
    }
    if (seen.peerLineage() == lineage) {
      return true;
    }
    if (seen.lineage() != drawnFrom.lineage() || seen.peerLineage() != drawnFrom.peerLineage()) {
      throw Failure.failed(
          "an abandon or another refill has called this refill off. To start over, run this again");
    }
    if (canBeSource(seen)) {
      probe.invite(dc, new DcApi.Invitation(lineage, seen.version()));
    }
    return false;
  }

  /** A source that restarts or stops meanwhile gives nothing, and the lost side is no witness. */
  void watch() {
    DcState source = probe.state(dc);
    if (source == null || (source.isServing() && !DcState.isAbandoned(source.peerLineage()))) {
      deadline = null;
      return;
    }
    if (mayBeStopped && source.phase() == DcState.Phase.FOUNDING) {
      probe.vouch(dc);
    }
    if (deadline == null) {
      deadline = Deadline.after(PATIENCE);
    } else if (deadline.hasPassed()) {
      throw Failure.failed(
          source.isServing()
              ? "the refill stands still, since the %s counts as abandoned. Check the link, and run this again"
                  .formatted(dc.other())
              : "the refill stands still, and goes on once its source serves: " + source.why());
    }
  }

  private boolean canBeSource(DcState state) {
    return state.isServing() || (mayBeStopped && hasStoppedWithData(state));
  }

  /** One that has never met the other holds nothing. */
  private static boolean hasStoppedWithData(DcState state) {
    return state.phase() == DcState.Phase.STOPPED && state.peerLineage() != 0;
  }
}
