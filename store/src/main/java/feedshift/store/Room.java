package feedshift.store;

import feedshift.core.Cut;
import feedshift.core.ListHeap;
import feedshift.core.Role;
import feedshift.liststore.ListStore;
import feedshift.runtime.Host;
import feedshift.runtime.Pacer;
import feedshift.views.feeds.FanOutLimits;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's copies within its heap or disk. A step that would not fit is stopped before it
 * appends anything, and its copy waits and says why. A list copy is emptied meanwhile.
 *
 * <p>Only a list copy that serves its shard may write references to save room, since its reads
 * would fail otherwise. It says that too.
 */
final class Room {
  /** Stops a step. */
  static final class Lacking extends RuntimeException {
    private static final long serialVersionUID = 1;

    Lacking(String why) {
      super(why, null, false, false);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Room.class);

  /** A copy that serves nothing is built only if it leaves some room for writes. */
  private static final double FULL_FOR_REPLAY = ListHeap.FULL - 0.02;

  /** Doubles with each failure in a row, up to about two minutes. */
  private static final long WAIT_NANOS = Duration.ofMillis(250).toNanos();

  private static final int MOST_DOUBLINGS = 9;

  /** A live copy that serves first waits a few seconds for old versions to be freed. */
  private static final int MOST_LIVE_FAILURES = 4;

  private static final long IDLE_NANOS = Duration.ofMillis(200).toNanos();
  private static final long REST_NANOS = Duration.ofMillis(20).toNanos();

  private final StoreNode node;
  private final Host host;
  private final Copies copies;
  private final CutHistory cuts;
  private final String name;
  private final boolean hasHeapLimit;
  private long steppedAt;
  private long settledAt;
  private List<Copy> settling = List.of();

  Room(StoreNode node, Copies copies, CutHistory cuts) {
    this.node = node;
    this.copies = copies;
    this.cuts = cuts;
    host = node.host();
    name = node.layout().nameOf(host.node());
    hasHeapLimit = node.role() == Role.LIST && node.layout().node(host.node()).heapMb() > 0;
    steppedAt = host.nanoTime();
    settledAt = steppedAt;
  }

  /** What a copy's next build must keep to. */
  FanOutLimits limit(Copy copy, FanOutLimits limits) {
    if (node.role() == Role.ROW && copy.appliedCut() < 0) {
      long free = copies.scratch().freeBytes();
      return limits.within(
          free,
          () -> {
            throw new Lacking(
                "disk is short on %s: its copy needs more than the %d MiB that are free"
                    .formatted(name, free >> 20));
          });
    }
    if (!hasHeapLimit || !serves(copy)) {
      return limits;
    }
    List<Copy> serving = copies.all().stream().filter(this::serves).toList();
    long left =
        ListHeap.bytesAt(ListHeap.CEILING, host.heapBytes())
            - serving.stream().mapToLong(Copy::bytes).sum();
    long growing =
        serving.stream()
            .filter(other -> other.isLive == copy.isLive)
            .filter(other -> node.layout().sharding().holdsFeeds(other.shard))
            .count();
    return limits.within(
        (left / Math.max(1, growing)) >> Math.min(copy.failures, MOST_DOUBLINGS),
        () -> {
          if (copy.slowedBy.isEmpty()) {
            copy.slowedBy =
                "memory is short on %s: its copy has references in place of entries, so pages are slower"
                    .formatted(name);
            LOG.warn("shard {}: {}", copy.shard, copy.slowedBy);
          }
        });
  }

  /** A pacer for a copy's next build, which stops it once the node's copies take too much. */
  Pacer guard(Copy copy) {
    if (!hasHeapLimit) {
      return Pacer.NONE;
    }
    double fullness =
        serves(copy) ? ListHeap.CEILING : copy.appliedCut() < 0 ? FULL_FOR_REPLAY : ListHeap.FULL;
    long most = ListHeap.bytesAt(fullness, host.heapBytes());
    return () -> {
      if (heldBytes() > most) {
        throw new Lacking(
            "memory is short on %s: its list copies need more than %d MiB; raise its heap_mb, or use the row store"
                .formatted(name, most >> 20));
      }
    };
  }

  /** Safe on any thread. */
  private long heldBytes() {
    return IntStream.range(0, node.layout().shards())
        .mapToObj(copies::get)
        .filter(Objects::nonNull)
        .mapToLong(Copy::bytes)
        .sum();
  }

  void lacked(Copy copy, Lacking lack) {
    List<Copy> idle =
        copies.all().stream().filter(other -> !serves(other) && other.bytes() > 0).toList();
    if (node.role() == Role.ROW) {
      holdBack(copy, copy.failures + 1, lack);
    } else if (!serves(copy)) {
      giveUp(copy, lack);
    } else if (!idle.isEmpty()) {
      idle.forEach(other -> giveUp(other, lack));
    } else if (copy.appliedCut() >= 0 && copy.failures < MOST_LIVE_FAILURES) {
      holdBack(copy, copy.failures + 1, lack);
    } else {
      giveUp(copy, lack);
    }
  }

  private void giveUp(Copy copy, Lacking lack) {
    holdBack(copies.empty(copy), copy.appliedCut() < 0 ? copy.failures + 1 : 1, lack);
  }

  private void holdBack(Copy copy, int failures, Lacking lack) {
    copy.failures = failures;
    copy.retryAt = host.nanoTime() + (WAIT_NANOS << Math.min(failures, MOST_DOUBLINGS));
    copy.waitsFor = String.valueOf(lack.getMessage());
    LOG.warn("shard {} waits: {}", copy.shard, copy.waitsFor);
  }

  boolean holdsBack(Copy copy) {
    return settling.contains(copy) || (copy.failures > 0 && host.nanoTime() - copy.retryAt < 0);
  }

  /** Steps free what they have replaced as they go on. This does it when no more steps come. */
  void settle(Runnable onDone) {
    long now = host.nanoTime();
    if (copies.all().stream().anyMatch(copy -> copy.isLive && copy.step != null)) {
      steppedAt = now;
    }
    if (!settling.isEmpty() || now - steppedAt < IDLE_NANOS || now - settledAt < REST_NANOS) {
      return;
    }
    List<Copy> unsettled =
        copies.all().stream()
            .filter(copy -> copy.step == null)
            .filter(copy -> copy.store instanceof ListStore list && !list.isSettled())
            .toList();
    if (unsettled.isEmpty()) {
      return;
    }
    settling = unsettled;
    unsettled.forEach(copy -> copy.letGo(cuts.oldestReadable()));
    node.loop()
        .offload(
            host.workers(),
            () -> {
              unsettled.forEach(copy -> copy.store.forgetBefore(copy.oldestStoreVersion()));
              return true;
            },
            _ -> {
              settling = List.of();
              settledAt = host.nanoTime();
              onDone.run();
            },
            host::crash);
  }

  /** Whether this store serves the copy's shard in a cut that may be read, now or soon. */
  private boolean serves(Copy copy) {
    List<Version> window = copy.window();
    return serves(copy, Objects.requireNonNull(cuts.newest()))
        || (!window.isEmpty() && serves(copy, window.getFirst().cut()));
  }

  private boolean serves(Copy copy, Cut cut) {
    return Role.servingIn(cut.epochs()[copy.shard]) == node.role();
  }
}
