package feedshift.log.mirror;

import feedshift.log.partition.MirrorApi;
import feedshift.log.partition.MirrorApi.Pulled;
import feedshift.log.partition.Partition;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The pulls of one stream of events that are on their way across the link, for the mirror or a
 * refill. While the source has a backlog there are two, so that the link does not idle between
 * them. The owner hears of their outcomes in order.
 */
public final class PullWindow {
  private static final int MOST_PULLS = 2;

  /** Is told of outcomes on the loop. */
  public interface Owner {
    /** The events that follow the last ones. There are none if the answer was of no use. */
    void pulled(int node, Pulled answer);

    /** No pull is left under way. */
    void refused(Refused refusal);
  }

  /** Makes a pull's request. */
  @FunctionalInterface
  public interface Request<Q> {
    Q of(int maxBytes, boolean followsLast);
  }

  private final Host host;
  private final Loop loop;
  private final Duration patience;
  private final Owner owner;
  private final WindowSize size;
  private final ArrayDeque<Pull> pulls = new ArrayDeque<>();
  private int source = -1;
  private boolean hasBacklog;
  private long position;
  private long deliveredBytes;
  private long heardAt;

  public PullWindow(Partition partition, Loop loop, Duration patience, Owner owner) {
    host = partition.host();
    this.loop = loop;
    this.patience = patience;
    this.owner = owner;
    size =
        new WindowSize(
            partition.layout().partitions(), (long) MOST_PULLS * MirrorApi.answerBytes(partition));
  }

  /** The node that was last pulled from. */
  public int source() {
    return source;
  }

  public boolean isEmpty() {
    return pulls.isEmpty();
  }

  /** Whether the last answer left events behind. */
  public boolean hasBacklog() {
    return hasBacklog;
  }

  /** What the pulls that are under way may bring. */
  public long askedBytes() {
    return pulls.stream().mapToLong(pull -> pull.maxBytes).sum();
  }

  /** How long the pulls under way have had no byte from their source, or 0 if there are none. */
  public long silentNanos() {
    return pulls.isEmpty() ? 0 : host.nanoTime() - heardAt;
  }

  /** Whether a pull may go to a node now. A new source waits for the last one's answers. */
  public boolean isOpenTo(int node) {
    return pulls.isEmpty() || (node == source && hasBacklog && pulls.size() < MOST_PULLS);
  }

  /** Pulls from a node that it {@link #isOpenTo}. The owner has the events up to {@code held}. */
  public <Q> void pull(int node, long held, Method<Q, Pulled> method, Request<Q> request) {
    hasBacklog &= node == source;
    source = node;
    position = held;
    heardAt = pulls.isEmpty() ? host.nanoTime() : heardAt;
    Pull pull = new Pull(!pulls.isEmpty());
    pulls.add(pull);
    loop.transfer(
        Loop.Lane.BULK, node, method, request.of(pull.maxBytes, pull.followsLast), patience, pull);
  }

  /** The answers to the pulls that are under way must not be used. */
  public void voidAll() {
    hasBacklog = false;
    pulls.forEach(pull -> pull.isVoid = true);
  }

  /** Forgets the pulls that are under way. The owner hears no more of them. */
  public void abandon() {
    pulls.clear();
    hasBacklog = false;
    size.restart();
  }

  private void handOver() {
    while (!pulls.isEmpty() && pulls.getFirst().isDone()) {
      Pull first = pulls.remove();
      if (first.refusal != null) {
        fail(first.refusal);
      } else if (first.answer == null
          || first.isVoid
          || (first.followsLast && first.answer.from() != position)) {
        hasBacklog = false;
        owner.pulled(source, Pulled.NOTHING);
      } else {
        position += first.answer.count();
        hasBacklog = first.answer.end() > position;
        owner.pulled(source, first.answer);
      }
    }
  }

  /** A later pull has nothing to follow, so it fails with this one. */
  private void fail(Refused refusal) {
    pulls.clear();
    hasBacklog = false;
    if (refusal.reason().leavesDoubt()) {
      size.restart();
    }
    owner.refused(refusal);
  }

  private final class Pull implements Loop.Reply<Pulled> {
    final boolean followsLast;
    final int maxBytes = (int) Math.ceilDiv(size.bytes(), MOST_PULLS);
    final long askedAt = host.nanoTime();
    final long deliveredBefore = deliveredBytes;
    boolean isVoid;
    boolean isArriving;
    long firstByteAt;
    @Nullable Pulled answer;
    @Nullable Refused refusal;

    Pull(boolean followsLast) {
      this.followsLast = followsLast;
    }

    boolean isDone() {
      return answer != null || refusal != null;
    }

    private void noteHeard() {
      heardAt = pulls.contains(this) ? host.nanoTime() : heardAt;
    }

    @Override
    public void arriving() {
      noteHeard();
      if (!isArriving) {
        isArriving = true;
        firstByteAt = host.nanoTime();
      }
    }

    @Override
    public void answered(Pulled pulled) {
      noteHeard();
      answer = pulled;
      long bytes = pulled.bytes();
      if (bytes > 0) {
        long now = host.nanoTime();
        deliveredBytes += bytes;
        feedshift.runtime.Trial.add("pullBytes", bytes); feedshift.runtime.Trial.since("pull", askedAt); feedshift.runtime.Trial.add("pullWindow", maxBytes); feedshift.runtime.Trial.add("pullLeft", pulled.end() - pulled.from() - pulled.count());
        size.learn(
            new WindowSize.Sample(
                now - askedAt,
                bytes < maxBytes ? MirrorApi.LONG_POLL.toNanos() : 0,
                deliveredBytes - deliveredBefore,
                bytes,
                isArriving ? now - firstByteAt : 0));
      }
      handOver();
    }

    @Override
    public void refused(Refused why) {
      refusal = why;
      handOver();
    }
  }
}
