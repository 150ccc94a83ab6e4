package feedshift.log.serve;

import feedshift.log.partition.Partition;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's reads of the log and of the post directory, so that no work is lost to a caller's
 * timeout. Safe on any thread. See journal/bounded-calls-to-the-log.md.
 *
 * <ul>
 *   <li>A repeated read joins the one that runs. A slow one's result is kept for its repeats.
 *   <li>A read that nobody awaits any more is dropped before its next step.
 *   <li>A read of many steps takes turns with the others. Every second it refuses its callers as
 *       {@link Refused.Reason#OVERLOADED} and goes on, so they can tell it from a node that hangs.
 * </ul>
 */
public final class SharedReads {
  /** No caller gives up sooner. */
  private static final long SLOW_NANOS = Duration.ofMillis(250).toNanos();

  /** A caller tries the other replicas before it comes back. */
  private static final Duration KEPT = Duration.ofSeconds(30);

  private static final long SIGN_OF_WORK_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long RETURN_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int BYTES_PER_RESULT = 256;

  /**
   * One read.
   *
   * @param key equal for reads that have the same result
   * @param patience the longest that its caller waits
   * @param step does bounded work, and gives the result, or null if it must run again
   * @param bytes what a result and its key take of the heap
   */
  public record Read<T>(
      Object key,
      Executor threads,
      Duration patience,
      Supplier<@Nullable T> step,
      ToLongFunction<T> bytes) {}

  private record Kept(Object result, long bytes) {}

  private final Host host;
  private final Loop loop;
  private final long maxBytes;
  private final Map<Object, Job<?>> running = new HashMap<>();
  private final LinkedHashMap<Object, Kept> kept = new LinkedHashMap<>();
  private long keptBytes;

  public SharedReads(Host host, Loop loop, long maxBytes) {
    this.host = host;
    this.loop = loop;
    this.maxBytes = maxBytes;
  }

  @SuppressWarnings("unchecked") // equal keys have results of one type
  public <T> CompletableFuture<T> run(Partition partition, Read<T> read) {
    Job<T> job = new Job<>(partition, read);
    CompletableFuture<T> answer = job.answer;
    synchronized (this) {
      Kept done = kept.get(read.key);
      if (done != null) {
        return CompletableFuture.completedFuture((T) done.result);
      }
      Job<T> earlier = (Job<T>) running.putIfAbsent(read.key, job);
      if (earlier != null) {
        earlier.awaitedUntil = Math.max(earlier.awaitedUntil, job.awaitedUntil);
        earlier.hasCallers = true;
        return earlier.answer;
      }
    }
    job.queueStep();
    return answer;
  }

  private synchronized void keep(Object key, Object result, long bytes) {
    Kept done = new Kept(result, bytes + BYTES_PER_RESULT);
    kept.put(key, done);
    keptBytes += done.bytes;
    while (keptBytes > maxBytes) {
      keptBytes -= kept.pollFirstEntry().getValue().bytes;
    }
    loop.execute(() -> loop.schedule(KEPT, () -> forget(key)));
  }

  private synchronized void forget(Object key) {
    Kept done = kept.remove(key);
    keptBytes -= done == null ? 0 : done.bytes;
  }

  private final class Job<T> {
    private final Partition partition;
    private final Read<T> read;
    private final long began = host.nanoTime();
    private long lastSign = began;
    private volatile long awaitedUntil;
    private boolean hasCallers = true;
    private CompletableFuture<T> answer = new CompletableFuture<>();

    Job(Partition partition, Read<T> read) {
      this.partition = partition;
      this.read = read;
      awaitedUntil = began + read.patience.toNanos();
    }

    void queueStep() {
      var _ =
          partition
              .read(read.threads, this::step)
              .whenComplete((result, failure) -> {
                if (result != null || failure != null) {
                  end(result, failure);
                } else {
                  showSignOfWork();
                  queueStep();
                }
              });
    }

    private @Nullable T step() {
      if (host.nanoTime() > awaitedUntil) {
        throw new Refused(Refused.Reason.NOT_READY, "the read has waited too long for its turn");
      }
      return read.step.get();
    }

    private void showSignOfWork() {
      long now = host.nanoTime();
      if (now - lastSign < SIGN_OF_WORK_NANOS) {
        return;
      }
      lastSign = now;
      CompletableFuture<T> earlier;
      synchronized (SharedReads.this) {
        earlier = answer;
        answer = new CompletableFuture<>();
        awaitedUntil = hasCallers ? now + RETURN_NANOS : awaitedUntil;
        hasCallers = false;
      }
      earlier.completeExceptionally(
          new Refused(Refused.Reason.OVERLOADED, "the read goes on: ask again"));
    }

    private void end(@Nullable T result, @Nullable Throwable failure) {
      synchronized (SharedReads.this) {
        running.remove(read.key);
        if (result != null && host.nanoTime() - began > SLOW_NANOS) {
          keep(read.key, result, read.bytes.applyAsLong(result));
        }
      }
      var _ = failure == null ? answer.complete(result) : answer.completeExceptionally(failure);
    }
  }
}
