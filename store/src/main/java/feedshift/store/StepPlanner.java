package feedshift.store;

import feedshift.core.Cut;
import feedshift.core.Role;
import feedshift.runtime.Disk;
import feedshift.runtime.Host;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides how a {@link Step} runs: its source, its threads, its pace and its memory. */
final class StepPlanner {
  /** A live step takes one more thread for each this many events that its copies are behind. */
  private static final long EVENTS_PER_BUILDER = 25_000;

  /** One core is left to reads, until the copies are this far behind. */
  private static final long ALL_CORES_EVENTS = 200_000;

  private static final int MOST_BUILDERS = 8;

  /** An estimate, over all shards. If it is too low, the spool overflows as usual. */
  private static final int CHANGE_BYTES_PER_EVENT = 46;

  private final StoreNode node;
  private final Host host;
  private final Copies copies;
  private final LogClient log;
  private final Relays relays;
  private final Throttle throttle;
  private long steps;

  StepPlanner(StoreNode node, Copies copies, LogClient log, Throttle throttle) {
    this.node = node;
    this.copies = copies;
    this.log = log;
    this.throttle = throttle;
    host = node.host();
    relays = new Relays(host, node.loop(), node.layout(), log, throttle);
  }

  /**
   * A step for copies that stand at the same positions. Only a row node's replay has scratch space.
   */
  Step plan(Step.Owner owner, List<Copy> group, Cut target, Cut newest, @Nullable Disk scratch) {
    long events = target.events() - Arrays.stream(group.getFirst().positions).sum();
    long bytes = events * CHANGE_BYTES_PER_EVENT * group.size() / target.epochs().length;
    SortingRoom room =
        new SortingRoom(
            scratch == null ? host.heapBytes() : CacheBudget.sorting(copies.all(), host),
            (double) group.size() / target.epochs().length,
            threads());
    Spool spool = new Spool(group.size(), limits(scratch, bytes, room), scratch, "step-" + steps++);
    return new Step(node, owner, group, target, manner(group, target, newest), spool);
  }

  /** The node's replay is over, and its copies' cache needs the memory. */
  void shrinkRelay() {
    relays.shrink();
  }

  private Step.Manner manner(List<Copy> group, Cut target, Cut newest) {
    Copy first = group.getFirst();
    if (first.isLive) {
      long behind = newest.events() - Arrays.stream(first.positions).sum();
      return new Step.Manner(
          false, log, host.workers(), liveBuilders(behind, group.size()), null, false);
    }
    if (node.role() == Role.LIST && group.stream().anyMatch(copy -> serves(copy, target))) {
      // Reads fail until this is done, so it yields to nothing.
      return new Step.Manner(true, log, host.workers(), threads(), null, false);
    }
    return new Step.Manner(
        true,
        isMoving(group, target) ? relays : log,
        host.background(),
        threads(),
        throttleFor(first.replayRounds),
        node.role() == Role.ROW
            && Arrays.stream(first.positions).sum() == 0
            && !CacheBudget.holdsAll(target, group.size(), host));
  }

  /** Later rounds chase live traffic, and might never catch it at the throttle's floor. */
  private @Nullable Throttle throttleFor(int roundsDone) {
    return roundsDone == 0 ? throttle : roundsDone == 1 ? throttle.machineOnly() : null;
  }

  private Spool.Limits limits(@Nullable Disk scratch, long expectedBytes, SortingRoom room) {
    long heap = host.heapBytes();
    if (scratch == null) {
      return new Spool.Limits(heap / 32, heap / 32, heap / 32, heap / 128, room);
    }
    // A range that fits needs no room for reading shards back, and spares the disk its writes.
    return new Spool.Limits(
        expectedBytes <= heap / 3 ? heap / 3 : heap / 12,
        Math.max(heap / 32, scratch.freeBytes() * 2 / 3),
        heap * 2 / 7 / threads(),
        heap / 128,
        room);
  }

  private int threads() {
    return Math.clamp(host.cores() - 1L, 1, MOST_BUILDERS);
  }

  private int liveBuilders(long events, int copies) {
    if (host.cores() == 1) {
      // A lone worker takes the copies in turn anyway, and need not wait for the loop between them.
      return copies;
    }
    return Math.clamp(
        Math.ceilDiv(events, EVENTS_PER_BUILDER),
        1,
        events > ALL_CORES_EVENTS ? Math.min(host.cores(), MOST_BUILDERS) : threads());
  }

  /** Whether the other row nodes are likely to be replaying the same range, and serving nobody. */
  private boolean isMoving(List<Copy> group, Cut target) {
    return node.role() == Role.ROW
        && group.stream().noneMatch(copy -> serves(copy, target))
        && Relays.areWorthwhile(node.layout(), node.layout().node(host.node()).dc());
  }

  /** Whether the cut has this store serve the copy's shard. */
  boolean serves(Copy copy, Cut cut) {
    return Role.servingIn(cut.epochs()[copy.shard]) == node.role();
  }
}
