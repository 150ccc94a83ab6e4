package feedshift.cli.admin;

import feedshift.cli.cluster.Probe;
import feedshift.cli.console.Failure;
import feedshift.core.api.DcApi;
import feedshift.core.api.DcApi.HeldLog;
import feedshift.core.api.DcState;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Refused;
import java.security.SecureRandom;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the source, in a refill that has only the data center's own logs.
 *
 * @param before what its control said at first, if it had a state
 */
record LoneRefill(
    Probe probe, ClusterConfig config, Dc dc, @Nullable DcState before, List<HeldLog> logs) {
  void requireNoSource() {
    if (config.dcs().size() > 1 && probe.state(dc.other()) != null) {
      throw Failure.failed(
          "control in the %1$s answers. Refill from it, without --alone, or stop the nodes of the %1$s first"
              .formatted(dc.other()));
    }
    if (config.dcs().size() == 1 && recordedPeer() != 0) {
      throw Failure.failed(
          "the %s has joined, which this cluster file lacks: use the newest".formatted(dc.other()));
    }
  }

  /** A refill that has begun to copy from a source must start over. */
  boolean mayResume() {
    return recordedPeer() == 0 || DcState.isAbandoned(recordedPeer());
  }

  /**
   * A log that has never served is empty or a part of a copy, as after a refill that stood still.
   */
  void requireLogs(boolean acceptsLoss) {
    List<Integer> missing =
        IntStream.range(0, config.partitions())
            .filter(number ->
                logs.stream().noneMatch(log -> log.partition() == number && !log.hasNeverServed()))
            .boxed()
            .toList();
    if (!missing.isEmpty() && !acceptsLoss) {
      throw Failure.failed(
          "no log node of the %s has a log of the partitions %s. Bring back their disks, or go on without those events: --accept-loss"
              .formatted(dc, missing));
    }
  }

  /** A lineage to which most logs are related, or 0 if none names one. */
  long lineageOfLogs() {
    return logs.stream()
        .map(HeldLog::lineage)
        .filter(lineage -> lineage != 0)
        .distinct()
        .max(Comparator.comparingInt(lineage -> relatedTo(lineage).size()))
        .orElse(0L);
  }

  /** Call until the data center serves. A new leader of control may wait for a witness. */
  void letControlGoOn() {
    int refills = relatedTo(lineageOfLogs()).stream().mapToInt(HeldLog::refills).max().orElse(0);
    boolean isPeerUnknown = config.dcs().size() > 1 && recordedPeer() == 0;
    var past =
        new DcApi.Past(
            isPeerUnknown ? DcState.drawLineage(new SecureRandom()) : recordedPeer(),
            Math.max(refills, before == null ? 0 : before.refills().size()));
    for (int node : new Layout(config).nodes(dc, Role.CONTROL)) {
      try {
        probe.call(config.nodes().get(node), DcApi.REFILL_ALONE, past);
        probe.vouch(dc);
        return;
      } catch (Refused refusal) {
        if (refusal.reason() == Refused.Reason.FAILED) {
          throw Failure.failed(String.valueOf(refusal.getMessage()));
        }
      }
    }
  }

  private long recordedPeer() {
    return before == null ? 0 : before.peerLineage();
  }

  private List<HeldLog> relatedTo(long lineage) {
    return logs.stream().filter(log -> DcState.areRelated(log.lineage(), lineage)).toList();
  }
}
