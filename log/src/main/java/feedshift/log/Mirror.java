package feedshift.log;

import feedshift.core.EventView;
import feedshift.core.Role;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Pulls the other data center's home events for one leadership. It starts at the committed mirrored
 * position and ends with the leadership, so each event enters the log once.
 */
final class Mirror {
  private static final Duration TIMEOUT = Duration.ofMillis(1200);
  private static final Duration RETRY = Duration.ofMillis(50);
  private static final int MIN_BYTES = 256 * 1024;

  private final Partition partition;
  private final Loop loop;
  private final Runnable onArrival;
  private final int[] sources;
  private final int maxBytes;
  private final ArrayDeque<SizedEvents> slices = new ArrayDeque<>();
  private final StreamChecksum checksum;
  private long heldBytes;
  private long position;
  private int source;

  /** Shrinks after a timeout, in case the link is too slow to carry a full answer in time. */
  private int askBytes;

  private boolean pulling;
  private boolean stopped;

  Mirror(Partition partition, Loop loop, LogPoint start, Runnable onArrival) {
    this.partition = partition;
    this.loop = loop;
    position = partition.mirroredPosition(start.place());
    checksum = new StreamChecksum(start.checksum(partition.remote()));
    this.onArrival = onArrival;
    sources =
        partition.layout().nodes(partition.remote(), Role.LOG).length == 0
            ? new int[0]
            : partition.layout().logReplicas(partition.remote(), partition.number());
    maxBytes = Math.clamp(partition.heapShare(16), MIN_BYTES, MirrorApi.MAX_BYTES);
    askBytes = maxBytes;
  }

  /** The next events of the mirrored stream. They stay until {@link #remove}. */
  @Nullable SizedEvents peek() {
    return slices.peek();
  }

  void remove() {
    heldBytes -= slices.remove().bytes().length;
    pull();
  }

  void stop() {
    stopped = true;
  }

  /** Asks for more, unless a call is under way or enough is waiting. */
  void pull() {
    if (pulling || stopped || heldBytes > maxBytes * 3L / 2 || sources.length == 0) {
      return;
    }
    pulling = true;
    loop.call(
        sources[source],
        MirrorApi.PULL,
        new MirrorApi.Pull(partition.number(), position, checksum.value(), askBytes),
        TIMEOUT,
        this::answered,
        this::refused);
  }

  private void answered(MirrorApi.Pulled answer) {
    if (answer.slices().isEmpty()) {
      scout();
    }
    EventView event = new EventView();
    for (SizedEvents slice : answer.slices()) {
      slices.add(slice);
      heldBytes += slice.bytes().length;
      for (ByteReader in = new ByteReader(slice.bytes()); in.hasRemaining(); ) {
        checksum.add(event.wrapNext(in), position++);
      }
    }
    askBytes = Math.min(askBytes * 2, maxBytes);
    pullAgain();
    onArrival.run();
  }

  /**
   * A quiet source may be cut off from its leader. Another takes over only once it shows news,
   * since a turn to a silent one would hold the mirror up for a whole timeout.
   */
  private void scout() {
    int other = (source + 1 + loop.random().nextInt(sources.length - 1)) % sources.length;
    loop.call(
        sources[other],
        MirrorApi.PULL,
        new MirrorApi.Pull(partition.number(), position, checksum.value(), 1),
        TIMEOUT,
        answer -> source = answer.slices().isEmpty() ? source : other,
        _ -> {});
  }

  private void refused(Refused refusal) {
    partition.metrics().failedPulls.inc();
    if (refusal.reason() == Refused.Reason.TIMEOUT) {
      askBytes = Math.max(askBytes / 4, MIN_BYTES);
    }
    source = (source + 1) % sources.length;
    loop.schedule(RETRY, this::pullAgain);
  }

  private void pullAgain() {
    pulling = false;
    pull();
  }
}
