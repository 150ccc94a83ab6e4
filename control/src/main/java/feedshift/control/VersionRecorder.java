package feedshift.control;

import feedshift.control.ledger.ControlState;
import feedshift.control.ledger.Origin;
import feedshift.core.api.ControlApi.Status;
import feedshift.core.api.DcState;
import feedshift.core.api.RetiredStores;
import feedshift.core.api.VersionApi;
import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.LeaderFinder;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records this release's {@link ClusterVersion} once all nodes of both data centers have it. Each
 * side's leader asks its own nodes, since it may not reach the other's. The record goes into the
 * node's roster, from which it spreads to all others, so it outlasts any loss of control's disks.
 *
 * <p>A silent node is waited for, since it may only be cut off. The exceptions are an abandoned
 * side, and nodes that have no work left and so may have been stopped for good.
 */
final class VersionRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(VersionRecorder.class);
  private static final ClusterVersion NEWEST = ClusterVersion.NEWEST;
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final int MOST_NAMES = 5;

  private final Layout layout;
  private final Loop loop;
  private final Dc dc;
  private final ControlState ledger;

  /** A node cannot go back to an earlier release, so it need only have answered once. */
  private final BitSet upgraded = new BitSet();

  private final BitSet silent = new BitSet();
  private final BitSet asked = new BitSet();
  private final LeaderFinder otherControl;
  private boolean isAskingAbroad;
  private boolean isOtherSideUpgraded;
  private boolean isThisSideUpgraded;
  private String detail = "";

  VersionRecorder(Layout layout, Loop loop, Dc dc, ControlState ledger) {
    this.layout = layout;
    this.loop = loop;
    this.dc = dc;
    this.ledger = ledger;
    otherControl = new LeaderFinder(ControlRole.replicas(layout, dc.other()));
  }

  /** Call when the replica begins to lead, before it records anything. */
  void lead() {
    boolean isNewCluster =
        ledger.version() == 0 && ledger.eras() == null && !DcState.isOfRefill(origin().lineage());
    if (isNewCluster) {
      layout.raiseVersion(NEWEST);
    }
  }

  /** Call on the leader, now and then. */
  void tick(Status status) {
    if (layout.isAtLeast(NEWEST)) {
      return;
    }
    int[] unproven =
        IntStream.range(0, layout.config().nodes().size())
            .filter(node -> layout.node(node).dc() == dc && !upgraded.get(node))
            .toArray();
    int[] retired = RetiredStores.in(status, layout, dc);
    int[] awaited =
        Arrays.stream(unproven)
            .filter(node -> !silent.get(node) || hasWork(node, retired))
            .toArray();
    isThisSideUpgraded = awaited.length == 0;
    if (isThisSideUpgraded && (origin().isAlone() || isOtherSideUpgraded)) {
      LOG.info("All nodes run release {}, so the cluster records that version", NEWEST.release());
      layout.raiseVersion(NEWEST);
      return;
    }

    detail =
        "version %s waits until it runs on %s"
            .formatted(
                NEWEST.release(),
                isThisSideUpgraded ? "all nodes of the " + dc.other() : names(awaited));
    Arrays.stream(unproven).filter(node -> !asked.get(node)).forEach(this::ask);
    if (isThisSideUpgraded && !isAskingAbroad) {
      askAbroad();
    }
  }

  VersionApi.Recorded recorded() {
    return new VersionApi.Recorded(
        layout.version().number(), layout.isAtLeast(NEWEST) ? "" : detail);
  }

  /** The answer to the other side's leader. */
  VersionApi.Supported supportedHere() {
    return new VersionApi.Supported((isThisSideUpgraded ? NEWEST : layout.version()).number());
  }

  private boolean hasWork(int node, int[] retiredStores) {
    List<Role> roles = layout.node(node).roles();
    return !List.of(Role.LOG, Role.LIST, Role.ROW).containsAll(roles)
        || layout.hasLogWork(node)
        || (!List.of(Role.LOG).containsAll(roles)
            && Arrays.stream(retiredStores).noneMatch(retired -> retired == node));
  }

  private void ask(int node) {
    asked.set(node);
    loop.call(
        node,
        VersionApi.OF_NODE,
        Method.NONE,
        TIMEOUT.plusMillis(layout.slackMillis()),
        supported -> {
          asked.clear(node);
          silent.clear(node);
          upgraded.set(node, supported.number() >= NEWEST.number());
        },
        refusal -> {
          asked.clear(node);
          silent.set(node, refusal.reason() != Refused.Reason.NOT_READY);
        });
  }

  private void askAbroad() {
    isAskingAbroad = true;
    int node = otherControl.leader();
    loop.call(
        node,
        VersionApi.OF_DC,
        Method.NONE,
        TIMEOUT.plusMillis(layout.slackMillis()),
        supported -> {
          isAskingAbroad = false;
          isOtherSideUpgraded = supported.number() >= NEWEST.number();
        },
        refusal -> {
          isAskingAbroad = false;
          otherControl.refusedBy(node, refusal);
        });
  }

  private String names(int[] nodes) {
    String first =
        Arrays.stream(nodes)
            .limit(MOST_NAMES)
            .mapToObj(layout::nameOf)
            .collect(Collectors.joining(", "));
    return nodes.length > MOST_NAMES
        ? first + " and " + (nodes.length - MOST_NAMES) + " more"
        : first;
  }

  private Origin origin() {
    return Objects.requireNonNull(ledger.origin());
  }
}
