package feedshift.log.recovery;

import feedshift.core.api.DcApi.Verdict;
import feedshift.log.partition.Partition;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.time.Duration;

/**
 * Whether a replica's group has kept running through its start. If all three were down together,
 * their disks may have gone back, and taken writes of which control had not heard. The first leader
 * then has control begin an era, so that sessions can tell. Use it on the replica's loop.
 */
public final class Continuity {
  /** Asks another replica for its {@link #isKnown}. */
  public static final Method<Query, Verdict> ASK =
      Method.of(187, "continuity", Query.class, Verdict.class);

  private static final Duration ASKING_GAP = Duration.ofMillis(200);

  /** Names the partition. */
  public record Query(int partition) {}

  private final Partition partition;
  private final Loop loop;

  /** Tells this start from others, so that a report which is repeated begins no second era. */
  private final long start;

  private long askAt;
  private boolean hasWitness;
  private volatile boolean isKnown;

  public Continuity(Partition partition, Loop loop) {
    this.partition = partition;
    this.loop = loop;
    start = loop.random().nextLong() | 1;
    askAt = partition.host().nanoTime();
  }

  /** Whether the log is known to use no position again within an era. Safe on any thread. */
  public boolean isKnown() {
    return isKnown;
  }

  /** Whether no era is still to begin for this start. */
  boolean isSettled() {
    return isKnown || hasWitness;
  }

  /** What a new leader reports: a number for this start, or 0 if no era is due. */
  public long unwitnessedStart() {
    return isKnown || hasWitness ? 0 : start;
  }

  /** Control has answered this replica as the leader. */
  public void confirm() {
    isKnown = true;
  }

  /** The witness may be gone before this replica has caught up with it. */
  public void peerRejoins() {
    hasWitness = false;
  }

  public void tick(boolean isCurrent) {
    isKnown = isKnown || (hasWitness && isCurrent);
    long now = partition.host().nanoTime();
    if (isKnown || hasWitness || now - askAt < 0) {
      return;
    }
    askAt = now + ASKING_GAP.toNanos();
    for (int node : partition.layout().logReplicas(partition.home(), partition.number())) {
      if (node != partition.host().node()) {
        loop.call(
            node,
            ASK,
            new Query(partition.number()),
            ASKING_GAP.multipliedBy(5),
            verdict -> hasWitness |= verdict.isTrue(),
            _ -> {});
      }
    }
  }
}
