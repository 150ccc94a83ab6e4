package feedshift.gateway.read;

import feedshift.core.api.StoreApi;
import feedshift.gateway.http.ByteBudget;
import feedshift.gateway.http.Problem;
import feedshift.gateway.http.Response;
import feedshift.gateway.node.Exchange;
import feedshift.gateway.node.Freshness;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.node.Session;
import feedshift.gateway.query.Included;
import feedshift.gateway.query.Query;
import feedshift.gateway.read.ReadTimes.Stage;
import feedshift.gateway.routing.HedgedCall;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * One read's life: attempts until one gives the right answer, or until the deadline gives 503. It
 * holds an admission slot only while it works, and reserves memory for anything unusually large.
 */
public final class Read {
  static final String SESSIONS_EVENTS = "what this session has written or seen";

  private static final Duration DEADLINE = Duration.ofSeconds(2);

  /** With the deadline, this covers the three seconds that a saved event may take to be visible. */
  private static final Duration EXTRA_FOR_WAITING = Duration.ofMillis(1200);

  /** How long a read waits for the other data center's events while the link is known to be cut. */
  private static final long CUT_OFF_WAIT_NANOS = Duration.ofMillis(250).toNanos();

  private static final int MAX_PAUSE_MILLIS = 100;

  /** Own writes up to this size need no reservation. */
  private static final int FREE_OWN_BYTES = 8 * 1024;

  final ReadContext reads;
  final Query query;
  final Included included;
  final long viewer;
  final Session session;
  final ReadTimes times;
  private final Exchange exchange;
  private final boolean isEager;
  private final ReadAdmission.Ticket ticket;
  private Loop.Timer deadline = () -> {};
  private String obstacle = "control, the log or a store did not answer in time";
  private boolean isSessionsObstacle;
  private Freshness.Start start;
  private boolean waitedForCut;
  private boolean hasPaused;
  private int pauseMillis;
  private long ownBytes;
  private long postBytes;
  private boolean over;

  Read(
      ReadContext reads,
      Exchange exchange,
      Query query,
      Included included,
      long viewer,
      boolean isEager) {
    this.reads = reads;
    this.exchange = exchange;
    this.query = query;
    this.included = included;
    this.viewer = viewer;
    this.isEager = isEager;
    session = exchange.session();
    start = reads.node.freshness().startRead();
    times = new ReadTimes(reads.node.host()::nanoTime, reads.node.host()::collectorPauseMillis);
    ticket =
        reads.admission.ticket(
            query.slots(),
            requestBytes(),
            isEager || query.isHeavy(),
            exchange.request().isAbandoned(),
            () -> refuse("reads", reads.whyFull()));
  }

  void start() {
    whenAdmitted(() -> {
      start = reads.node.freshness().startRead();
      deadline =
          reads.loop.schedule(
              DEADLINE,
              () -> {
                if (waitedForCut) {
                  deadline = reads.loop.schedule(EXTRA_FOR_WAITING, this::timeOut);
                } else {
                  timeOut();
                }
              });
      attempt();
    });
  }

  boolean isOver() {
    return over;
  }

  boolean isAdmitted() {
    return ticket.isAdmitted();
  }

  /** Runs the task once the read holds its slot, unless the read ends first. */
  void whenAdmitted(Runnable task) {
    if (!over) {
      ticket.enter(() -> {
        times.waitedFor(Stage.QUEUE);
        task.run();
      });
    }
  }

  /** Gives up the slot, once reserved memory and another queue bound the rest of its work. */
  void leaveSlot() {
    ticket.leave();
  }

  void gotCut() {
    times.waitedFor(waitedForCut ? Stage.LATER_CUT : Stage.CUT);
  }

  /** Notes that the read needs a later cut. It may end the read. */
  void waitsFor(String what) {
    if (!waitedForCut) {
      detour("wait_for_cut");
    }
    waitedForCut = true;
    obstacle = what + " is not visible in this data center yet";
    isSessionsObstacle = what.equals(SESSIONS_EVENTS);
    GatewayNode node = reads.node;
    if (node.freshness().isCutOff()
        && !node.isAlone()
        && node.host().nanoTime() - start.nanos() > CUT_OFF_WAIT_NANOS
        && session.lacks(node.safeCut(), node.dc().other())) {
      fail(obstacle);
    } else {
      pause();
    }
  }

