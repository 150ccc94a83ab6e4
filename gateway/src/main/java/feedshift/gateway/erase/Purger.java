package feedshift.gateway.erase;

import feedshift.core.api.ControlApi;
import feedshift.core.api.Cut;
import feedshift.core.api.DcState;
import feedshift.core.api.ErasureApi;
import feedshift.core.api.HeldBack;
import feedshift.core.api.Positions;
import feedshift.core.api.RetiredStores;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.routing.LogPoll;
import feedshift.gateway.status.StatusBoard;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the data center's horizon, within which deleted texts may be erased, and passes the orders
 * from node to node. The log replicas keep them, so any gateway can carry on where another stopped.
 * It makes a round every twenty minutes, and round after round during a purge. One loop owns it.
 */
public final class Purger {
  private static final Logger LOG = LoggerFactory.getLogger(Purger.class);
  private static final Duration ROUTINE = Duration.ofMinutes(20);

  /** A round calls every node, so gateways that started together take turns. */
  private static final Duration STAGGER = Duration.ofSeconds(5);

  private static final Duration QUICKEST_ROUND = Duration.ofMillis(250);

  /** Unless a purge waits for it, a candidate is at least this old when it becomes the horizon. */
  private static final Duration GRACE = Duration.ofMinutes(30);

  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration STALE_STATUS = Duration.ofSeconds(3);
  private static final int ORDER_ATTEMPTS = 8;

  /** Positions that both data centers showed while a cut was visible here. */
  private record Shown(long cut, long nanoTime, long[] positions) {}

  private final GatewayNode node;
  private final Layout layout;
  private final Loop loop;

  /** The next horizon, which an earlier round has taken. */
  private @Nullable Shown candidate;

  /** Why the last round did not raise the horizon, or empty. */
  private String obstacle = "";

  /** The same for the round under way. A wait would seem to end if a part of a round showed it. */
  private String foundObstacle = "";

  private boolean isInRound;
  private boolean isWidening;
  private Loop.Timer nextRound = () -> {};
  private Duration gap = ROUTINE;
  private int controlTurn;

  public Purger(GatewayNode node, Loop loop) {
    this.node = node;
    this.loop = loop;
    layout = node.layout();
  }

  /** Starts the routine rounds, and answers other gateways. Call it for one purger of a node. */
  public void start() {
    node.host()
        .serve(
            ErasureApi.GATEWAY,
            (_, _) ->
                CompletableFuture.completedFuture(
                    new ErasureApi.GatewayReport(
                        node.exportedCuts().oldest(),
                        retiredStores(),
                        /* readsShortTexts= */ true)));
    int rank = Arrays.binarySearch(layout.nodes(node.dc(), Role.GATEWAY), node.host().node());
    loop.execute(() ->
        loop.schedule(
            STAGGER.multipliedBy(Math.max(0, rank)), () -> loop.every(ROUTINE, this::round)));
  }

  /** It names none unless control has answered lately. */
  private int[] retiredStores() {
    StatusBoard.Seen seen = node.status().latest();
    return seen == null || node.host().nanoTime() - seen.atNanos() > STALE_STATUS.toNanos()
        ? new int[0]
        : RetiredStores.in(seen.status(), layout, node.dc());
  }

  String obstacle() {
    return obstacle;
  }

  void survey(Consumer<Survey> onDone) {
    Survey.take(layout, loop, node.dc(), ErasureApi.Orders.none(layout.streams()), onDone);
  }

  /** Finds out what either data center has saved by now, or else says who is silent. */
  void askSaved(Consumer<long[]> onSaved, Consumer<String> onSilence) {
    long[] saved = new long[layout.streams()];
    if (node.isAlone()) {
      // An abandoned side cannot say what it has saved, but its deletes that are here count.
      HeldBack held = node.heldBack();
      for (int partition = 0; partition < layout.partitions(); partition++) {
        int stream = layout.stream(node.dc().other(), partition);
        saved[stream] =
            held == null ? node.safeCut().positions()[stream] : held.mirrored()[partition];
      }
    }
    LogPoll poll = new LogPoll(layout, loop);
    poll.addSaved(node.awaitedDcs(), saved);
    poll.run(
        () -> onSaved.accept(saved),
        silent -> onSilence.accept(silent + " did not say what it has saved"));
  }

