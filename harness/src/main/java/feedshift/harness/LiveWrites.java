package feedshift.harness;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/**
 * A lane's app servers. A data center's senders take turns, so batch b belongs to sender b % 64,
 * and holds the events that came up since batch b - 1.
 */
final class LiveWrites {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final long BATCH_NANOS = 1_000_000_000L / Rates.BATCHES_PER_SECOND;
  private static final long RESEND_AWAY_NANOS = 50_000_000;
  private static final int MAX_UNANSWERED = 50_000;
  private static final int NO_POST = -1;

  private final Lane lane;
  private final IntConsumer onPostSaved;
  private final EventWriter batch;
  private final EventWriter resentAway;
  private final SplittableRandom random;
  private final AtomicInteger unanswered = new AtomicInteger();
  private long next;
  private long resentAwayAt;

  /** Tells {@code onPostSaved} of one permanent post, if any, in each acknowledged batch. */
  LiveWrites(Lane lane, SplittableRandom random, IntConsumer onPostSaved) {
    this.lane = lane;
    this.random = random;
    this.onPostSaved = onPostSaved;
    batch = new EventWriter(lane.workload());
    resentAway = new EventWriter(lane.workload());
    next = lane.share().rank();
    skipEmptyBatches();
  }

  long nextDue() {
    return (next + 1) * BATCH_NANOS;
  }

  /** Each of this lane's events before this position has been sent, and none after it. */
  long reached() {
    return startOf(next);
  }

  boolean isSettled() {
    return unanswered.get() == 0;
  }

  void sendNext() {
    if (unanswered.get() > MAX_UNANSWERED) {
      throw new RunFailed("the cluster has stopped acknowledging writes");
    }
    Workload workload = lane.workload();
    long due = nextDue();
    long from = startOf(next);
    long to = startOf(next + 1);
    next += lane.share().count();
    skipEmptyBatches();
    if (from == to) {
      return;
    }
    int post = NO_POST;
    LongArrayList again = new LongArrayList();
    for (long position = from; position < to; position++) {
      batch.write(lane.dc(), position);
      long number = workload.numberAt(lane.dc(), position);
      if (workload.kindAt(position) == Kind.POST && Workload.isPermanent(number)) {
        post = (int) number;
      }
      int draw = random.nextInt(400);
      if (draw == 0) {
        resentAway.write(lane.dc(), position);
      } else if (draw < 4) {
        again.add(position);
      }
    }
    int savedPost = post;
    lane.record(Measurements.Metric.SCHEDULE_LAG, due, lane.now() - due);
    send(lane.home(), batch, () -> acknowledged(due, (int) (to - from), savedPost));
    // The repeats ride in this lane's next batch.
    again.forEach((long position) -> batch.write(lane.dc(), position));
    if (resentAway.events() > 0 && due - resentAwayAt > RESEND_AWAY_NANOS) {
      resentAwayAt = due;
      send(lane.away(), resentAway, () -> {});
    }
  }

  private void acknowledged(long due, int events, int post) {
    long now = lane.now();
    lane.record(Measurements.Metric.ACK, due, now - due);
    lane.rig()
        .measurements()
        .record(Measurements.Metric.EVENT, lane.dc(), Measurements.second(now), 0, events);
    if (post != NO_POST) {
      onPostSaved.accept(post);
    }
  }

  private void send(Client client, EventWriter writer, Runnable onSaved) {
    int events = writer.events();
    unanswered.incrementAndGet();
    attempt(
        client,
        Request.events(writer.take(), lane.rig().cluster().appToken(), TIMEOUT),
        events,
        0,
        onSaved);
  }

  private void attempt(Client client, Request request, int events, int attempt, Runnable onSaved) {
    Findings findings = lane.rig().findings();
    client.send(
        request,
        answer -> {
          if (answer.isUnknown()) {
            findings.mishap(
                answer.isRefusal()
                    ? Findings.Count.REFUSED_WRITES
                    : Findings.Count.UNANSWERED_WRITES,
                lane.dc(),
                request,
                answer);
            lane.after(
                Client.retryWaitMs(attempt),
                () -> attempt(client, request, events, attempt + 1, onSaved));
            return;
          }
          if (findings.check(lane.dc(), request, () -> answer.checkSaved(events))) {
            onSaved.run();
          }
          unanswered.decrementAndGet();
        });
  }

  private long startOf(long batchNumber) {
    return lane.first()
        + (long) (batchNumber * lane.rates().eventsPerSecond() / Rates.BATCHES_PER_SECOND);
  }

  /** Looks at most a second ahead, since at some rates a lane never has an event. */
  private void skipEmptyBatches() {
    long horizon = next + Rates.BATCHES_PER_SECOND;
    while (startOf(next) == startOf(next + 1) && next < horizon) {
      next += lane.share().count();
    }
  }
}