  void retry(String call, Refused refusal) {
    if (HedgedCall.isTooCostly(refusal)) {
      refuse("long_reads", StoreApi.TOO_MANY_LONG_READS);
      return;
    }
    isSessionsObstacle = false;
    obstacle =
        "no replica could serve "
            + call
            + " ("
            + refusal.reason().name().toLowerCase(Locale.ROOT)
            + ")";
    reads.noteObstacle(obstacle);
    if (HedgedCall.isOutage(refusal)) {
      exchange.noteOutage();
      fail(obstacle);
      return;
    }
    detour("restart");
    pause();
    reads.loop.schedule(
        Duration.ofMillis(pauseMillis),
        () -> {
          times.waitedFor(Stage.RETRY);
          whenAdmitted(this::attempt);
        });
    pauseMillis = Math.min(2 * pauseMillis + 2, MAX_PAUSE_MILLIS);
  }

  void detour(String step) {
    reads.node.metrics().readDetours.labelValues(step).inc();
  }

  /** Reserves memory for the viewer's own writes, or ends the read and returns false. */
  boolean holdOwnWrites(long bytes) {
    if (bytes > Math.max(ownBytes, FREE_OWN_BYTES) && reserve(bytes - ownBytes)) {
      ownBytes = bytes;
    }
    return !over;
  }

  /** Reserves memory for the answer's posts, or ends the read and returns false. */
  boolean holdPosts(long bytes) {
    if (bytes > postBytes && reserve(bytes - postBytes)) {
      postBytes = bytes;
    }
    return !over;
  }

  /** Gives back what was reserved for the posts beyond their real size. */
  void trimPosts(long bytes) {
    if (!over && bytes < postBytes) {
      reads.node.largeAnswers().giveBack(postBytes - bytes);
      postBytes = bytes;
    }
  }

  /** The memory that is reserved for the posts. */
  long postBytes() {
    return postBytes;
  }

  void refuseAsTooLarge() {
    refuse("large_answers", "too many large answers are in flight: ask for a smaller limit");
  }

  /** A streamed response keeps the read's memory reserved until it is closed. */
  void finish(Response response) {
    if (!over) {
      reads.admission.refusals.readServed();
      end(reads.node.freshness().markIfParted(response, start), exchange::send);
    }
  }

  private void end(Response response, Consumer<Response> send) {
    over = true;
    deadline.cancel();
    String timing = times.finish();
    if (timing != null) {
      response.with(ReadTimes.HEADER, timing);
    }
    if (hasPaused) {
      reads.pausedReadEnded(waitingBytes());
    }
    long held = ownBytes + postBytes;
    ByteBudget budget = reads.node.largeAnswers();
    if (response.stream() != null) {
      send.accept(response.onClose(() -> budget.giveBack(held)));
    } else {
      if (held > 0) {
        budget.giveBack(held);
      }
      send.accept(response);
    }
    // Last, because the next read may reuse the buffer that holds this response.
    ticket.leave();
  }

  private boolean reserve(long more) {
    if (!over && !reads.node.largeAnswers().tryTake(more, ownBytes + postBytes + more)) {
      refuseAsTooLarge();
    }
    return !over;
  }

  /** Lets other reads have the slot while this one waits. */
  private void pause() {
    if (over) {
      return;
    }
    if (hasPaused || reads.tryPause(waitingBytes())) {
      hasPaused = true;
      ticket.leave();
    } else {
      refuse("waiting_reads", obstacle);
    }
  }

  private void attempt() {
    new ReadAttempt(this).start();
  }

  private void timeOut() {
    if (isAdmitted()) {
      reads.noteObstacle(obstacle);
    }
    fail(obstacle);
  }

  private void refuse(String limit, String detail) {
    reads.node.metrics().overLimit.labelValues(limit).inc();
    boolean isHeld =
        (isEager || reads.isShortOfCpu()) && !exchange.request().isAbandoned().getAsBoolean();
    if (!isHeld) {
      fail(detail);
    } else if (!over) {
      end(
          unavailable(detail),
          response ->
              reads.admission.refusals.send(
                  requestBytes(), isEager, () -> exchange.send(response)));
    }
  }

  /** It names the session if that is what the read lacks, so a client can try the other side. */
  private Response unavailable(String detail) {
    boolean isSessions = isSessionsObstacle && detail.equals(obstacle);
    Problem problem = new Problem(503, detail, -1, isSessions ? Session.HEADER : null);
    String fault = reads.node.storeFault();
    return exchange.withRemedy(fault == null ? problem : problem.followedBy(fault)).toResponse();
  }

  private int requestBytes() {
    return 768 + 2 * exchange.request().uri().length() + query.bytes();
  }

  private int waitingBytes() {
    return requestBytes() - query.bytes() + query.waitingBytes();
  }

  private void fail(String detail) {
    if (!over) {
      end(unavailable(detail), exchange::send);
    }
  }
}
