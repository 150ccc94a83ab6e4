package feedshift.log.mirror;

import feedshift.core.config.Layout;
import feedshift.log.partition.LogReader;
import feedshift.log.partition.MirrorApi;
import feedshift.log.partition.Partition;
import feedshift.log.partition.RecentEntries;
import feedshift.log.partition.StreamChecksum;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Compares the home stream with the other side's mirror of it, at the times when no pull has done
 * so: after a start, and while the data center has stopped. Use it on the replica's loop.
 */
public final class MirrorCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** How long a start waits for a side that may be out of reach. */
  private static final long PATIENCE_NANOS = Duration.ofMillis(300).toNanos();

  private final Partition partition;
  private final Loop loop;
  private final RecentEntries recent;
  private final LogReader reader;

  /** The other side's replicas whose mirror this log has been seen to hold. */
  private final Set<Integer> agreeing = new HashSet<>();

  private final Set<Integer> differing = new HashSet<>();

  /** By the other side's replicas that answer, how far their mirrors reach. */
  private final Map<Integer, Long> ends = new HashMap<>();

  private long askedAt;

  public MirrorCheck(Partition partition, Loop loop, RecentEntries recent, LogReader reader) {
    this.partition = partition;
    this.loop = loop;
    this.recent = recent;
    this.reader = reader;
    askedAt = partition.host().nanoTime() - TIMEOUT.toNanos();
  }

  /** Whether a majority agrees, since any one replica may lag. It asks again if that is due. */
  public boolean isPassed() {
    askIfDue();
    return agreeing.size() > Layout.RAFT_REPLICAS / 2;
  }

  /** Whether the other side has events that this log lacks. It asks again if that is due. */
  public boolean isShort() {
    askIfDue();
    long own = partition.homePosition(recent.committed().place());
    return ends.values().stream().anyMatch(end -> end > own);
  }

  private void askIfDue() {
    long now = partition.host().nanoTime();
    if (now - askedAt >= TIMEOUT.toNanos()) {
      askedAt = now;
      differing.clear();
      for (int node : Mirror.sourcesOf(partition)) {
        loop.call(
            node,
            MirrorApi.END,
            new MirrorApi.Seal(partition.number()),
            TIMEOUT,
            end -> compare(node, end),
            _ -> ends.remove(node));
      }
    }
  }

  /** Whether the other side has had its chance to object, and has not. */
  public boolean isUnopposed() {
    return isPassed()
        || (differing.isEmpty() && partition.host().nanoTime() - askedAt > PATIENCE_NANOS);
  }

  /** What was seen says nothing about a later stop. */
  public void forget() {
    agreeing.clear();
    ends.clear();
  }

  private void compare(int node, MirrorApi.Sealed end) {
    agreeing.remove(node);
    ends.put(node, end.position());
    if (end.position() > partition.homePosition(recent.committed().place())) {
      return;
    }
    var _ =
        partition
            .read(
                partition.host().workers(),
                () -> reader.checksumAt(partition.home(), end.position()))
            .thenAcceptAsync(
                own -> {
                  (StreamChecksum.differ(own, end.checksum()) ? differing : agreeing).add(node);
                },
                loop);
  }
}
