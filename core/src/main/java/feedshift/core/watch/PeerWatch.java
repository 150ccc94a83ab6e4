package feedshift.core.watch;

import feedshift.core.api.DcApi;
import feedshift.core.api.DcState;
import feedshift.core.config.ClusterConfig;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Host;
import feedshift.runtime.LeaderFinder;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Asks the other data center whether it has gone on without this one, while this one's control is
 * silent or cannot ask. Writes need no control, so they would otherwise be acknowledged for ever.
 */
final class PeerWatch {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** Well below the silence that an abandonment waits for. */
  private static final Duration OUT_OF_TOUCH = Duration.ofSeconds(6);

  private final Host host;
  private final Loop loop;
  private final Layout layout;
  private final Dc dc;
  private final LeaderFinder theirControl;
  private final AbandonmentNotices notices;
  private @Nullable DcState own;
  private long inTouchAt;
  private boolean callsAbroad;
  private boolean isNotifying;
  private volatile @Nullable String whyStopped;

  PeerWatch(Host host, Loop loop, Layout layout) {
    this.host = host;
    this.loop = loop;
    this.layout = layout;
    dc = layout.node(host.node()).dc();
    theirControl = new LeaderFinder(layout.nodes(dc.other(), Role.CONTROL));
    notices = new AbandonmentNotices(host, loop, layout);
  }

  /** Store nodes answer only through gateways, and need not reach the other side. */
  void start() {
    ClusterConfig.Node node = layout.node(host.node());
    if (layout.nodes(dc.other(), Role.CONTROL).length > 0
        && (node.roles().contains(Role.LOG) || node.roles().contains(Role.GATEWAY))) {
      callsAbroad = true;
      poll();
    }
  }

  /** Why this data center must not serve, whatever its control said last. Safe on any thread. */
  @Nullable String whyStopped() {
    return whyStopped;
  }

  /** Control's word counts again once it hears the other side, or has taken an operator's order. */
  void heardOwn(DcState state) {
    long ageMillis = state.peerErasAgeMillis();
    boolean hearsPeer = ageMillis > 0 && ageMillis < OUT_OF_TOUCH.toMillis();
    if (own == null || hearsPeer) {
      inTouchAt = host.nanoTime() - Duration.ofMillis(ageMillis).toNanos();
    }
    if (own == null
        || hearsPeer
        || own.version() != state.version()
        || eraOf(own) != eraOf(state)) {
      whyStopped = null;
    }
    own = state;
    if (callsAbroad && !isNotifying && DcState.isAbandoned(state.peerLineage())) {
      isNotifying = true;
      loop.every(DcWatch.period(layout), () -> notices.sendNext(Objects.requireNonNull(own)));
    }
  }

  private static long eraOf(DcState state) {
    return state.eras() == null ? 0 : state.eras().newest();
  }

  private void poll() {
    DcState asking = own;
    if (asking == null || !servesOutOfTouch(asking)) {
      loop.schedule(DcWatch.period(layout), this::poll);
      return;
    }
    int node = theirControl.leader();
    loop.call(
        node,
        DcApi.STATE,
        Method.NONE,
        TIMEOUT,
        theirs -> {
          judge(asking, theirs);
          loop.schedule(DcWatch.period(layout), this::poll);
        },
        refusal -> {
          theirControl.refusedBy(node, refusal);
          loop.schedule(DcWatch.period(layout), this::poll);
        });
  }

  private boolean servesOutOfTouch(DcState state) {
    return state.isServing() && host.nanoTime() - inTouchAt >= OUT_OF_TOUCH.toNanos();
  }

  /**
   * A notice cannot show that its side still answers, so it decides no tie. A node with no state
   * cannot weigh it, and so believes it until its own control answers.
   */
  void heardNotice(DcState theirs) {
    if (own == null) {
      whyStopped =
          "the %2$s says that the %1$s was abandoned, and control in the %1$s does not answer"
              .formatted(dc, dc.other());
    } else if (servesOutOfTouch(own) && !own.precedence().isTiedWith(theirs.precedence())) {
      judge(own, theirs);
    }
  }

  private void judge(DcState asking, DcState theirs) {
    if (theirs.isServing() && asking.precedence().isLeftBehindBy(theirs.precedence())) {
      whyStopped =
          "the %1$s has stopped: %2$s. To fill it from the %3$s, start all its nodes and run: feedshift refill --dc %1$s"
              .formatted(dc, theirs.precedence().verdict(), dc.other());
    }
  }
}
