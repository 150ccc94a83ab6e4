package feedshift.core;

import feedshift.runtime.Host;
import feedshift.runtime.LeaderFinder;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows control's {@link DcState} for one role. While control is out of reach, the last state
 * stands. A node that has outlived its data center's history stops, since all that it holds in
 * memory is of the old one.
 */
public final class DcWatch {
  private static final Logger LOG = LoggerFactory.getLogger(DcWatch.class);
  private static final Duration TIMEOUT = Duration.ofMillis(400);
  private static final Duration RETRY = Duration.ofMillis(40);

  private final Host host;
  private final Loop loop;
  private final Layout layout;
  private final LeaderFinder control;
  private volatile @Nullable DcState state;

  private volatile long livedIn = DcState.UNKNOWN_LINEAGE;

  /** Starts asking, on the loop. Safe on any thread. */
  public static DcWatch start(Host host, Loop loop, Layout layout) {
    DcWatch watch = new DcWatch(host, loop, layout);
    loop.execute(watch::poll);
    return watch;
  }

  private DcWatch(Host host, Loop loop, Layout layout) {
    this.host = host;
    this.loop = loop;
    this.layout = layout;
    control = new LeaderFinder(layout.nodes(layout.node(host.node()).dc(), Role.CONTROL));
  }

  /** How often a node of a serving data center asks. A large cluster spares control's leader. */
  public static Duration period(Layout layout) {
    return Duration.ofMillis(500 + 10 * layout.slackMillis());
  }

  /** The state, or null until control has answered. Safe on any thread. */
  public @Nullable DcState state() {
    return state;
  }

  /**
   * The history that this node's memory is of: the first in which it saw its data center hold data.
   * It never changes once it is known. Safe on any thread.
   */
  public long lineage() {
    return livedIn;
  }

  /** The node that is thought to lead control. */
  public int controlLeader() {
    return control.leader();
  }

  private void poll() {
    int node = control.leader();
    Duration soon = RETRY.plusMillis(layout.slackMillis());
    loop.call(
        node,
        DcApi.STATE,
        Method.NONE,
        TIMEOUT.plusMillis(layout.slackMillis()),
        heard -> {
          take(heard);
          boolean isSettled =
              heard.isServing() ? heard.isLinked() : heard.phase() == DcState.Phase.STOPPED;
          loop.schedule(isSettled ? period(layout) : soon.multipliedBy(2), this::poll);
        },
        refusal -> {
          control.refusedBy(node, refusal);
          loop.schedule(soon, this::poll);
        });
  }

  private void take(DcState heard) {
    DcState held = state;
    if (held != null && held.lineage() == heard.lineage() && held.version() > heard.version()) {
      return; // from a deposed leader
    }
    if (livedIn == DcState.UNKNOWN_LINEAGE
        && (heard.isServing() || heard.phase() == DcState.Phase.STOPPED)) {
      livedIn = heard.lineage();
    }
    if (heard.isServing() && heard.lineage() != livedIn) {
      String why = "this node is restarting, because its data center has been refilled";
      LOG.warn("Stopping: {}", why);
      state =
          new DcState(
              heard.version(),
              heard.lineage(),
              DcState.Phase.STOPPED,
              why,
              heard.peerLineage(),
              false,
              heard.refills());
      loop.send(host.node(), NodeApi.STOP, Method.NONE);
    } else {
      state = heard;
    }
  }
}
