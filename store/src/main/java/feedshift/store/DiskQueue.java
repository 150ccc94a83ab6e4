package feedshift.store;

import feedshift.engine.ColdRead;
import feedshift.runtime.Host;
import feedshift.runtime.Refused;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Keeps the reads that need the disk off the network threads, and refuses what cannot keep up. */
final class DiskQueue {
  private static final int MOST_QUEUED = 1024;

  /** By then the caller has asked another copy, and the disk is better spent on newer reads. */
  private static final long LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Host host;
  private final AtomicInteger queued = new AtomicInteger();

  DiskQueue(Host host) {
    this.host = host;
  }

  /**
   * Completes the answer at once from memory, or throws what the read throws. If the read turns out
   * to need the disk, a disk reader starts it again and completes the answer either way.
   */
  <R> void answer(Supplier<R> read, CompletableFuture<R> answer) {
    try {
      answer.complete(ColdRead.fromMemory(read));
    } catch (ColdRead _) {
      if (queued.incrementAndGet() > MOST_QUEUED) {
        queued.decrementAndGet();
        throw overloaded();
      }
      long since = host.nanoTime();
      host.diskReaders().execute(() -> readFromDisk(read, answer, since));
    }
  }

  private <R> void readFromDisk(Supplier<R> read, CompletableFuture<R> answer, long since) {
    queued.decrementAndGet();
    try {
      if (host.nanoTime() - since > LONGEST_WAIT_NANOS) {
        throw overloaded();
      }
      answer.complete(read.get());
    } catch (RuntimeException e) {
      answer.completeExceptionally(e);
    }
  }

  private static Refused overloaded() {
    return new Refused(Refused.Reason.OVERLOADED, "too many reads wait for the disk");
  }
}
