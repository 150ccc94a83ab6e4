package feedshift.core.watch;

import feedshift.core.api.DcApi;
import feedshift.core.api.DcState;
import feedshift.core.api.Eras;
import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Host;
import feedshift.runtime.LeaderFinder;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows control's {@link DcState} for one role. While control is out of reach, the last state
 * stands, unless the {@link PeerWatch} objects. A node that has outlived its data center's history
 * restarts, since all that it holds in memory is of the old one.
 */
public final class DcWatch {
  private static final Logger LOG = LoggerFactory.getLogger(DcWatch.class);
  private static final Duration TIMEOUT = Duration.ofMillis(400);
  private static final Duration RETRY = Duration.ofMillis(40);
  private static final String LACKS_RECORDS = "control lacks records that this node has seen";

  /** That takes six seconds, by which time a deposed leader has stepped down even on slow disks. */
  private static final int MOST_DOUBTFUL_ANSWERS = 75;

  private final Host host;
  private final Loop loop;
  private final Layout layout;
  private final LeaderFinder control;
  private final PeerWatch peerWatch;

  /** Such a node waits for nothing from the other data center, so it must not serve beside one. */
  private final boolean startedAlone;

  private volatile @Nullable DcState state;

  private volatile long askedNanos;
  private long pollNanos;

  /** The last state in which the node served. Its memory is of the history that led there. */
  private @Nullable DcState served;

  /**
   * The newest era that control has named since the node first served. Even if it was doubted, the
   * node may have followed it until then.
   */
  private long eraHeardOf;

  /** The last answer to a call for all eras. */
  private @Nullable DcState lastWhole;

  /** How many answers in a row did not follow from what the node had heard before. */
  private int doubtfulAnswers;

  /** Starts asking, on the loop. Safe on any thread. */
  public static DcWatch start(Host host, Loop loop, Layout layout) {
    DcWatch watch = new DcWatch(host, loop, layout);
    loop.execute(watch::poll);
    loop.execute(watch.peerWatch::start);
    return watch;
  }

  private DcWatch(Host host, Loop loop, Layout layout) {
    this.host = host;
    this.loop = loop;
    this.layout = layout;
    askedNanos = host.nanoTime();
    startedAlone = layout.config().needsRestartForJoin(layout.node(host.node()));
    control = new LeaderFinder(layout.nodes(layout.node(host.node()).dc(), Role.CONTROL));
    peerWatch = new PeerWatch(host, loop, layout);
  }

  /** Takes the node's {@link AbandonmentNotices}. Only its gateway calls this. */
  public void heedNotices() {
    host.serve(
        AbandonmentNotices.PASSED_ON,
        (_, survivor) -> {
          loop.execute(() -> peerWatch.heardNotice(survivor));
          return CompletableFuture.completedFuture(Method.NONE);
        });
  }

  /** How often a node of a serving data center asks. A large cluster spares control's leader. */
  public static Duration period(Layout layout) {
    return Duration.ofMillis(500 + 10 * layout.slackMillis());
  }

  /** The state, or null until control has answered. Safe on any thread. */
  public @Nullable DcState state() {
    DcState held = state;
    String why = peerWatch.whyStopped();
    return held != null && why != null && held.isServing() ? stopped(held, why) : held;
  }

  /** Why the data center is known not to serve, even with no state. Safe on any thread. */
  public @Nullable String whyStopped() {
    DcState held = state();
    if (held == null) {
      return peerWatch.whyStopped();
    }
    return held.isServing() ? null : held.why();
  }

  /** A time before control gave any {@link #state} that is read afterwards. Safe on any thread. */
  public long askedNanos() {
    return askedNanos;
  }

  /**
   * The history that this node's memory is of: the first in which it served. It is unknown while
   * the node does not serve, so that its cuts then reach nobody. Safe on any thread.
   */
  public long lineage() {
    DcState held = state();
    return held != null && held.isServing() ? held.lineage() : DcState.UNKNOWN_LINEAGE;
  }

  /** The node that is thought to lead control. */
  public int controlLeader() {
    return control.leader();
  }

