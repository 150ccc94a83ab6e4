package feedshift.harness;

import feedshift.client.balance.Balancer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Sends the live part of the side streams to both data centers. The cluster may slow these senders,
 * so each waits for its answers, and their figures are kept apart from everyone else's.
 */
final class HeavySenders implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL = Duration.ofMillis(10);

  /** The state file allows for this many requests beyond those begun when it was written. */
  private static final int REQUESTS_AHEAD = 64;

  private final Rig rig;
  private final Workload workload;
  private final long origin;
  private final List<Sender> senders = new ArrayList<>();
  private volatile boolean demanded;
  private volatile boolean stopped;

  /**
   * Sends nothing before {@link #start}.
   *
   * @param before the workload without this round
   * @param origin the {@link System#nanoTime} at which the round begins
   */
  HeavySenders(Rig rig, Workload before, Workload workload, long origin) {
    this.rig = rig;
    this.workload = workload;
    this.origin = origin;
    for (int side = 0; side < workload.sideStreams().size(); side++) {
      senders.add(new Sender(side, before.sideLength(side)));
    }
  }

  void start() {
    for (Sender sender : senders) {
      for (int i = 0; i < 2 * sender.pace.connections(); i++) {
        int dc = i % 2;
        Thread.ofPlatform().daemon().name(sender.stream.name()).start(() -> sender.run(dc));
      }
    }
  }

  /** Starts or pauses the streams that are sent on demand. */
  void demand(boolean more) {
    demanded = more;
  }

  /** How many events of each stream this round may send in the next moments. */
  List<Long> wanted() {
    return senders.stream().map(Sender::wanted).toList();
  }

  /** Lets each stream go as far as the state file now says. */
  void allow(List<Long> events) {
    IntStream.range(0, events.size()).forEach(side -> senders.get(side).allow(events.get(side)));
  }

  /** Whether every request that was begun has been saved. */
  boolean isIdle() {
    return senders.stream().allMatch(Sender::isIdle);
  }

  long savedEvents() {
    return senders.stream().mapToLong(Sender::savedEvents).sum();
  }

  /** Begins no more requests, and tells which positions of each stream may still be unsaved. */
  List<Traffic.Reach> stop() {
    close();
    return senders.stream().map(Sender::reach).toList();
  }

  @Override
  public void close() {
    stopped = true;
  }

  ObjectNode figures() {
    ObjectNode all = Json.MAPPER.createObjectNode();
    senders.stream().filter(sender -> sender.pace.connections() > 0).forEach(s -> s.describe(all));
    return all;
  }

  private long nowMs() {
    return Math.floorDiv(System.nanoTime() - origin, 1_000_000);
  }

  /** One stream's connections. It counts live events, which follow the stream's history. */
  private final class Sender {
    private record Batch(int dc, long from, long to) {}

    final SideStream stream;
    final Pace pace;
    private final int side;
    private final long first;
    private final long[] next;
    private final List<TreeSet<Long>> unsaved = List.of(new TreeSet<>(), new TreeSet<>());
    private final Histogram ackMicros = new Histogram(2);
    private long allowed;
    private long saved;
    private long refused;
    private long unanswered;
    private long mostBehindMs;

    Sender(int side, long firstPosition) {
      this.side = side;
      stream = workload.sideStreams().get(side);
      pace = stream.pace();
      first = firstPosition - stream.historyEvents();
      next = new long[] {first, first};
    }

    void run(int dc) {
      Client client =
          new Client(
              rig.nextLoop(),
              rig.cluster(),
              dc,
              new LiveChoice(rig, dc, Balancer.Traffic.WRITES, true));
      EventWriter writer = new EventWriter(workload);
      while (!stopped) {
        Batch batch = claim(dc);
        if (batch == null) {
          Threads.sleep(POLL);
        } else {
          for (long event = batch.from(); event < batch.to(); event++) {
            writer.writeSide(side, dc, stream.historyEvents() + event);
          }
          send(client, batch, Request.events(writer.take(), rig.cluster().appToken(), TIMEOUT));
        }
      }
    }

    private synchronized @Nullable Batch claim(int dc) {
      long from = next[dc];
      long to = pace.endOfRequest(from);
      boolean due = pace.isOnDemand() ? demanded : pace.dueMs(first, from) <= nowMs();
      if (stopped || !due || to - first > allowed) {
        return null;
      }
      next[dc] = to;
      unsaved.get(dc).add(from);
      return new Batch(dc, from, to);
    }

    private void send(Client client, Batch batch, Request request) {
      long began = System.nanoTime();
      for (int attempt = 0; !stopped; attempt++) {
        Answer answer = client.call(request);
        if (!answer.isUnknown()) {
          int events = (int) (batch.to() - batch.from());
          if (rig.findings().check(batch.dc(), request, () -> answer.checkSaved(events))) {
            onSaved(batch, System.nanoTime() - began);
          }
          return;
        }
        onFailed(batch, answer);
        Threads.sleep(Duration.ofMillis(Client.retryWaitMs(attempt)));
      }
    }

    private synchronized void onSaved(Batch batch, long nanos) {
      unsaved.get(batch.dc()).remove(batch.from());
      saved += batch.to() - batch.from();
      ackMicros.recordValue(nanos / 1000);
      noteDelay(batch);
    }

    private synchronized void onFailed(Batch batch, Answer answer) {
      if (answer.isRefusal()) {
        refused++;
      } else {
        unanswered++;
      }
      noteDelay(batch);
    }

    private void noteDelay(Batch batch) {
      mostBehindMs = Math.max(mostBehindMs, nowMs() - pace.dueMs(first, batch.from()));
    }

    synchronized long wanted() {
      long ahead = pace.connections() == 0 ? 0 : (long) REQUESTS_AHEAD * pace.batch();
      return Math.max(next[0], next[1]) - first + ahead;
    }

    synchronized void allow(long events) {
      allowed = events;
    }

    synchronized boolean isIdle() {
      return unsaved.stream().allMatch(TreeSet::isEmpty);
    }

    synchronized long savedEvents() {
      return saved;
    }

    synchronized Traffic.Reach reach() {
      long low =
          unsaved.stream().flatMap(TreeSet::stream).reduce(Math.min(next[0], next[1]), Math::min);
      return new Traffic.Reach(
          stream.historyEvents() + low, stream.historyEvents() + Math.max(next[0], next[1]));
    }

    synchronized void describe(ObjectNode all) {
      ObjectNode figures =
          all.putObject(stream.name())
              .put("saved_events", saved)
              .put("refused_writes", refused)
              .put("unanswered_writes", unanswered)
              .put("ack_p50_ms", ackMicros.getValueAtPercentile(50) / 1000.0)
              .put("ack_p99_ms", ackMicros.getValueAtPercentile(99) / 1000.0);
      if (!pace.isOnDemand()) {
        figures.put("most_behind_s", mostBehindMs / 1000.0);
      }
    }
  }
}
