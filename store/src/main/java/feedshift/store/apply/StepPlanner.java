package feedshift.store.apply;

import feedshift.core.api.Cut;
import feedshift.core.config.Role;
import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import feedshift.store.copies.CacheBudget;
import feedshift.store.copies.Copies;
import feedshift.store.copies.LogReserve;
import feedshift.store.copies.ShardReplica;
import feedshift.store.copies.StoreNode;
import feedshift.store.fetch.ChangeSource;
import feedshift.store.fetch.LogClient;
import feedshift.store.fetch.Relays;
import feedshift.store.pace.Throttle;
import feedshift.store.pace.Waves;
import feedshift.store.space.Room;
import feedshift.store.space.SpareRoom;
import feedshift.views.feeds.FanOutLimits;
import feedshift.views.sort.Scratch;
import feedshift.views.sort.Workspace;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Decides how a {@link ApplyBatch} runs: its source, its threads, its pace and its memory. */
final class StepPlanner {
  /** A live step takes one more thread for each this many events that its copies are behind. */
  private static final long EVENTS_PER_BUILDER = 25_000;

  /** One core is left to reads, until the copies are this far behind. */
  private static final long ALL_CORES_EVENTS = 200_000;

  private static final int MOST_BUILDERS = 8;

  /** However small its share, a replay's builder holds a few copies of one chunk of the log. */
  private static final long LEAST_BUILDER_BYTES = 16 << 20;

  private final StoreNode node;
  private final Host host;
  private final Copies copies;
  private final LogClient log;
  private final Relays relays;
  private final Throttle throttle;
  private final Room room;
  private final LogReserve reserve;

  /** Control's word that reads wait for this node's returning copies. */
  volatile boolean isAwaited;

  StepPlanner(StoreNode node, Copies copies, LogClient log, Throttle throttle, Room room) {
    this.room = room;
    this.node = node;
    this.copies = copies;
    this.log = log;
    this.throttle = throttle;
    host = node.host();
    reserve = node.reserve();
    relays = new Relays(host, node.loop(), node.layout(), log, copies::lineage);
  }

  /**
   * A step for copies that stand at the same positions.
   *
   * @param unrelayed the source for a replay that takes nothing from relays
   */
  ApplyBatch plan(
      ApplyBatch.Owner owner,
      List<ShardReplica> group,
      Cut target,
      Cut newest,
      ChangeSource unrelayed) {
    ApplyBatch.Manner manner = manner(group, target, newest, unrelayed);
    long memory =
        CacheBudget.spool(host, manner.isReplay())
            + CacheBudget.extraSpool(host, node.role(), manner.isReplay());
    // A replay takes all the disk that a log can spare, so that it writes each row once.
    long most = manner.isReplay() ? Math.max(memory, spareDisk(group) / 5 * 3) : memory;
    Workspace space =
        new Workspace(memory, manner.isReplay() ? manner.scratch() : null, Pacer.NONE);
    ApplyBatch step =
        new ApplyBatch(node, owner, group, target, manner, new Spool(group.size(), space, most));
    // A worker gets three times a background thread's share.
    if (manner.isReplay() && areWorkersFree()) {
      step.hurryOn(host.workers());
    }
    return step;
  }

  private long spareDisk(List<ShardReplica> group) {
    return Math.min(reserve.freeBytes(), reserve.freeFor(group))
        - (node.isBuildingView() ? SpareRoom.KEPT_DISK_BYTES : 0);
  }

  /** Deletes what the node keeps on its disk as a relay. */
  void dropRelayedParts() {
    relays.dropSpilled();
  }

  private boolean areWorkersFree() {
    return throttle.isHarmless()
        && node.view() == null
        && host.cores() > 1
        && copies.all().stream().noneMatch(copy -> copy.isLive);
  }

