package feedshift.gateway.stream;

import feedshift.core.api.Cut;
import feedshift.core.config.ClusterVersion;
import feedshift.core.config.Sharding;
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
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One loop's watchers of counters. It reads the counters of many watchers in one ordinary read, so
 * their answers keep the rules of every other read, and cost the stores few calls. Only the
 * watchers of a viewer whose own writes the cut may lack get a read with that viewer.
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

  /** A watcher's reads may also fail for another reason while some shard is down. */
  private static final int MOST_FAILURES = 3;

  private static final int FEWEST_SUBJECTS = 2000;
  private static final int HEAP_BYTES_PER_SUBJECT = 500;

  /** Watchers that opened together are spread over the period, by reading only so much at once. */
  private static final int SUBJECTS_PER_TICK = MOST_SUBJECTS / 16;

  private static final Request BATCH_REQUEST =
      new Request("GET", "/v1/counters", _ -> null, new byte[0], "watchers");

  /** What the watchers of one read have in common. */
  private record Kind(@Nullable View view, long viewer) {}

  private final GatewayNode node;
  private final Host host;
  private final Loop loop;
  private final ReadLoop readLoop;
  private final RecentWriters writers;
  private final JsonOut scratch = new JsonOut();
  private final int mostSubjects;

  /** The watchers that wait for their turn, by the time at which they are due. */
  private final ArrayDeque<Watcher> queue = new ArrayDeque<>();

  /** Those whose read is about to begin. */
  private Map<Kind, List<Watcher>> sorted = new LinkedHashMap<>();

  private int openQuestions;
  private int subjects;
  private boolean isTicking;

  public CounterWatchers(GatewayNode node, Loop loop, ReadLoop readLoop) {
    this.node = node;
    this.loop = loop;
    this.readLoop = readLoop;
    host = node.host();
    writers = new RecentWriters(node, loop);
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
      long viewer,
      @Nullable View view,
      BooleanSupplier hasToken) {
    UpgradeGate.require(node, ClusterVersion.V0_11_0, "watching counters");
    String lastId = exchange.request().header("last-event-id");
    if (lastId != null && !lastId.isEmpty()) {
      // A standard client sends this by itself when it opens the answer again.
      Session seen = Session.decode(node.layout(), lastId);
      seen.follow(node);
      exchange.session().join(seen);
    }
    BooleanSupplier isAbandoned = exchange.request().isAbandoned();
    BooleanSupplier isWanted = () -> hasToken.getAsBoolean() && !isAbandoned.getAsBoolean();
    Watcher watcher = new Watcher(host, counts, viewer, view, exchange.session(), isWanted);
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
    if (!isTicking && !(queue.isEmpty() && sorted.isEmpty())) {
      isTicking = true;
      loop.schedule(TICK, this::tick);
    }
  }

  private void tick() {
    isTicking = false;
    // These have waited long enough for the other partitions' answers.
    readSorted();
    Cut cut = node.safeCut();
    Map<Integer, List<Watcher>> inDoubt = new TreeMap<>();
    for (Watcher watcher : takeDue(cut)) {
      if (watcher.viewer == Session.NOBODY) {
        sort(watcher, false);
      } else if (!watcher.session.isMetBy(cut, node.dc(), Session.NOBODY)) {
        sort(watcher, true);
      } else {
        int partition = node.layout().partitionOf(watcher.viewer);
        inDoubt.computeIfAbsent(partition, _ -> new ArrayList<>()).add(watcher);
      }
    }
    openQuestions += inDoubt.size();
    inDoubt.forEach((partition, watchers) -> sortByOwnWrites(partition, watchers, cut));
    if (inDoubt.isEmpty()) {
      readSorted();
    }
    keepTicking();
  }

  private List<Watcher> takeDue(Cut cut) {
    long now = host.nanoTime();
    String history = node.history();
    List<Watcher> due = new ArrayList<>();
    List<Watcher> ahead = new ArrayList<>();
    int taken = 0;
    while (taken < SUBJECTS_PER_TICK && !queue.isEmpty() && queue.element().dueNanos - now <= 0) {
      Watcher watcher = queue.remove();
      if (!watcher.isWanted()) {
        end(watcher);
      } else if (!watcher.isListening()) {
        enqueue(watcher, now);
      } else if (watcher.session.isMetBy(cut, node.dc(), watcher.viewer)) {
        watcher.history = history;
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

  private void sortByOwnWrites(int partition, List<Watcher> watchers, Cut cut) {
    writers.ask(
        partition,
        watchers.stream().mapToLong(watcher -> watcher.viewer).toArray(),
        cut,
        hasWritten -> {
          watchers.forEach(watcher -> sort(watcher, hasWritten.test(watcher.viewer)));
          if (--openQuestions == 0) {
            readSorted();
          }
          keepTicking();
        });
  }

  private void sort(Watcher watcher, boolean needsViewer) {
    Kind kind = new Kind(watcher.view, needsViewer ? watcher.viewer : Session.NOBODY);
    sorted.computeIfAbsent(kind, _ -> new ArrayList<>()).add(watcher);
  }

  private void readSorted() {
    Map<Kind, List<Watcher>> all = sorted;
    sorted = new LinkedHashMap<>();
    all.forEach(this::readInBatches);
  }

  private void readInBatches(Kind kind, List<Watcher> watchers) {
    Map<Watcher, CountsBatch.Share> members = new LinkedHashMap<>();
    CountsBatch batch = new CountsBatch();
    for (Watcher watcher : watchers) {
      members.put(watcher, batch.add(watcher.counts));
      if (Math.max(batch.subjects(), members.size()) >= BATCH_SUBJECTS) {
        read(kind, members, batch);
        members = new LinkedHashMap<>();
        batch = new CountsBatch();
      }
    }
    if (!members.isEmpty()) {
      read(kind, members, batch);
    }
  }

  private void read(Kind kind, Map<Watcher, CountsBatch.Share> members, CountsBatch batch) {
    long startNanos = host.nanoTime();
    Exchange exchange =
        new Exchange(
            BATCH_REQUEST,
            node,
            loop,
            scratch,
            response -> {
              if (response.status() == 200) {
                deliver(kind, members, batch, response, startNanos);
              } else {
                members.keySet().forEach(this::afterFailure);
              }
            });
    try {
      node.requireServing();
      readLoop.run(
          exchange,
          reads ->
              reads.start(
                  exchange,
                  new Query.Watched(batch),
                  kind.view,
                  new Included(kind.view != null, false),
                  kind.viewer,
                  true));
    } catch (Problem problem) {
      exchange.fail(problem);
    }
  }

  /**
   * A shard that is down fails the whole of a shared read, but ends only its own watchers. The
   * others wait for their next turn, since reads of their own would crowd out the pages.
   */
  private void afterFailure(Watcher watcher) {
    Sharding sharding = node.safeCut().sharding(node.layout());
    boolean mayBeBystander =
        node.lacksAShard()
            && watcher.keys().mapToInt(sharding::contentOf).noneMatch(node.status()::isUnserved);
    if (mayBeBystander && ++watcher.failures < MOST_FAILURES) {
      enqueue(watcher, host.nanoTime());
    } else {
      end(watcher);
    }
  }

  private void deliver(
      Kind kind,
      Map<Watcher, CountsBatch.Share> members,
      CountsBatch batch,
      Response response,
      long startNanos) {
    String behind = response.headers().get(Freshness.HEADER);
    Cut cut = node.safeCut();
    String history = node.history();
    for (var member : members.entrySet()) {
      Watcher watcher = member.getKey();
      // The read's cut may be of a later history than the one that the session was checked against.
      if (watcher.history.equals(history) && !watcher.session.hasLostAnything()) {
        watcher.failures = 0;
        watcher.session.saw(cut);
        if (batch.ownWritesEnd() > 0) {
          watcher.session.wrote(kind.viewer, node.dc(), batch.ownWritesEnd());
        }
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
