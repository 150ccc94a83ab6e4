package feedshift.consensus.raft;

import feedshift.consensus.segment.Entry;
import feedshift.consensus.wire.RaftApi;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The entries that a leader has sent one follower, and that the follower has not yet accepted.
 *
 * <p>While the leader probes for the place where their logs agree, one batch is under way at a
 * time. From the first acceptance on it streams: each batch follows the last one that was sent,
 * without waiting for its answer. A rejection shows that one was lost, and starts a new probe.
 */
final class Window {
  static final int MOST_BATCHES = 16;

  private record Batch(long lastIndex, long bytes) {}

  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private long bytes;
  private boolean isStreaming;

  boolean isStreaming() {
    return isStreaming;
  }

  boolean hasRoom() {
    return batches.size() < (isStreaming ? MOST_BATCHES : 1) && bytes < RaftApi.BATCH_BYTES;
  }

  /** Returns the first of the entries, as many as there is room for, and counts them as sent. */
  List<Entry> admit(List<Entry> entries) {
    if (entries.isEmpty() || !hasRoom()) {
      return List.of();
    }
    long before = bytes;
    int count = 0;
    while (count < entries.size() && bytes < RaftApi.BATCH_BYTES) {
      bytes += entries.get(count++).size();
    }
    batches.add(new Batch(entries.get(count - 1).index(), bytes - before));
    return entries.subList(0, count);
  }

  void accepted(long lastIndex) {
    // The answer to a probe may be for a repeat without entries, and then its batch was lost.
    while (!batches.isEmpty() && (!isStreaming || batches.element().lastIndex() <= lastIndex)) {
      bytes -= batches.remove().bytes();
    }
    isStreaming = true;
  }

  void startProbing() {
    batches.clear();
    bytes = 0;
    isStreaming = false;
  }
}
