package feedshift.gateway.stream;

import feedshift.core.api.Cut;
import feedshift.core.config.ClusterVersion;
import feedshift.core.config.View;
import feedshift.gateway.http.JsonOut;
import feedshift.gateway.http.Problem;
import feedshift.gateway.http.Request;
import feedshift.gateway.http.Response;
import feedshift.gateway.node.Exchange;
import feedshift.gateway.node.Freshness;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.node.Session;
import feedshift.gateway.node.UpgradeGate;
import feedshift.gateway.query.CountsBatch;
import feedshift.gateway.query.Included;
import feedshift.gateway.query.Query;
import feedshift.gateway.read.ReadLoop;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One loop's watchers of counters. It reads the counters of many watchers in one ordinary read, so
 * their answers keep the rules of every other read, and cost the stores few calls.
 */
public final class CounterWatchers {
  public static final String CONTENT_TYPE = "text/event-stream";

  /** This leaves over half of the promised second for the cut and the read. */
  private static final long PERIOD_NANOS = Duration.ofMillis(400).toNanos();

  private static final Duration TICK = Duration.ofMillis(20);

  /** A batch is closed at this size, so that no page waits long behind it. */
  private static final int BATCH_SUBJECTS = 200;

  /** It bounds the stores' work for one loop's watchers to 125,000 counters a second. */
  private static final int MOST_SUBJECTS = 50_000;

  private static final int FEWEST_SUBJECTS = 2000;
  private static final int HEAP_BYTES_PER_SUBJECT = 500;

  /** Watchers that opened together are spread over the period, by reading only so much at once. */
  private static final int SUBJECTS_PER_TICK = MOST_SUBJECTS / 16;

  private static final Request BATCH_REQUEST =
      new Request("GET", "/v1/counters", _ -> null, new byte[0], "watchers");

  private final GatewayNode node;
  private final Host host;
  private final Loop loop;
  private final ReadLoop readLoop;
  private final JsonOut scratch = new JsonOut();
  private final int mostSubjects;

  /** All watchers but those whose read is under way, by the time at which they are due. */
  private final ArrayDeque<Watcher> queue = new ArrayDeque<>();

  private int subjects;
  private boolean isTicking;

  public CounterWatchers(GatewayNode node, Loop loop, ReadLoop readLoop) {
    this.node = node;
    this.loop = loop;
    this.readLoop = readLoop;
    host = node.host();
    mostSubjects =
        Math.clamp(
            host.heapBytes() / host.cores() / HEAP_BYTES_PER_SUBJECT,
            FEWEST_SUBJECTS,
            MOST_SUBJECTS);
  }

  /** A generated client names both types, and expects one answer of JSON. */
  public static boolean areAskedFor(Request request) {
    String accept = request.header("accept");
    String types = accept == null ? "" : accept.toLowerCase(Locale.ROOT);
    return types.contains(CONTENT_TYPE) && !types.contains("application/json");
  }

  /** Keeps the exchange's answer open if its read succeeds. */
  public void watch(
      Exchange exchange,
      Query.Counts counts,
      boolean hasViewer,
      @Nullable View view,
      BooleanSupplier hasToken) {
    UpgradeGate.require(node, ClusterVersion.V0_11_0, "watching counters");
    BooleanSupplier isAbandoned = exchange.request().isAbandoned();
    BooleanSupplier isWanted = () -> hasToken.getAsBoolean() && !isAbandoned.getAsBoolean();
    Watcher watcher = new Watcher(host, counts, hasViewer, view, exchange.session(), isWanted);
    exchange.filterAnswer(first -> first.status() == 200 ? open(watcher, first) : first);
  }

  private Response open(Watcher watcher, Response first) {
    if (subjects + weightOf(watcher) > mostSubjects) {
      node.metrics().overLimit.labelValues("watchers").inc();
      return new Problem(503, "this gateway watches as many counters as it can").toResponse();
    }
    subjects += weightOf(watcher);
    watcher.begin(first.body(), first.headers().get(Freshness.HEADER));
    enqueue(watcher, host.nanoTime());
    Response open = Response.streamed(CONTENT_TYPE, watcher);
    first.headers().forEach(open.headers()::putIfAbsent);
    // Without this header, nginx holds the events back until its buffer is full.
    return open.with("X-Accel-Buffering", "no");
  }

