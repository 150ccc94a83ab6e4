package feedshift.harness;

import feedshift.client.balance.Balancer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * A lane's app servers. A data center's senders take turns, so batch b belongs to sender b % 64,
 * and holds the events that came up since batch b - 1. In the app shape the turns are more
 * frequent, and a repeat is a request of its own.
 */
final class LiveWrites {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final long RESEND_AWAY_NANOS = 50_000_000;
  private static final int MAX_UNANSWERED = 500_000;

  /** Without a bound, the retries of a long outage would swamp the generator and the cluster. */
  private static final int MAX_RETRYING = 128;

  private record Write(Client client, Request request, int events, Consumer<Answer> onSaved) {}

  private final Lane lane;
  private final ObjLongConsumer<Kind> onSaved;
  private final boolean isApp;
  private final int batchesPerSecond;
  private final Client home;
  private final Client away;
  private final ArrayDeque<Write> awaitingRetry = new ArrayDeque<>();
  private final EventWriter batch;
  private final EventWriter resentAway;
  private final SplittableRandom random;
  private final AtomicInteger unanswered = new AtomicInteger();
  private int retrying;
  private long endOfSent;
  private long resentAwayAt;

  /**
   * Tells {@code onSaved} of one permanent post, if any, in each acknowledged batch. In the app
   * shape it also tells of each follow, unfollow, edit and delete.
   */
  LiveWrites(Lane lane, SplittableRandom random, ObjLongConsumer<Kind> onSaved) {
    this.lane = lane;
    this.random = random;
    this.onSaved = onSaved;
    isApp = lane.plan().shape() == Shape.APP;
    batchesPerSecond = lane.rates().batchesPerSecond(lane.plan().shape());
    home = lane.newWarmClient(Balancer.Traffic.WRITES);
    away = lane.newClient(1 - lane.dc(), Balancer.Traffic.WRITES);
    batch = new EventWriter(lane.workload());
    resentAway = new EventWriter(lane.workload());
  }

  /** The batches of one stint. */
  final class Batches implements Stint.Sends {
    private final Stint stint;
    private long next;

    private Batches(Stint stint) {
      this.stint = stint;
      long first = Math.max(0, Math.ceilDiv(stint.start() * batchesPerSecond, 1_000_000_000) - 1);
      next = first + Math.floorMod(stint.share().rank() - first, stint.share().count());
      skipEmpty();
    }

    @Override
    public long nextDue() {
      return (next + 1) * 1_000_000_000L / batchesPerSecond;
    }

    @Override
    public void sendNext() {
      sendBatch(nextDue(), startOf(next), startOf(next + 1));
      next += stint.share().count();
      skipEmpty();
    }

    /** The stint's events before this position have been sent. */
    long position() {
      return startOf(next);
    }

    private void skipEmpty() {
      while (nextDue() < stint.end() && startOf(next) == startOf(next + 1)) {
        next += stint.share().count();
      }
    }
  }

  Batches batchesOf(Stint stint) {
    return new Batches(stint);
  }

  /** This lane has sent no event from this position on. */
  long endOfSent() {
    return endOfSent;
  }

  boolean isSettled() {
    return unanswered.get() == 0;
  }

  private void sendBatch(long due, long from, long to) {
    if (unanswered.get() > MAX_UNANSWERED) {
      throw new RunFailed("the cluster has stopped acknowledging writes");
    }
    endOfSent = Math.max(endOfSent, to);
    LongArrayList again = new LongArrayList();
    for (long position = from; position < to; position++) {
      batch.write(lane.dc(), position);
      int draw = random.nextInt(400);
      if (draw == 0) {
        resentAway.write(lane.dc(), position);
      } else if (draw < 4) {
        again.add(position);
      }
    }

    long sent = lane.now();
    lane.record(Measurements.Metric.SCHEDULE_LAG, due, sent - due);
    send(
        home,
        batch,
        answer -> {
          lane.rig().reasons().recordWrite(lane.dc(), due, sent, lane.now(), answer);
          acknowledged(due, from, to);
        });
    // Unless they are sent now, the repeats ride in this lane's next batch.
    again.forEach((long position) -> batch.write(lane.dc(), position));
    if (isApp && batch.events() > 0) {
      send(home, batch, _ -> {});
    }
    if (resentAway.events() > 0 && (isApp || due - resentAwayAt > RESEND_AWAY_NANOS)) {
      resentAwayAt = due;
      send(away, resentAway, _ -> {});
    }
  }

