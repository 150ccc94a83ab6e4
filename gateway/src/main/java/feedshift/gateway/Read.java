package feedshift.gateway;

import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.Locale;

/** One read's life: attempts until one gives the right answer, or until the deadline gives 503. */
final class Read {
  private static final Duration DEADLINE = Duration.ofSeconds(2);

  /** With the deadline, this covers the three seconds that a saved event may take to be visible. */
  private static final Duration EXTRA_FOR_WAITING = Duration.ofMillis(1200);

  private static final int MAX_PAUSE_MILLIS = 100;

  final ReadContext reads;
  final Query query;
  final long viewer;
  final Session session;

  private final Exchange exchange;
  private Loop.Timer deadline = () -> {};
  private String obstacle = "control, the log or a store did not answer in time";
  private boolean waitedForCut;
  private int pauseMillis;
  private boolean over;

  Read(ReadContext reads, Exchange exchange, Query query, long viewer) {
    this.reads = reads;
    this.exchange = exchange;
    this.query = query;
    this.viewer = viewer;
    session = exchange.session();
  }

  void start() {
    deadline =
        reads.loop.schedule(
            DEADLINE,
            () -> {
              if (waitedForCut) {
                deadline = reads.loop.schedule(EXTRA_FOR_WAITING, this::giveUp);
              } else {
                giveUp();
              }
            });
    attempt();
  }

  boolean isOver() {
    return over;
  }

  void waitsFor(String what) {
    if (!waitedForCut) {
      detour("wait_for_cut");
    }
    waitedForCut = true;
    obstacle = what + " is not visible in this data center yet";
  }

  void retry(String call, Refused refusal) {
    detour("restart");
    obstacle =
        "no replica could serve "
            + call
            + " ("
            + refusal.reason().name().toLowerCase(Locale.ROOT)
            + ")";
    reads.loop.schedule(Duration.ofMillis(pauseMillis), this::attempt);
    pauseMillis = Math.min(2 * pauseMillis + 2, MAX_PAUSE_MILLIS);
  }

  void detour(String step) {
    reads.node.metrics().readDetours.labelValues(step).inc();
  }

  void finish(Response response) {
    over = true;
    deadline.cancel();
    reads.closed();
    exchange.send(response);
  }

  private void attempt() {
    if (!over) {
      new ReadAttempt(this).start();
    }
  }

  private void giveUp() {
    finish(new Problem(503, obstacle).toResponse());
  }
}
