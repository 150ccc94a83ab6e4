package feedshift.gateway;

import feedshift.core.Cut;
import feedshift.core.FeedKind;
import feedshift.runtime.Bytes;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the posts that did not fit in a read's first gather. A read reserves memory for them
 * first, and then asks for one slice at a time. Only a few reads of a loop do so at once, so small
 * answers never wait behind much on a store's connection.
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

  /** How large a feed's posts were a moment ago. */
  private record Hint(FeedKind kind, long subject, long bytesPerPost, long atNanos) {}

  private static final int HINTS = 4096;
  private static final long HINT_NANOS = Duration.ofSeconds(1).toNanos();

  private final @Nullable Hint[] hints = new Hint[HINTS];
  private final ReadContext reads;
  private final ArrayDeque<Job> queue = new ArrayDeque<>();
  private long queuedBytes;
  private int running;

  LargeGathers(ReadContext reads) {
    this.reads = reads;
  }

  /**
   * The size of a page if its feed was just found to be large, so it can be refused unread. Or 0.
   */
  long expectedBytes(Query query) {
    if (!(query instanceof Query.Page page)) {
      return 0;
    }
    Hint hint = hints[placeOf(page)];
    return hint != null
            && hint.subject == page.subject()
            && hint.kind == page.kind()
            && reads.node.host().nanoTime() - hint.atNanos < HINT_NANOS
        ? hint.bytesPerPost * page.limit()
        : 0;
  }

  private static int placeOf(Query.Page page) {
    return Math.floorMod(Bytes.mix(page.subject(), page.kind().ordinal()), HINTS);
  }

  /** Completes the values. If there is no room for them, it ends the read and calls nothing. */
  void fetch(Read read, Values values, Cut cut, Runnable onDone, Consumer<Refused> onFailure) {
    long bytes = values.expectedStateBytes();
    if (bytes > Read.MEDIUM_BYTES / 4 && read.query instanceof Query.Page page) {
      long perPost = bytes / Math.max(values.postIds.size(), page.limit());
      hints[placeOf(page)] =
          new Hint(page.kind(), page.subject(), perPost, reads.node.host().nanoTime());
    }
    if (bytes > Read.MEDIUM_BYTES && queuedBytes + bytes > MOST_QUEUED_BYTES) {
      read.refuseAsTooLarge();
    } else if (read.holdPosts(bytes)) {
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
      if (!job.read.isOver()) {
        running++;
        fetchSlice(job);
      }
    }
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
          if (job.read.isOver() || !job.read.holdPosts(job.values.expectedStateBytes())) {
            ended();
          } else if (job.values.lacksStates()) {
            fetchSlice(job);
          } else {
            ended();
            job.onDone.run();
          }
        });
  }

  private void ended() {
    running--;
    startNext();
  }
}
