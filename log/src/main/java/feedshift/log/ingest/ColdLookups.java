package feedshift.log.ingest;

import feedshift.log.identity.IdentityIndex;
import feedshift.log.identity.IdentityIndex.Found;
import feedshift.log.identity.IndexKeeper;
import feedshift.log.identity.OldIdentities.Prefetch;
import feedshift.log.partition.Partition;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import feedshift.runtime.archive.Archive;
import feedshift.runtime.archive.Archived;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Looks events up among the old identities, away from the leader's loop. Only the appends that need
 * it wait for the disk, and others go past them. Only one that has come alone waits for the
 * archive.
 */
final class ColdLookups {
  /** A gateway waits longer. What has been read by then is kept for the next attempt. */
  private static final Duration ARCHIVE_PATIENCE = Duration.ofSeconds(4);

  private static final Duration QUEUE_RETRY = Duration.ofMillis(100);

  /** An append, and what the old identities hold of it, once that has been read. */
  record Pending(Inbox.Request request, @Nullable Found found) {}

  private final Partition partition;
  private final Loop loop;
  private final IndexKeeper indexKeeper;
  private final Runnable onFound;
  private final long maxBytes;
  private final List<Inbox.Request> underWay = new ArrayList<>();
  private final ArrayDeque<Pending> done = new ArrayDeque<>();
  private long heldBytes;

  /** These have their own limit, so that a slow archive leaves room for the others. */
  private long bytesAtArchive;

  /** When a lookup that was still wanted last finished a turn at the archive. */
  private long lastTurnNanos;

  ColdLookups(Partition partition, Loop loop, IndexKeeper indexKeeper, Runnable onFound) {
    this.partition = partition;
    this.loop = loop;
    this.indexKeeper = indexKeeper;
    this.onFound = onFound;
    maxBytes = Math.clamp(partition.heapShare(16), 1 << 20, 16 << 20);
    lastTurnNanos = partition.host().nanoTime() - ARCHIVE_PATIENCE.toNanos();
  }

  /**
   * Starts the lookups of small live appends while they wait for the next entry, so that they do
   * not miss it. The others wait in the inbox, which has more room.
   */
  void startEarly(Inbox inbox) {
    IdentityIndex index = indexKeeper.index();
    if (!index.hasOld()) {
      return;
    }
    long[] room = {maxBytes / 4 - heldBytes};
    inbox
        .takeNew(request -> {
          boolean starts =
              !request.isBulk() && request.weight() <= room[0] && index.needsOld(request.events());
          room[0] -= starts ? request.weight() : 0;
          return starts;
        })
        .forEach(this::start);
  }

  /** Starts the lookup for an append, which {@link #takeDone} gives back later, or refuses it. */
  void start(Inbox.Request request) {
    // Imports get half the room, so that they cannot crowd out ordinary posts.
    if (heldBytes > (request.isBulk() ? maxBytes / 2 : maxBytes)) {
      slowDown(request);
      return;
    }
    heldBytes += request.weight();
    underWay.add(request);
    IdentityIndex index = indexKeeper.index();
    loop.offload(
        threadsFor(request, index),
        () -> index.lookUpOld(request.events(), true),
        found -> {
          if (underWay.remove(request)) {
            done.add(new Pending(request, found));
            onFound.run();
          }
        },
        failure -> {
          if (underWay.remove(request)) {
            heldBytes -= request.weight();
            failed(request, failure);
          }
        });
  }

  /** A fresh post mostly asks only a filter, and must not queue behind reads of a slow disk. */
  private Executor threadsFor(Inbox.Request request, IdentityIndex index) {
    if (request.isBulk()) {
      return partition.host().background();
    }
    return index.hasOldTimes(request.events())
        ? partition.host().diskReaders()
        : partition.host().workers();
  }

  private void failed(Inbox.Request request, RuntimeException failure) {
    Archive archive = partition.archive();
    if (archive == null || !(failure instanceof Archived)) {
      request.answer().completeExceptionally(failure);
    } else if (!request.mayWait()) {
      refuse(request);
    } else if (bytesAtArchive > (request.isBulk() ? maxBytes / 2 : maxBytes)) {
      turnAway(request, archiveWorks());
    } else {
      new AtArchive(request, archive).takeTurn();
    }
  }

  /** A lookup that waits for the archive. It goes to the back of the queue after each turn. */
  private final class AtArchive {
    private final Inbox.Request request;
    private final Archive archive;
    private final IdentityIndex index = indexKeeper.index();
    private final Prefetch prefetch;
    private final Loop.Timer timer;

    AtArchive(Inbox.Request request, Archive archive) {
      this.request = request;
      this.archive = archive;
      prefetch = index.prefetchOld(request.events());
      bytesAtArchive += request.weight();
      underWay.add(request);
      timer = loop.schedule(ARCHIVE_PATIENCE, () -> giveUp(archiveWorks()));
    }

    void takeTurn() {
      if (!underWay.contains(request)) {
        leave();
        return;
      }
      loop.offload(
          archive.threads(),
          () ->
              prefetch.takeTurn()
                  ? Optional.of(index.lookUpOld(request.events(), true))
                  : Optional.<Found>empty(),
          found -> {
            if (underWay.contains(request)) {
              lastTurnNanos = partition.host().nanoTime();
            }
            found.ifPresentOrElse(this::finish, this::takeTurn);
          },
          failure -> {
            if (failure instanceof Archived) {
              // The archive's queue was full. It is far shorter than a burst of small appends.
              loop.schedule(QUEUE_RETRY, this::takeTurn);
            } else {
              leave();
              giveUp(false);
            }
          });
    }

    private void finish(Found found) {
      leave();
      if (underWay.remove(request)) {
        heldBytes += request.weight();
        done.add(new Pending(request, found));
        onFound.run();
      }
    }

    private void leave() {
      timer.cancel();
      bytesAtArchive -= request.weight();
    }

    private void giveUp(boolean archiveWorks) {
      if (underWay.remove(request)) {
        turnAway(request, archiveWorks);
      }
    }
  }

  private boolean archiveWorks() {
    return partition.host().nanoTime() - lastTurnNanos < ARCHIVE_PATIENCE.toNanos();
  }

  private static void turnAway(Inbox.Request request, boolean archiveWorks) {
    if (archiveWorks) {
      slowDown(request);
    } else {
      refuse(request);
    }
  }

  private static void slowDown(Inbox.Request request) {
    request
        .answer()
        .completeExceptionally(
            new Refused(Refused.Reason.OVERLOADED, "too many writes wait for old identities"));
  }

  private static void refuse(Inbox.Request request) {
    request
        .answer()
        .completeExceptionally(
            new Refused(
                Refused.Reason.NEEDS_ARCHIVE, "an event is as old as the archived identities"));
  }

  /** Takes the oldest append that has been looked up, if any, and those after it that fit. */
  List<Pending> takeDone(long size) {
    List<Pending> taken = new ArrayList<>();
    for (long room = size;
        !done.isEmpty() && (taken.isEmpty() || done.element().request().weight() <= room); ) {
      taken.add(done.remove());
      room -= taken.getLast().request().weight();
      heldBytes -= taken.getLast().request().weight();
    }
    return taken;
  }

  void refuseAll(Refused refusal) {
    done.forEach(pending -> underWay.add(pending.request()));
    done.clear();
    underWay.forEach(request -> request.answer().completeExceptionally(refusal));
    underWay.clear();
    heldBytes = 0;
  }
}
