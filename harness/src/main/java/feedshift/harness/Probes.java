package feedshift.harness;

import feedshift.client.balance.Balancer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks both data centers, as a stranger, for some newly saved posts until they show them. */
final class Probes {
  static final long PROMISE_NANOS = 3_000_000_000L;

  private static final long GIVE_UP_NANOS = 30_000_000_000L;
  private static final long LONGEST_PARTITION_NANOS = Duration.ofMinutes(10).toNanos();
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int LEAST_WAIT_MS = 20;
  private static final int LONGEST_WAIT_MS = 320;

  /** Without a bound, the probes that pile up in a partition would outweigh the readers. */
  private static final int MOST_OPEN = 16;

  /**
   * How a probe ended. Times are nanoseconds since the round began.
   *
   * @param home the data center that saved the post
   * @param missedAt when the last question that got 404 was asked
   * @param unmarkedAt the same, of those whose answer had no {@code Feedshift-Behind}
   */
  record Outcome(
      String path,
      int home,
      int asked,
      long savedAt,
      long missedAt,
      long unmarkedAt,
      long endedAt,
      boolean found) {
    boolean isStaleAt(long deadline) {
      return missedAt > deadline;
    }

    void measure(Rig rig) {
      rig.measurements()
          .record(
              asked == home
                  ? Measurements.Metric.VISIBLE_AT_HOME
                  : Measurements.Metric.VISIBLE_AWAY,
              home,
              Measurements.second(savedAt),
              found ? endedAt - savedAt : Measurements.FAILED_NANOS);
    }

    /** A partition may move the deadline, but it never excuses an answer that hides its age. */
    void judge(Rig rig, long deadline) {
      rig.findings()
          .check(
              asked,
              path,
              () -> {
                if (unmarkedAt > savedAt + PROMISE_NANOS) {
                  throw late("stale", unmarkedAt, "without");
                }
                if (isStaleAt(deadline)) {
                  throw late("behind", missedAt, "with");
                }
              });
    }

    private WrongAnswer late(String rule, long askedAt, String with) {
      return new WrongAnswer(
          rule,
          "still unknown %d ms after it was saved, %s Feedshift-Behind"
              .formatted((askedAt - savedAt) / 1_000_000, with));
    }
  }

  private final Lane lane;
  private final Consumer<Outcome> judgeLater;
  private final long gapNanos;
  private final Client[] clients;
  private final AtomicInteger[] open = {new AtomicInteger(), new AtomicInteger()};
  private long nextAt;

  /** {@code judgeLater} takes the other data center's outcomes, since the two may be apart. */
  Probes(Lane lane, Consumer<Outcome> judgeLater) {
    this.lane = lane;
    this.judgeLater = judgeLater;
    clients =
        new Client[] {
          lane.newClient(0, Balancer.Traffic.READS), lane.newClient(1, Balancer.Traffic.READS)
        };
    double perSecond = Math.clamp(lane.rates().pagesPerSecond() / 100, 2, 50);
    gapNanos = (long) (1e9 * lane.share().count() / perSecond);
  }

  boolean isSettled() {
    return open[0].get() + open[1].get() == 0;
  }

  void onPostSaved(int post) {
    long now = lane.now();
    if (now >= nextAt) {
      nextAt = now + gapNanos;
      String path = new Subject(Subject.Of.POSTS, post).path(lane.workload());
      Request request = Request.get(path, lane.rig().cluster().appToken(), TIMEOUT);
      for (int dc = 0; dc < 2; dc++) {
        if (open[dc].get() < MOST_OPEN) {
          new Probe(request, now, dc).askSoon();
        }
      }
    }
  }

  private final class Probe {
    private final Request request;
    private final long savedAt;
    private final int dc;
    private final @Nullable Consumer<Outcome> later;
    private long missedAt;
    private long unmarkedAt;

    Probe(Request request, long savedAt, int dc) {
      this.request = request;
      this.savedAt = savedAt;
      this.dc = dc;
      later = dc == lane.dc() ? null : judgeLater;
      open[dc].incrementAndGet();
    }

    void askSoon() {
      lane.after(Math.min(LONGEST_WAIT_MS, LEAST_WAIT_MS + age() / 10_000_000), this::ask);
    }

    private void ask() {
      long askedAt = lane.now();
      clients[dc].send(
          request,
          answer -> {
            boolean missed = answer.status() == 404;
            missedAt = missed ? askedAt : missedAt;
            unmarkedAt = missed && !answer.isBehind() ? askedAt : unmarkedAt;
            boolean unseen = missed || answer.isUnknown();
            if (unseen && unmarkedAt - savedAt < GIVE_UP_NANOS && age() < LONGEST_PARTITION_NANOS) {
              askSoon();
              return;
            }
            if (!unseen && !answer.isOk()) {
              lane.rig().findings().check(dc, request, answer::ok);
            }
            end(answer.isOk());
          });
    }

    private void end(boolean found) {
      Outcome outcome =
          new Outcome(
              request.path(), lane.dc(), dc, savedAt, missedAt, unmarkedAt, lane.now(), found);
      if (later == null) {
        outcome.measure(lane.rig());
        outcome.judge(lane.rig(), savedAt + PROMISE_NANOS);
      } else {
        later.accept(outcome);
      }
      open[dc].decrementAndGet();
    }

    private long age() {
      return lane.now() - savedAt;
    }
  }
}
