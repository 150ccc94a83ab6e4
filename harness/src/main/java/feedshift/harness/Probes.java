package feedshift.harness;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/** Asks both data centers, as a stranger, for some newly saved posts until they show them. */
final class Probes {
  private static final long PROMISE_NANOS = 3_000_000_000L;
  private static final long GIVE_UP_NANOS = 30_000_000_000L;
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final int LEAST_WAIT_MS = 20;

  private final Lane lane;
  private final long gapNanos;
  private final AtomicInteger open = new AtomicInteger();
  private long nextAt;

  Probes(Lane lane) {
    this.lane = lane;
    double perSecond = Math.clamp(lane.rates().pagesPerSecond() / 100, 2, 50);
    gapNanos = (long) (1e9 * lane.share().count() / perSecond);
  }

  boolean isSettled() {
    return open.get() == 0;
  }

  void onPostSaved(int post) {
    long now = lane.now();
    if (now >= nextAt) {
      nextAt = now + gapNanos;
      String path = new Subject(Subject.Of.POSTS, post).path(lane.workload());
      Request request = Request.get(path, lane.rig().cluster().appToken(), TIMEOUT);
      new Probe(request, now, lane.dc()).askSoon();
      new Probe(request, now, 1 - lane.dc()).askSoon();
    }
  }

  private final class Probe {
    private final Request request;
    private final long savedAt;
    private final int dc;
    private long missedAtAge;

    Probe(Request request, long savedAt, int dc) {
      this.request = request;
      this.savedAt = savedAt;
      this.dc = dc;
      open.incrementAndGet();
    }

    void askSoon() {
      lane.after(LEAST_WAIT_MS + age() / 10_000_000, this::ask);
    }

    private void ask() {
      long askedAtAge = age();
      (dc == lane.dc() ? lane.home() : lane.away())
          .send(
              request,
              answer -> {
                boolean missed = answer.status() == 404;
                missedAtAge = missed ? askedAtAge : missedAtAge;
                if ((missed || answer.isUnknown()) && age() < GIVE_UP_NANOS) {
                  askSoon();
                } else {
                  end(answer);
                }
              });
    }

    private void end(Answer answer) {
      lane.record(
          dc == lane.dc() ? Measurements.Metric.VISIBLE_AT_HOME : Measurements.Metric.VISIBLE_AWAY,
          savedAt,
          answer.isOk() ? age() : Measurements.FAILED_NANOS);
      lane.rig().findings().check(dc, request, () -> judge(answer));
      open.decrementAndGet();
    }

    private void judge(Answer last) {
      if (missedAtAge > PROMISE_NANOS) {
        throw new WrongAnswer(
            "stale", "still unknown " + missedAtAge / 1_000_000 + " ms after it was saved");
      }
      if (!last.isUnknown()) {
        last.ok();
      }
    }

    private long age() {
      return lane.now() - savedAt;
    }
  }
}