  private void poll() {
    pollNanos = host.nanoTime();
    int node = control.leader();
    ask(node, DcApi.STATE, Method.NONE, heard -> addEras(node, heard));
  }

  private void addEras(int node, DcState abridged) {
    DcState heard = abridged.unabridged(lastWhole);
    if (heard != null) {
      check(node, heard);
      return;
    }
    ask(
        node,
        DcApi.WHOLE_STATE,
        Method.NONE,
        whole -> {
          lastWhole = whole;
          check(node, whole);
        });
  }

  private <Q, R> void ask(int node, Method<Q, R> method, Q request, Consumer<R> onAnswer) {
    loop.call(
        node,
        method,
        request,
        TIMEOUT.plusMillis(layout.slackMillis()),
        onAnswer,
        refusal -> {
          control.refusedBy(node, refusal);
          loop.schedule(RETRY.plusMillis(layout.slackMillis()), this::poll);
        });
  }

  /** Disks that were put back keep their lineage, so a new leader must show what it has. */
  private void check(int node, DcState heard) {
    DcState before = served;
    Eras eras = heard.eras();
    boolean lacksEra = eras != null && eras.lack(eraHeardOf);
    if (eras != null && before != null && !lacksEra) {
      eraHeardOf = eras.newest();
    }

    if (startedAlone && heard.peerLineage() != 0) {
      restart(heard, "a second data center has joined, which its cluster file lacked at its start");
    } else if (before == null || !heard.isServing()) {
      take(heard);
    } else if (heard.lineage() != before.lineage()) {
      restart(heard, "its data center has been refilled");
    } else if (lacksEra) {
      doubt(heard);
    } else if (before.point() == null
        || heard.point() == null
        || before.point().leadership() == heard.point().leadership()) {
      take(heard);
    } else {
      ask(
          node,
          DcApi.HAS_POINT,
          before.point(),
          verdict -> {
            if (verdict.isTrue()) {
              take(heard);
            } else if (heard.version() > before.version()) {
              // A deposed leader has no later state, so there is nothing to wait for.
              restart(heard, LACKS_RECORDS);
            } else {
              doubt(heard);
            }
          });
    }
  }

  private void take(DcState answer) {
    DcState heard = answer.following(served);
    DcState held = state;
    boolean isOlder =
        held != null && held.lineage() == heard.lineage() && held.version() > heard.version();
    // It is from a deposed leader, or control has other disks now.
    if (isOlder && ++doubtfulAnswers < MOST_DOUBTFUL_ANSWERS) {
      pollAgain(false);
      return;
    }

    if (heard.clusterVersion() != null) {
      // Before the state, so that a new cluster's node has the newest version once it serves.
      layout.raiseVersion(ClusterVersion.of(heard.clusterVersion().number()));
    }
    doubtfulAnswers = 0;
    served = heard.isServing() ? heard : served;
    state = heard;
    peerWatch.heardOwn(heard);
    askedNanos = pollNanos;
    pollAgain(
        heard.isServing()
            ? heard.isLinked() || heard.hasGoneOnAlone()
            : heard.phase() == DcState.Phase.STOPPED);
  }

  private void doubt(DcState heard) {
    if (++doubtfulAnswers < MOST_DOUBTFUL_ANSWERS) {
      state = stopped(heard, LACKS_RECORDS);
      pollAgain(false);
    } else {
      restart(heard, LACKS_RECORDS);
    }
  }

  private void restart(DcState heard, String because) {
    String why = "this node is restarting, because " + because;
    LOG.warn("Stopping: {}", why);
    state = stopped(heard, why);
    loop.send(host.node(), DcApi.RESTART, Method.NONE);
    pollAgain(true);
  }

  private static DcState stopped(DcState heard, String why) {
    return new DcState(
        heard.version(),
        heard.lineage(),
        DcState.Phase.STOPPED,
        why,
        heard.peerLineage(),
        false,
        heard.refills());
  }

  private void pollAgain(boolean isSettled) {
    loop.schedule(
        isSettled ? period(layout) : RETRY.plusMillis(layout.slackMillis()).multipliedBy(2),
        this::poll);
  }
}