  private void acknowledged(long due, long from, long to) {
    long now = lane.now();
    lane.record(Measurements.Metric.ACK, due, now - due);
    lane.rig()
        .measurements()
        .record(
            Measurements.Metric.EVENT, lane.dc(), Measurements.second(now), 0, (int) (to - from));
    boolean toldOfPost = false;
    for (long position = to - 1; position >= from; position--) {
      Kind kind = lane.workload().kindAt(position);
      long number = lane.workload().numberAt(lane.dc(), position);
      boolean tells =
          switch (kind) {
            case POST -> !toldOfPost && Workload.isPermanent(number);
            case LIKE, UNLIKE -> false;
            case EDIT, DELETE, FOLLOW, UNFOLLOW -> isApp;
          };
      if (tells) {
        toldOfPost |= kind == Kind.POST;
        onSaved.accept(kind, number);
      }
    }
  }

  private void send(Client client, EventWriter writer, Consumer<Answer> whenSaved) {
    int events = writer.events();
    String token = lane.rig().cluster().appToken();
    Request request =
        isApp && events == 1
            ? Request.event(writer.take(), token, TIMEOUT)
            : Request.events(writer.take(), token, TIMEOUT);
    unanswered.incrementAndGet();
    attempt(new Write(client, request, events, whenSaved), 0);
  }

  private void attempt(Write write, int attempt) {
    long sent = lane.now();
    write.client().send(write.request(), answer -> onAnswer(write, attempt, sent, answer));
  }

  private void onAnswer(Write write, int attempt, long sent, Answer answer) {
    Findings findings = lane.rig().findings();
    // The link to the other data center may be cut, and these events are sent at home until saved.
    boolean isLostResend = write.client() == away && answer.isUnknown() && !answer.isRefusal();
    if (answer.isUnknown() && !isLostResend) {
      findings.mishap(
          answer.isRefusal() ? Findings.Count.REFUSED_WRITES : Findings.Count.UNANSWERED_WRITES,
          lane.dc(),
          write.request(),
          answer);
      int asked = write.client() == away ? 1 - lane.dc() : lane.dc();
      Measurements measured = lane.rig().measurements();
      measured.record(Measurements.Metric.FAILED_WRITE, asked, Measurements.second(lane.now()), 0);
      measured.record(
          Measurements.Metric.FAILED_WRITE_SENT,
          asked,
          Measurements.second(sent),
          sent % 1_000_000_000);
      if (attempt == 0 && retrying == MAX_RETRYING) {
        awaitingRetry.add(write);
        return;
      }
      retrying += attempt == 0 ? 1 : 0;
      lane.after(Client.retryWaitMs(attempt), () -> retryInTurn(write, attempt + 1));
      return;
    }
    if (isLostResend) {
      findings.add(Findings.Count.UNANSWERED_RESENDS, 1);
    } else if (findings.check(
        lane.dc(), write.request(), () -> answer.checkSaved(write.events()))) {
      write.onSaved().accept(answer);
    }
    unanswered.decrementAndGet();
    if (attempt > 0) {
      Write waiting = awaitingRetry.poll();
      if (waiting == null) {
        retrying--;
      } else {
        attempt(waiting, 1);
      }
    }
  }

  /** A write that keeps failing gives its turn away, so that it cannot hold up the others. */
  private void retryInTurn(Write write, int attempt) {
    awaitingRetry.add(write);
    attempt(awaitingRetry.remove(), attempt);
  }

  private long startOf(long batchNumber) {
    double ahead = lane.swell().aheadAt((double) batchNumber / batchesPerSecond);
    double rate = lane.rates().eventsPerSecond();
    return lane.first() + (long) (batchNumber * rate / batchesPerSecond + ahead * rate);
  }
}
