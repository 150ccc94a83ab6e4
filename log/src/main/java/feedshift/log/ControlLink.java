package feedshift.log;

import feedshift.core.ControlApi;
import feedshift.core.ControlApi.LogOrders;
import feedshift.core.ControlApi.LogReport;
import feedshift.core.Layout;
import feedshift.core.LogApi.Place;
import feedshift.core.Role;
import feedshift.runtime.LeaderFinder;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A replica's reports to control, and what it learns from the answers. */
final class ControlLink {
  private static final long HEARTBEAT_NANOS = Duration.ofMillis(100).toNanos();
  private static final long FRESH_NANOS = Duration.ofMillis(500).toNanos();
  private static final Duration TIMEOUT = Duration.ofMillis(200);

  private final Partition partition;
  private final Loop loop;
  private final RecentEntries recent;
  private final Witnesses witnesses;
  private final LeaderFinder control;
  private final long gapNanos;

  /** The control nodes that have answered that there is no leader, since the last contact. */
  private final BitSet leaderless = new BitSet();

  private LogOrders orders = new LogOrders(Places.START, 0, 0);
  private @Nullable Place reported;
  private long sentAt;
  private long orderedAt;
  private long contactAt;

  /** A call is under way, or the gap after it has yet to pass. */
  private boolean busy;

  private boolean stopped;

  ControlLink(Partition partition, Loop loop, RecentEntries recent, Witnesses witnesses) {
    this.partition = partition;
    this.loop = loop;
    this.recent = recent;
    this.witnesses = witnesses;
    int[] controlNodes = partition.layout().nodes(partition.home(), Role.CONTROL);
    Arrays.stream(controlNodes).forEach(loop::keepWarm);
    control = new LeaderFinder(controlNodes);
    gapNanos = Duration.ofMillis(partition.layout().config().cutIntervalMs()).toNanos() / 3;
    contactAt = now();
  }

  long visibleMirrored() {
    return partition.mirroredPosition(orders.visible());
  }

  /** The stores' lag, or 0 if control has not said lately: its absence must not stop writes. */
  long lagMillis() {
    return now() - orderedAt < FRESH_NANOS ? orders.lagMillis() : 0;
  }

  /** The other data center's lag, likewise. */
  long remoteLagMillis() {
    return now() - orderedAt < FRESH_NANOS ? orders.remoteLagMillis() : 0;
  }

  /** For how long control has been out of reach. */
  long silentNanos() {
    return now() - contactAt;
  }

  /** Whether control's leader has answered on this link. */
  boolean hasReported() {
    return reported != null;
  }

  void stop() {
    stopped = true;
  }

  /** Reports if there is news, or a heartbeat is due. */
  void report() {
    Place committed = recent.committed().place();
    if (busy || stopped || (committed.equals(reported) && now() - sentAt < HEARTBEAT_NANOS)) {
      return;
    }
    busy = true;
    sentAt = now();
    int node = control.leader();
    loop.call(
        node,
        ControlApi.LOG_REPORT,
        new LogReport(partition.number(), committed),
        TIMEOUT.plusMillis(partition.layout().slackMillis()),
        answer -> {
          orders = answer;
          witnesses.saw(partition.homePosition(answer.visible()));
          reported = committed;
          orderedAt = now();
          noteContact();
          resumeAfter(gapNanos - (now() - sentAt));
        },
        refusal -> {
          control.refusedBy(node, refusal);
          noteRefusal(node, refusal);
          resumeAfter(HEARTBEAT_NANOS / 5);
        });
  }

  /** While a majority of control has no leader, no other replica would do better. */
  private void noteRefusal(int node, Refused refusal) {
    if (refusal.reason() == Refused.Reason.NOT_LEADER && refusal.leader() == Refused.NO_LEADER) {
      leaderless.set(node);
      if (leaderless.cardinality() > Layout.RAFT_REPLICAS / 2) {
        noteContact();
      }
    }
  }

  private void noteContact() {
    contactAt = now();
    leaderless.clear();
  }

  private void resumeAfter(long nanos) {
    loop.schedule(
        Duration.ofNanos(Math.max(nanos, 0)),
        () -> {
          busy = false;
          report();
        });
  }

  private long now() {
    return partition.host().nanoTime();
  }
}
