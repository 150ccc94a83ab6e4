package feedshift.gateway.status;

import feedshift.core.api.CommandOrder;
import feedshift.core.api.ControlApi;
import feedshift.core.api.ControlApi.Status;
import feedshift.core.api.FlowApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.gateway.http.GatewayMetrics;
import feedshift.gateway.http.Request;
import feedshift.gateway.routing.Route;
import feedshift.gateway.routing.StoreRoutes;
import feedshift.runtime.Host;
import feedshift.runtime.LeaderFinder;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A node's link to control's leader: it reports latencies, passes commands on and keeps the latest
 * status.
 */
public final class StatusBoard {
  /**
   * A status, and when it came.
   *
   * @param unservedShard one whose serving store has no live copy, or -1
   * @param lostShard one for which that has lasted, or -1. See {@link ShardLiveness}
   */
  public record Seen(Status status, long atNanos, int unservedShard, int lostShard) {}

  private static final int ROW_NODES_OF_A_BUSY_LEADER = 64;
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration RETRY = Duration.ofMillis(25);
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(400);
  private static final Duration STATUS_PATIENCE = Duration.ofMillis(700);
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration COMMAND_PATIENCE = Duration.ofSeconds(6);

  private final Host host;
  private final Loop loop;
  private final Layout layout;
  private final Dc dc;
  private final GatewayMetrics metrics;
  private final LeaderFinder finder;
  private final History history = new History();
  private final Stalls stalls;
  private final ShardLiveness liveness;
  private volatile @Nullable Seen latest;
  private volatile long lastCommandSeenAt;
  private volatile FlowApi.WriteGate lastWordOnRoom = FlowApi.WriteGate.OPEN;
  private volatile StoreRoutes routes;
  private volatile Route control;

  public StatusBoard(Host host, Loop loop, Layout layout, GatewayMetrics metrics) {
    this.host = host;
    this.loop = loop;
    this.layout = layout;
    this.metrics = metrics;
    dc = layout.node(host.node()).dc();
    stalls = new Stalls(host.nanoTime());
    liveness = new ShardLiveness(layout, host.nanoTime());
    finder = new LeaderFinder(layout.nodes(dc, Role.CONTROL));
    routes = new StoreRoutes(layout, dc);
    control = new Route(layout.nodes(dc, Role.CONTROL));
  }

  /** Call once, on the shared loop. The other methods are thread-safe. */
  public void poll() {
    loop.every(Stalls.TICK, () -> stalls.tick(host.nanoTime(), lastCommand()));
    keepPolling();
  }

  private void keepPolling() {
    fetch(_ -> loop.schedule(POLL.plusMillis(layout.slackMillis()), this::keepPolling));
  }

  /** The id of the last command in the latest status, or 0 while there is no status. */
  public long lastCommand() {
    Seen seen = latest;
    return seen == null ? 0 : CommandOrder.lastIn(seen.status().audit());
  }

  /**
   * If a request may have waited for long, on its way or while this process stood still: what
   * {@link #lastCommand} was before that, or 0 if that is not known any more.
   */
  public OptionalLong lastCommandBefore(Request request) {
    long now = host.nanoTime();
    OptionalLong beforeStall = stalls.lastCommandBefore(now);
    if (request.heldNanos() <= Stalls.STALL_NANOS) {
      return beforeStall;
    }
    // It is read first, since its time is written first.
    long last = lastCommand();
    return OptionalLong.of(now - lastCommandSeenAt > request.heldNanos() ? last : 0);
  }

  public @Nullable Seen latest() {
    return latest;
  }

  /** Whether the latest status has such a shard, with no live copy in its serving store. */
  public boolean isUnserved(int shard) {
    Seen seen = latest();
    return seen != null
        && shard < seen.status().servingShards().size()
        && !liveness.hasLiveCopy(seen.status().servingShards().get(shard));
  }

  /** How many shards the latest move has. */
  public int shardCount() {
    Seen seen = latest;
    return seen == null ? layout.shards() : seen.status().shards().size();
  }

  public FlowApi.WriteGate lastWordOnRoom() {
    return lastWordOnRoom;
  }

  /** The time by this node's clock or by that of control's leader, whichever is behind. */
  public long earliestWallMillis() {
    Seen seen = latest;
    return seen == null || seen.status().wallMillis() == 0
        ? host.wallMillis()
        : Math.min(
            host.wallMillis(),
            seen.status().wallMillis() + (host.nanoTime() - seen.atNanos()) / 1_000_000);
  }

  public History history() {
    return history;
  }

  /** Where to read the visible cut. */
  public Route control() {
    return control;
  }

  public StoreRoutes routes() {
    return routes;
  }

  /** Tries to bring {@link #latest} up to date, and then calls back on the caller's loop. */
  public void refresh(Loop caller, Runnable onDone) {
    refresh(caller, _ -> onDone.run());
  }

  /** The same, with null if the leader has answered, and else with why not. */
  public void refresh(Loop caller, Consumer<@Nullable Refused> onDone) {
    loop.execute(() -> fetch(refusal -> caller.execute(() -> onDone.accept(refusal))));
  }

  /**
   * Calls back on the caller's loop with null once the command is recorded, or else with why not.
   */
  public void command(ControlApi.Command command, Loop caller, Consumer<@Nullable Refused> onDone) {
    loop.execute(() ->
        askForStatus(
            ControlApi.COMMAND,
            command,
            COMMAND_TIMEOUT,
            host.nanoTime() + COMMAND_PATIENCE.toNanos(),
            refusal -> caller.execute(() -> onDone.accept(refusal))));
  }