  private void enqueue(Watcher watcher, long readNanos) {
    watcher.dueNanos = readNanos + PERIOD_NANOS;
    queue.add(watcher);
    keepTicking();
  }

  private void keepTicking() {
    if (!isTicking && !queue.isEmpty()) {
      isTicking = true;
      loop.schedule(TICK, this::tick);
    }
  }

  private void tick() {
    isTicking = false;
    List<Watcher> due = takeDue();
    readInBatches(due, null);
    readInBatches(due, View.LIKES);
    keepTicking();
  }

  /** Reads for those of the watchers who include just that view. */
  private void readInBatches(List<Watcher> due, @Nullable View view) {
    Map<Watcher, CountsBatch.Share> members = new LinkedHashMap<>();
    CountsBatch batch = new CountsBatch();
    for (Watcher watcher : due) {
      if (watcher.view == view) {
        members.put(watcher, batch.add(watcher.counts));
      }
      if (Math.max(batch.subjects(), members.size()) >= BATCH_SUBJECTS) {
        read(members, batch, view);
        members = new LinkedHashMap<>();
        batch = new CountsBatch();
      }
    }
    if (!members.isEmpty()) {
      read(members, batch, view);
    }
  }

  /**
   * A shared read has no viewer. So a watcher is passed over until the cut holds the own writes
   * that its first answer showed, and those that its viewer may have made before its last event.
   */
  private boolean holdsOwnWrites(Cut cut, Watcher watcher) {
    return watcher.session.isMetBy(cut, node.dc(), Session.NOBODY)
        && (!watcher.hasViewer
            || node.freshness().holdsHomeWritesBefore(watcher.listeningSinceNanos, cut));
  }

  private List<Watcher> takeDue() {
    long now = host.nanoTime();
    Cut cut = node.safeCut();
    List<Watcher> due = new ArrayList<>();
    List<Watcher> ahead = new ArrayList<>();
    int taken = 0;
    while (taken < SUBJECTS_PER_TICK && !queue.isEmpty() && queue.element().dueNanos - now <= 0) {
      Watcher watcher = queue.remove();
      if (!watcher.isWanted()) {
        end(watcher);
      } else if (!watcher.isListening()) {
        enqueue(watcher, now);
      } else if (holdsOwnWrites(cut, watcher)) {
        due.add(watcher);
        taken += weightOf(watcher);
      } else if (now - watcher.dueNanos < StreamRead.CUT_DEADLINE.toNanos()) {
        ahead.add(watcher);
      } else {
        end(watcher);
      }
    }
    ahead.reversed().forEach(queue::addFirst);
    return due;
  }

  private void read(
      Map<Watcher, CountsBatch.Share> members, CountsBatch batch, @Nullable View view) {
    String history = node.history();
    long startNanos = host.nanoTime();
    Exchange exchange =
        new Exchange(
            BATCH_REQUEST,
            node,
            loop,
            scratch,
            response -> deliver(members, response, startNanos, history));
    try {
      node.requireServing();
      readLoop.run(
          exchange,
          reads ->
              reads.start(
                  exchange,
                  new Query.Watched(batch),
                  view,
                  new Included(view != null, false),
                  Session.NOBODY,
                  true));
    } catch (Problem problem) {
      exchange.fail(problem);
    }
  }

  private void deliver(
      Map<Watcher, CountsBatch.Share> members, Response response, long startNanos, String history) {
    String behind = response.headers().get(Freshness.HEADER);
    Cut cut = node.safeCut();
    // The read's cut may be of a later history than the one that each session was checked against.
    boolean isRight = response.status() == 200 && node.history().equals(history);
    for (var member : members.entrySet()) {
      Watcher watcher = member.getKey();
      if (isRight && !watcher.session.hasLostAnything()) {
        watcher.session.saw(cut);
        watcher.update(member.getValue(), behind, scratch);
        enqueue(watcher, startNanos);
      } else {
        end(watcher);
      }
    }
  }

  private void end(Watcher watcher) {
    subjects -= weightOf(watcher);
    watcher.end();
  }

  private static int weightOf(Watcher watcher) {
    return Math.max(1, watcher.counts.subjects());
  }
}
