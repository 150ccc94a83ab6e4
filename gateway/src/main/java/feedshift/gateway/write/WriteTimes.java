package feedshift.gateway.write;

import feedshift.core.api.LogApi;
import feedshift.gateway.http.ServerTiming;
import feedshift.runtime.Host;
import org.jspecify.annotations.Nullable;

/**
 * Where one write's time went. A write waits for all of its partitions, so the stages are those of
 * the append that was answered last, and they add up to the whole.
 */
final class WriteTimes {
  private static final Stage[] STAGES = Stage.values();

  /** What a write waits for. */
  private enum Stage {
    /** Inflating and parsing its body. */
    PARSE,
    /** The gateway's next round, flow control, and a bulk write's earlier slices. */
    TURN,
    /** Room among the appends in flight, and attempts that failed. */
    QUEUE,
    /** The way to the partition's leader and back. */
    NETWORK,
    /** The leader's next entry. */
    LOG_QUEUE,
    /** The syncs of a majority, and the way to a follower and back. */
    COMMIT,
    /** Writing the answer. In a write that failed, the wait for what never came. */
    ANSWER,
    /** The gateway's own pauses for garbage collection. */
    COLLECTION
  }

  private final Host host;
  private final long[] nanos = new long[STAGES.length];
  private final long pausedAtStart;
  private long parsedAt;
  private long last;

  /** Starts the write's clock. */
  WriteTimes(Host host) {
    this.host = host;
    pausedAtStart = host.collectorPauseMillis();
    last = host.nanoTime();
    parsedAt = last;
  }

  void parsed() {
    parsedAt = host.nanoTime();
    set(Stage.PARSE, parsedAt - last);
    last = parsedAt;
  }

  /** Notes an answer to events that were queued and then sent at the given times. */
  void answered(long queuedAt, long sentAt, LogApi.Appended answer) {
    last = host.nanoTime();
    long inQueue = 1000 * answer.queueMicros();
    long inCommit = 1000 * answer.commitMicros();
    set(Stage.TURN, queuedAt - parsedAt);
    set(Stage.QUEUE, sentAt - queuedAt);
    set(Stage.NETWORK, last - sentAt - inQueue - inCommit);
    set(Stage.LOG_QUEUE, inQueue);
    set(Stage.COMMIT, inCommit);
  }

  /** Ends the write, and gives its {@link ServerTiming}. */
  @Nullable String finish() {
    set(Stage.ANSWER, host.nanoTime() - last);
    long all = 0;
    for (long n : nanos) all += n;
    feedshift.runtime.Trial.add("ack", all / 1000);
    for (Stage st : STAGES) if (st.ordinal() <= 6) feedshift.runtime.Trial.add("w" + st.name(), nanos[st.ordinal()] / 1000);
    return ServerTiming.of(STAGES, nanos, host.collectorPauseMillis() - pausedAtStart);
  }

  private void set(Stage stage, long time) {
    nanos[stage.ordinal()] = time;
  }
}