  private ApplyBatch.Manner manner(
      List<ShardReplica> group, Cut target, Cut newest, ChangeSource unrelayed) {
    ShardReplica first = group.getFirst();
    Scratch scratch = copies.scratch();
    if (node.role() == Role.ROW) {
      scratch = reserve.guard(scratch, group);
    } else if (group.stream().noneMatch(copy -> serves(copy, newest))) {
      scratch = reserve.guardLists(scratch);
    }
    if (node.role() == Role.LIST && reserve.hasLog() && !serves(first, newest)) {
      // A row node's whole folder takes turns already.
      scratch = scratch.through(throttle::takingTurns);
    }
    if (first.isLive) {
      long behind = newest.events() - Arrays.stream(first.positions).sum();
      return manner(false, log, host.workers(), liveBuilders(behind, group), null, scratch);
    }
    // The other copies carry a returning one's reads, so slowing it for their sake would not end.
    boolean isReturning = serves(first, target) && Arrays.stream(first.positions).sum() > 0;
    boolean isLostList =
        node.role() == Role.LIST && group.stream().anyMatch(copy -> serves(copy, target));
    int builders = replayBuilders(group.size(), isReturning || isLostList, newest);
    if (node.role() == Role.LIST) {
      builders = Math.clamp(CacheBudget.sorting(host, true) / LEAST_BUILDER_BYTES, 1, builders);
    }
    if (isLostList) {
      // Reads fail until this is done, so it yields to nothing.
      return manner(true, log, host.workers(), builders, null, scratch);
    }
    // Nodes end their builds at different times, so later rounds share the log's cache instead.
    ChangeSource source = first.replayRounds == 0 && isMoving(group, target) ? relays : unrelayed;
    relays.prepareFor(target.events());
    Executor relayThreads = throttle.isHarmless() ? host.workers() : throttle.threads();
    relays.spillTo(reserve.guard(copies.scratch(), List.of()), relayThreads);
    if (node.view() == null) {
      relays.deriveOn(relayThreads);
    }
    Throttle pace =
        isReturning
            ? (first.replayRounds == 0 ? throttle.forReturningCopy() : null)
            : throttleFor(first.replayRounds);
    if (pace != null) {
      log.repeatAt(pace::boundsForLog);
    }
    Executor yielding = pace == null ? host.background() : pace.threads();
    // After a power cut, cold code keeps all cores busy, and background threads hardly run.
    BooleanSupplier isUrgent = () -> isReturning && isAwaited;
    log.hurryWhile(isUrgent);
    Executor threads = task -> (isUrgent.getAsBoolean() ? host.workers() : yielding).execute(task);
    return manner(true, source, threads, builders, pace, scratch);
  }

  private int replayBuilders(int shards, boolean isUrgent, Cut newest) {
    if (throttle.isHarmless()) {
      return Waves.onIdleMachine(shards, allThreads());
    }
    boolean isRead = copies.all().stream().anyMatch(copy -> copy.isLive && serves(copy, newest));
    int most = isRead ? threads() : allThreads();
    return Math.min(shards, isUrgent ? most : Math.min(most, throttle.cores()));
  }

  private ApplyBatch.Manner manner(
      boolean isReplay,
      ChangeSource source,
      Executor threads,
      int builders,
      @Nullable Throttle pace,
      Scratch scratch) {
    FanOutLimits limits = FanOutLimits.of(host.heapBytes(), node.layout().sharding().feedShards());
    return new ApplyBatch.Manner(
        isReplay,
        source,
        log,
        threads,
        builders,
        pace,
        pace != null ? pace::pacer : isReplay ? throttle::counting : Throttle::unpaced,
        isReplay ? limits.forReplay() : limits,
        room,
        scratch,
        CacheBudget.sorting(host, isReplay)
            / (isReplay ? builders : Math.min(builders, host.cores())));
  }

  /** Later rounds chase live traffic, and might never catch it at a low pace. */
  private @Nullable Throttle throttleFor(int roundsDone) {
    return roundsDone == 0 ? throttle : roundsDone == 1 ? throttle.withoutLimit() : null;
  }

  private int allThreads() {
    return Math.min(host.cores(), MOST_BUILDERS);
  }

  private int threads() {
    return Math.clamp(host.cores() - 1L, 1, MOST_BUILDERS);
  }

  private int liveBuilders(long events, List<ShardReplica> group) {
    if (host.cores() == 1) {
      // A lone worker takes the copies in turn anyway, and need not wait for the loop between them.
      return group.size();
    }
    // Events differ widely in what they cost, so the last steps' work counts too.
    long work = group.stream().mapToLong(copy -> copy.buildNanos).sum();
    long halfACut = TimeUnit.MILLISECONDS.toNanos(node.layout().config().cutIntervalMs()) / 2;
    return Math.clamp(
        Math.max(Math.ceilDiv(events, EVENTS_PER_BUILDER), Math.ceilDiv(work, halfACut)),
        1,
        events > ALL_CORES_EVENTS ? allThreads() : threads());
  }

  /** Whether the other row nodes are likely to be replaying the same range, and serving nobody. */
  private boolean isMoving(List<ShardReplica> group, Cut target) {
    return node.role() == Role.ROW
        && group.stream().noneMatch(copy -> serves(copy, target))
        && Relays.fitIn(host, node.layout());
  }

  /** Whether the cut has this store serve the copy's shard, and the copy is no spare. */
  boolean serves(ShardReplica copy, Cut cut) {
    return !node.isBuildingView()
        && !node.isSpare(copy.shard)
        && Role.servingIn(cut.epochs()[copy.shard]) == node.role();
  }
}
