package feedshift.log.recovery;

import feedshift.core.api.DcState;
import feedshift.core.api.LogApi;
import feedshift.log.partition.Partition;
import feedshift.runtime.Disk;
import feedshift.runtime.Loop;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Holds a refilled partition back until it is <em>whole</em>: every node of the refill has finished
 * the {@link DivergedEventReplayer} of its old logs. Any one of those disks may be the only one
 * left, also that of a node whose seat has moved.
 */
public final class RefillBarrier {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY = Duration.ofMillis(100);

  private final Partition partition;
  private final Loop loop;
  private final DivergedEventReplayer own;
  private final int[] replicas;
  private final Set<Integer> awaitedSeats = new TreeSet<>();
  private volatile boolean areNodesDone;
  private volatile boolean areOthersDone;

  /** The data center's, or 0 until it serves. */
  private long lineage;

  public RefillBarrier(Partition partition, Loop loop, DivergedEventReplayer own) {
    this.partition = partition;
    this.loop = loop;
    this.own = own;
    replicas = partition.layout().logReplicas(partition.home(), partition.number());
  }

  /** Whether no old log is left that this replica knows to look for. Safe on any thread. */
  public boolean isDoneHere(long current) {
    return isWhole(current) || (own.isDone() && areNodesDone);
  }

  /** Safe on any thread. */
  public boolean isWhole(long current) {
    return own.isDone() && (areOthersDone || !DcState.isOfRefill(current));
  }

  /** Call on the loop, whenever the data center serves. */
  public void startOnce(long current) {
    if (lineage != 0) {
      return;
    }
    lineage = current;
    areOthersDone = folder().list().contains(markerName());
    if (DcState.isOfRefill(lineage)) {
      IntStream.range(0, replicas.length)
          .filter(seat -> seat != partition.seat())
          .forEach(awaitedSeats::add);
      awaitedSeats.forEach(this::awaitPeer);
      awaitNodes(RefilledNodes.of(partition.host().disk(), lineage), 0);
    }
  }

  /** Asks one after the other. */
  private void awaitNodes(int[] nodes, int next) {
    if (next == nodes.length) {
      areNodesDone = true;
      noteIfDone(awaitedSeats.isEmpty());
    } else if (!areOthersDone) {
      Runnable again = () -> loop.schedule(RETRY, () -> awaitNodes(nodes, next));
      loop.call(
          nodes[next],
          OldLogApi.IS_PENDING,
          new OldLogApi.PendingQuery(partition.number(), lineage),
          TIMEOUT,
          isPending -> {
            if (isPending.isTrue()) {
              again.run();
            } else {
              awaitNodes(nodes, next + 1);
            }
          },
          _ -> again.run());
    }
  }

  /** A peer that is whole speaks for all the others too, which may be down. */
  private void awaitPeer(int seat) {
    if (!areOthersDone) {
      Runnable again = () -> loop.schedule(RETRY, () -> awaitPeer(seat));
      loop.call(
          replicas[seat],
          LogApi.SAVED,
          new LogApi.SavedQuery(partition.number(), true),
          TIMEOUT,
          saved -> {
            awaitedSeats.remove(seat);
            noteIfDone(saved.isWhole() || (awaitedSeats.isEmpty() && areNodesDone));
            again.run();
          },
          _ -> again.run());
    }
  }

  /** A later start must not need all those nodes again. */
  private void noteIfDone(boolean isDone) {
    if (!isDone || areOthersDone) {
      return;
    }
    areOthersDone = true;
    try {
      folder().open(markerName()).close();
      folder().sync();
    } catch (UncheckedIOException _) {
      // The disk is full, and the peers are asked again at the next start.
    }
  }

  private Disk folder() {
    return partition.host().disk().folder(partition.folderName());
  }

  private String markerName() {
    return "peers-carried-%x".formatted(lineage);
  }
}