  /** Asks the leader something that changes nothing, and calls back on the caller's loop. */
  public <Q, R> void ask(
      Method<Q, R> method,
      Q query,
      Loop caller,
      Consumer<R> onAnswer,
      Consumer<Refused> onRefusal) {
    loop.execute(() ->
        callLeader(
            method,
            query,
            COMMAND_TIMEOUT,
            host.nanoTime() + STATUS_PATIENCE.toNanos(),
            answer -> caller.execute(() -> onAnswer.accept(answer)),
            refusal -> caller.execute(() -> onRefusal.accept(refusal))));
  }

  private void fetch(Consumer<@Nullable Refused> onDone) {
    ControlApi.GatewayReport report =
        metrics.takeReport(
            new ControlApi.GatewayFile(layout.nameOf(host.node()), layout.newestRowStore()));
    askForStatus(
        ControlApi.STATUS,
        report,
        STATUS_TIMEOUT,
        host.nanoTime() + STATUS_PATIENCE.toNanos(),
        refusal -> {
          if (refusal != null) {
            history.addUnreported(report.outcomes(), host.wallMillis());
          }
          onDone.accept(refusal);
        });
  }

  private <Q> void askForStatus(
      Method<Q, Status> method,
      Q request,
      Duration timeout,
      long deadlineNanos,
      Consumer<@Nullable Refused> onDone) {
    callLeader(
        method,
        request,
        timeout,
        deadlineNanos,
        status -> {
          take(status);
          onDone.accept(null);
        },
        onDone);
  }

  private <Q, R> void callLeader(
      Method<Q, R> method,
      Q request,
      Duration timeout,
      long deadlineNanos,
      Consumer<R> onAnswer,
      Consumer<? super Refused> onRefusal) {
    int leader = finder.leader();
    loop.call(
        leader,
        method,
        request,
        timeout,
        answer -> {
          spare(leader);
          onAnswer.accept(answer);
        },
        refusal -> {
          boolean turnedDown = refusal.reason() == Refused.Reason.FAILED;
          if (!turnedDown) {
            finder.refusedBy(leader, refusal);
          }
          if (turnedDown || host.nanoTime() - deadlineNanos > 0) {
            onRefusal.accept(refusal);
          } else {
            loop.schedule(
                RETRY,
                () -> callLeader(method, request, timeout, deadlineNanos, onAnswer, onRefusal));
          }
        });
  }

  /** A leader with many stores is busy for long after each cut, so reads go to its followers. */
  private void spare(int leader) {
    if (layout.nodes(dc, Role.ROW).length > ROW_NODES_OF_A_BUSY_LEADER) {
      int[] nodes = control.nodes();
      control = new Route(nodes, ~(1 << Arrays.binarySearch(nodes, leader)));
    }
  }

  private void take(Status status) {
    Seen held = latest;
    if (held != null && isOlder(status, held.status())) {
      return;
    }
    if (held == null
        || status.rowStore() != held.status().rowStore()
        || anyShard(status, held.status(), StatusBoard::isRoutedOtherwise)) {
      routes = routes().by(status);
    }
    if (CommandOrder.lastIn(status.audit()) != lastCommand()) {
      lastCommandSeenAt = host.nanoTime();
    }
    long now = host.nanoTime();
    List<ControlApi.ShardStatus> serving = status.servingShards();
    liveness.take(serving, now);
    latest = new Seen(status, now, liveness.firstUnserved(serving), liveness.firstLost(now));
    if (!status.gate().isRoomUnknown()) {
      lastWordOnRoom = status.gate();
    }
    history.add(status, host.wallMillis());
  }

  private static boolean isRoutedOtherwise(
      ControlApi.ShardStatus one, ControlApi.ShardStatus other) {
    return !Arrays.equals(one.live(), other.live())
        || !Arrays.equals(one.rows(), other.rows())
        || !areAlike(one.shadowing(), other.shadowing());
  }

  private static boolean areAlike(
      ControlApi.@Nullable Shadowing one, ControlApi.@Nullable Shadowing other) {
    if (one == null || other == null) {
      return one == null && other == null;
    }
    return one.eighths() == other.eighths()
        && Arrays.equals(one.nodes(), other.nodes())
        && Arrays.equals(one.avoided(), other.avoided());
  }

  /** A deposed leader may still answer, and a new one may not know the visible cut yet. */
  private static boolean isOlder(Status status, Status held) {
    return status.version() < held.version()
        || status.visible().number() < held.visible().number()
        || (status.rowStore() == held.rowStore()
            && anyShard(status, held, (now, before) -> now.epoch() < before.epoch()));
  }

  /** Compares each shard in two statuses of the same move. */
  private static boolean anyShard(
      Status one, Status other, BiPredicate<ControlApi.ShardStatus, ControlApi.ShardStatus> test) {
    return anyPair(one.shards(), other.shards(), test)
        || anyPair(one.sourceShards(), other.sourceShards(), test);
  }

  private static <T> boolean anyPair(List<T> some, List<T> others, BiPredicate<T, T> test) {
    return IntStream.range(0, Math.min(some.size(), others.size()))
        .anyMatch(i -> test.test(some.get(i), others.get(i)));
  }
}
