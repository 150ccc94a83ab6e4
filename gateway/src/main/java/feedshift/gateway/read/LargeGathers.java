package feedshift.gateway.read;

import feedshift.core.api.Cut;
import feedshift.core.api.StoreApi.GatherQuery;
import feedshift.core.feed.FeedKey;
import feedshift.core.feed.FeedKind;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.query.PostSizes;
import feedshift.gateway.query.Query;
import feedshift.gateway.query.Values;
import feedshift.runtime.Bytes;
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

  /** Pages that begin with the same posts. */
  private record Start(FeedKind kind, long subject, @Nullable FeedKey after) {}

  /** A page of this limit had at least so many bytes of posts a moment ago. */
  private record Hint(Start start, int limit, long bytes, long atNanos) {}

  private static final int HINTS = 4096;
  private static final long HINT_NANOS = Duration.ofSeconds(1).toNanos();

  private final @Nullable Hint[] hints = new Hint[HINTS];
  private final PostSizes sizes = new PostSizes();
  private final ReadContext reads;
  private final ArrayDeque<Job> queue = new ArrayDeque<>();
  private long queuedBytes;
  private int running;

  LargeGathers(ReadContext reads) {
    this.reads = reads;
  }

  /**
   * The least size of a page that was just found to be large, so it can be refused unread. Or 0.
   */
  long expectedBytes(Query query) {
    if (!(query instanceof Query.Page page) || page.paging().isRefresh()) {
      return 0;
    }
    Hint hint = hints[placeOf(page)];
    return hint != null
            && hint.start.equals(startOf(page))
            && hint.limit <= page.limit()
            && reads.node.host().nanoTime() - hint.atNanos < HINT_NANOS
        ? hint.bytes
        : 0;
  }

  private void noteSize(Job job) {
    sizes.note(job.values);
    long bytes = job.values.stateBytes();
    if (bytes > GatewayNode.MEDIUM_ANSWER_BYTES / 4
        && job.read.query instanceof Query.Page page
        && !page.paging().isRefresh()
        && (bytes > expectedBytes(page) || !job.values.lacksStates())) {
      hints[placeOf(page)] =
          new Hint(startOf(page), page.limit(), bytes, reads.node.host().nanoTime());
      // Those that wait for the same page need as much, and are better refused now than in their
      // turn.
      List.copyOf(queue).forEach(other -> other.read.holdPosts(expectedBytes(other.read.query)));
    }
  }

  private static Start startOf(Query.Page page) {
    return new Start(page.kind(), page.subject(), page.paging().after());
  }

  private static int placeOf(Query.Page page) {
    return Math.floorMod(Bytes.mix(page.subject(), page.kind().ordinal()), HINTS);
  }

  /** Completes the values. If there is no room for them, it ends the read and calls nothing. */
  void fetch(Read read, Values values, Cut cut, Runnable onDone, Consumer<Refused> onFailure) {
    long bytes = Math.max(values.stateBytes() + sizes.ofLacking(values), read.postBytes());
    if (bytes > GatewayNode.MEDIUM_ANSWER_BYTES && queuedBytes + bytes > MOST_QUEUED_BYTES) {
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
          noteSize(job);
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
