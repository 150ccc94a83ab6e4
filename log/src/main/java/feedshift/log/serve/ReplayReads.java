package feedshift.log.serve;

import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/**
 * The chunks that a node is reading for replays. A replay keeps a partition's chunks in order, so
 * one that a stalled disk holds up stops all row nodes. A node that trails therefore declines the
 * chunks that their callers can get from another replica. Waiting for the {@link ReplayPace} does
 * not count as trailing. Safe on any thread. See journal/a-stalling-log-disk.md.
 */
public final class ReplayReads {
  /** A sound node reads a chunk in about a tenth of this time. */
  private static final long TRAILING_NANOS = Duration.ofMillis(250).toNanos();

  /** The chunks that a replay has asked for ahead last it about three times as long. */
  static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Host host;
  private final Loop loop;
  private final Runnable onDeclined;

  /** When each read that has not ended began, oldest first. */
  private final ArrayDeque<Long> starts = new ArrayDeque<>();

  /** The loop must never wait for the disk. */
  public ReplayReads(Host host, Loop loop, Runnable onDeclined) {
    this.host = host;
    this.loop = loop;
    this.onDeclined = onDeclined;
  }

  /** Throws the refusal if this node trails. */
  synchronized void declineIfTrailing() {
    if (!starts.isEmpty() && host.nanoTime() - starts.getFirst() > TRAILING_NANOS) {
      onDeclined.run();
      throw refusal();
    }
  }

  /** Watches a read that has begun. If it may be declined, that happens once it is too slow. */
  <T> CompletableFuture<T> watch(boolean mayDecline, CompletableFuture<T> reading) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    long start = began();
    var _ =
        reading.whenComplete((result, failure) -> {
          ended(start);
          var _ = failure == null ? answer.complete(result) : answer.completeExceptionally(failure);
        });
    if (mayDecline) {
      loop.execute(() -> loop.schedule(PATIENCE, () -> decline(answer)));
    }
    return answer;
  }

  private void decline(CompletableFuture<?> answer) {
    if (answer.completeExceptionally(refusal())) {
      onDeclined.run();
    }
  }

  private synchronized long began() {
    starts.add(host.nanoTime());
    return starts.getLast();
  }

  private synchronized void ended(long start) {
    starts.remove(start);
  }

  private static Refused refusal() {
    return new Refused(Refused.Reason.NOT_READY, "this node reads its log too slowly");
  }
}