  /**
   * Widens a purge to the events that a refill of the other data center has carried over. They may
   * have been acknowledged before the order, and have positions after it.
   *
   * @param onDone gets null if the purge covers them already. Else it gets an obstacle, which is
   *     empty if the purge goes on unaided
   */
  void coverRefills(ErasureApi.Orders held, Consumer<@Nullable String> onDone) {
    if (held.purge() == 0 || !endsBeforeRefill(held, _ -> Long.MAX_VALUE)) {
      onDone.accept(null);
      return;
    }
    askSaved(
        saved -> {
          boolean isShort = endsBeforeRefill(held, stream -> saved[stream]);
          if (isShort) {
            widen(held, saved);
          }
          onDone.accept(isShort ? "" : null);
        },
        onDone);
  }

  /** Whether a purge covers none of the events that some stream from abroad has since a refill. */
  private boolean endsBeforeRefill(ErasureApi.Orders orders, IntToLongFunction endOfStream) {
    DcState state = node.dcState();
    Dc other = node.dc().other();
    return state != null
        && state.refills().stream()
            .filter(refill -> refill.dc() == other)
            .anyMatch(refill ->
                IntStream.range(0, layout.partitions())
                    .anyMatch(partition -> {
                      int stream = layout.stream(other, partition);
                      long kept = refill.kept()[partition];
                      return orders.wanted()[stream] <= kept
                          && kept < endOfStream.applyAsLong(stream);
                    }));
  }

  /** A failure is passed over, since the next status or round finds the purge short again. */
  private void widen(ErasureApi.Orders held, long[] wanted) {
    if (isWidening) {
      return;
    }
    isWidening = true;
    deliver(
        new ErasureApi.Orders(
            held.lineage(), held.purge(), Positions.max(held.wanted(), wanted), held.horizon()),
        ORDER_ATTEMPTS,
        survey -> {
          isWidening = false;
          if (survey != null) {
            hurry();
          }
        });
  }

  /** Orders a purge. The callback gets null if the log has not saved it. */
  void order(long[] wanted, Consumer<@Nullable Survey> onDone) {
    survey(survey -> {
      ErasureApi.Orders held = survey.orders(node.lineage());
      // The clock keeps a number from being used again after the replicas that had it are lost.
      long number = Math.max(held.purge() + 1, node.host().wallMillis());
      deliver(
          new ErasureApi.Orders(
              held.lineage(), number, Positions.max(held.wanted(), wanted), held.horizon()),
          ORDER_ATTEMPTS,
          onDone);
    });
  }

  private void deliver(ErasureApi.Orders orders, int attempts, Consumer<@Nullable Survey> onDone) {
    Survey.take(
        layout,
        loop,
        node.dc(),
        orders,
        survey -> {
          if (survey.hasSaved(orders)) {
            onDone.accept(survey);
          } else if (attempts > 1) {
            loop.schedule(QUICKEST_ROUND, () -> deliver(orders, attempts - 1, onDone));
          } else {
            onDone.accept(null);
          }
        });
  }

  /** Somebody waits for a purge. */
  void hurry() {
    gap = QUICKEST_ROUND;
    round();
  }

  private void round() {
    DcState state = node.dcState();
    if (isInRound || state == null || !state.isServing()) {
      return;
    }
    isInRound = true;
    nextRound.cancel();
    survey(survey -> {
      foundObstacle = "";
      pass(raised(due(survey.orders(state.lineage())), survey), state);
    });
  }

