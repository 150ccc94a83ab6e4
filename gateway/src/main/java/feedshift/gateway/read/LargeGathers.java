package feedshift.gateway.read;

import feedshift.core.api.Cut;
import feedshift.core.api.StoreApi.GatherQuery;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.query.PostSizes;
import feedshift.gateway.query.Values;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the posts that did not fit in a read's first gather. A read asks for one slice at a time,
 * and reserves memory for just that slice, since the posts at hand say nothing of the rest. Only a
 * few reads of a loop do so at once, so small answers never wait behind much on a store's
 * connection.
 */
final class LargeGathers {
  private static final int MOST_RUNNING = 4;

  /**
   * What the queue's reads may expect to fetch together, so that it drains well within a second.
   */
  private static final long MOST_QUEUED_BYTES = 32 << 20;

  private record Job(
      Read read,
      Values values,
      Cut cut,
      long bytes,
      Runnable onDone,
      Consumer<Refused> onFailure) {}

  /** So long after the last slice, reads no longer look their posts' sizes up. */
  private static final long RECENT_NANOS = Duration.ofSeconds(1).toNanos();

  private final PostSizes sizes = new PostSizes();
  private final ReadContext reads;
  private final ArrayDeque<Job> queue = new ArrayDeque<>();
  private long queuedBytes;
  private int running;
  private @Nullable Long lastSliceNanos;

  LargeGathers(ReadContext reads) {
    this.reads = reads;
  }

  /**
   * Reserves memory for a read's posts before its first gather, if they were lately found to be
   * long. If there is no room, it ends the read and returns false, so the stores are spared a flood
   * of large reads of any kind.
   */
  boolean admits(Read read, Values values) {
    if (lastSliceNanos == null
        || reads.node.host().nanoTime() - lastSliceNanos > RECENT_NANOS
        || !values.withStates) {
      return true;
    }
    long bytes = sizes.ofAll(values);
    return bytes <= GatewayNode.MEDIUM_ANSWER_BYTES / 4 || reserve(read, bytes);
  }

  private boolean reserve(Read read, long bytes) {
    if (bytes > GatewayNode.MEDIUM_ANSWER_BYTES && queuedBytes + bytes > MOST_QUEUED_BYTES) {
      read.refuseAsTooLarge();
      return false;
    }
    return read.holdPosts(bytes);
  }

  private long expectedBytes(Values values) {
    return values.stateBytes() + sizes.ofLacking(values);
  }

  private void noteSizes(Values values) {
    lastSliceNanos = reads.node.host().nanoTime();
    if (sizes.note(values) && values.stateBytes() > GatewayNode.MEDIUM_ANSWER_BYTES / 4) {
      // Those that wait for the same posts need as much, and are better refused now than in their
      // turn.
      List.copyOf(queue).forEach(other -> other.read.holdPosts(expectedBytes(other.values)));
    }
  }

  /** Completes the values. If there is no room for them, it ends the read and calls nothing. */
  void fetch(Read read, Values values, Cut cut, Runnable onDone, Consumer<Refused> onFailure) {
    long bytes = Math.max(expectedBytes(values), read.postBytes());
    if (reserve(read, bytes)) {
      queue.add(new Job(read, values, cut, bytes, onDone, onFailure));
      queuedBytes += bytes;
      startNext();
      read.leaveSlot();
    }
  }

  private void startNext() {
    while (running < MOST_RUNNING && !queue.isEmpty()) {
      Job job = queue.remove();
      queuedBytes -= job.bytes;
      if (!job.read.isOver() && holdsNextSlice(job)) {
        running++;
        fetchSlice(job);
      }
    }
  }

  private static boolean holdsNextSlice(Job job) {
    return job.read.holdPosts(job.values.stateBytes() + GatherQuery.MAX_BODY_BYTES);
  }

  private void fetchSlice(Job job) {
    new Gather(
            reads,
            job.values,
            job.cut,
            reads.turn(),
            refusal -> {
              ended();
              job.onFailure.accept(refusal);
            })
        .nextSlice(() -> {
          noteSizes(job.values);
          if (!job.values.lacksStates()) {
            job.read.trimPosts(job.values.stateBytes());
            ended();
            job.onDone.run();
          } else if (!job.read.isOver() && holdsNextSlice(job)) {
            fetchSlice(job);
          } else {
            ended();
          }
        });
  }

  private void ended() {
    running--;
    startNext();
  }
}