  /** The orders with the candidate as their horizon, if nothing needs an earlier cut. */
  private ErasureApi.Orders raised(ErasureApi.Orders held, Survey survey) {
    Shown shown = candidate;
    if (shown == null
        || (!isAwaited(held) && node.host().nanoTime() - shown.nanoTime() < GRACE.toNanos())) {
      return held;
    }
    String why = survey.whoNeedsCutsBefore(shown.cut());
    if (why != null) {
      foundObstacle = why;
      return held;
    }
    if (isAwaited(held)
        && foundObstacle.isEmpty()
        && Positions.hold(held.horizon(), Positions.min(shown.positions(), held.wanted()))) {
      foundObstacle = "a data center has yet to show some events from before the purge";
    }
    candidate = null;
    return new ErasureApi.Orders(
        held.lineage(),
        held.purge(),
        held.wanted(),
        Positions.max(held.horizon(), shown.positions()));
  }

  /** A delete that is held back has no effect yet, so a purge covers it only once it is shown. */
  ErasureApi.Orders due(ErasureApi.Orders orders) {
    long[] wanted = orders.wanted().clone();
    for (int partition = 0;
        node.hasAbandonedPeer() && partition < layout.partitions();
        partition++) {
      int stream = layout.stream(node.dc().other(), partition);
      wanted[stream] = Math.min(wanted[stream], node.safeCut().positions()[stream]);
    }
    return new ErasureApi.Orders(orders.lineage(), orders.purge(), wanted, orders.horizon());
  }

  /** Whether a purge waits for the horizon to rise. */
  static boolean isAwaited(ErasureApi.Orders orders) {
    return !Positions.hold(orders.horizon(), orders.wanted());
  }

  private void pass(ErasureApi.Orders orders, DcState state) {
    Survey.take(
        layout,
        loop,
        node.dc(),
        orders,
        survey -> {
          boolean isPurging = orders.purge() > 0 && !survey.waits(orders).isEmpty();
          if (!isPurging) {
            coverRefills(orders, _ -> {});
          }
          Runnable end = () -> endRound(isPurging);
          if (candidate == null
              || (isAwaited(orders) && !Positions.hold(candidate.positions(), orders.wanted()))) {
            takeCandidate(state, Layout.RAFT_REPLICAS, end);
          } else {
            end.run();
          }
        });
  }

  private void takeCandidate(DcState state, int attempts, Runnable onDone) {
    Cut here = node.safeCut();
    int[] control = layout.nodes(node.dc().other(), Role.CONTROL);
    if (node.isAlone()) {
      candidate = new Shown(here.number(), node.host().nanoTime(), here.positions());
      onDone.run();
      return;
    }
    long lineage = state.peerLineage() == 0 ? DcState.UNKNOWN_LINEAGE : state.peerLineage();
    loop.call(
        control[controlTurn % control.length],
        ControlApi.VISIBLE,
        new ControlApi.VisibleQuery(-1, null, lineage),
        TIMEOUT,
        there -> {
          candidate =
              new Shown(
                  here.number(),
                  node.host().nanoTime(),
                  Positions.min(here.positions(), Objects.requireNonNull(there.cut()).positions()));
          onDone.run();
        },
        refusal -> {
          controlTurn++;
          if (attempts > 1) {
            takeCandidate(state, attempts - 1, onDone);
          } else {
            foundObstacle =
                "the "
                    + node.dc().other()
                    + " does not say which deletes it shows: "
                    + refusal.getMessage();
            onDone.run();
          }
        });
  }

  private void endRound(boolean isPurging) {
    isInRound = false;
    obstacle = foundObstacle;
    if (isPurging && gap.compareTo(ROUTINE) < 0) {
      nextRound = loop.schedule(gap, this::round);
      gap = gap.plus(gap.dividedBy(4));
    } else if (!obstacle.isEmpty()) {
      LOG.warn("The texts of recently deleted posts are not erased yet: {}", obstacle);
    }
  }
}
