package feedshift.gateway.throttle;

import feedshift.core.api.Cut;
import feedshift.core.api.FlowApi;
import feedshift.core.api.FlowApi.BulkPace;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.core.flow.Window;
import feedshift.gateway.parse.EventBatch;
import feedshift.gateway.status.StatusBoard;
import feedshift.gateway.throttle.Lane.Caller;
import feedshift.runtime.Host;
import feedshift.runtime.LeaderFinder;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a gateway's writes into the log no faster than the stores of both data centers apply them.
 * Use it on one loop. Times are in milliseconds.
 */
public final class WriteThrottle {

  /** One request's way to the log and back to its caller. */
  public interface Request {
    /** Saves some of its events. A later task reports how many of them were new. */
    void save(List<EventBatch.Part> parts, IntConsumer onSettled);

    boolean hasFailed();

    /** Answers with what has become of its events. */
    void finish();

    /** Answers that the rest must be sent again. */
    void refuse();
  }

  /** Live writes are a steady mix, so they count as one kind of work. */
  private static final int LIVE = 0;

  /** How long control's word on the lag counts. Its absence must not stop writes. */
  private static final long HEEDED = 1000;

  /** An import starts with 250 posts, in case its events cost far more than their weight says. */
  private static final long LEAST_BULK_WEIGHT = 250 * FlowApi.Load.POST.assumedNanos;

  /** Live writes wait behind these in the log. */
  private static final int MOST_BYTES_IN_FLIGHT = 4 << 20;

  /** What one partition's mirror can be relied on to carry in a catch-up: 8 MB a second. */
  private static final long MIRROR_BYTES_PER_MILLI = 8000;

  /** Writes are seldom spread evenly, so a gateway may take so many gateways' part of the peak. */
  private static final double UNEVENNESS = 6;

  /** A request is answered before its client gives up, and the client sends it again. */
  private static final long LONGEST_WAIT = 6000;

  private static final long LONGEST_REQUEST = 8000;

  /** How long the others may have to wait behind a popular author's run of posts. */
  private static final long LONGEST_RUN = 2000;

  private static final long BULK_IDLE = 2000;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(300);

  private final Host host;
  private final Loop loop;
  private final StatusBoard status;
  private final FanOutSampler fanOut;
  private final LiveWeights liveWeights;
  private final LeaderFinder control;
  private final long slack;
  private final long liveLimit;
  private final double peakRate;
  private final long mirrorBytesPerMilli;
  private final Lane live;
  private final Lane bulk;
  private final BackOff backOff;
  private final ArrayDeque<Runnable> awaitingPace = new ArrayDeque<>();

  /** That of the latest bulk write. It turns the mirror's speed into weight. */
  private double weightPerByte;

  /** As it was before a partition. The trickle during one would measure far too little. */
  private double storesSpeed = Double.POSITIVE_INFINITY;

  private long bulkBytesInFlight;
  private long bulkBusyAt;
  private long nextPollAt = Long.MIN_VALUE;

  public WriteThrottle(
      Host host, Loop loop, Layout layout, StatusBoard status, Supplier<Cut> safeCut) {
    this.host = host;
    this.loop = loop;
    this.status = status;
    Dc dc = layout.node(host.node()).dc();
    fanOut = new FanOutSampler(loop, layout, status::routes, safeCut);
    control = new LeaderFinder(layout.nodes(dc, Role.CONTROL));
    slack = layout.slackMillis();
    liveLimit = FlowApi.LIVE_WINDOW_MILLIS + 2 * slack;
    mirrorBytesPerMilli = MIRROR_BYTES_PER_MILLI * layout.partitions();
    double part = Math.min(1, UNEVENNESS / layout.nodes(dc, Role.GATEWAY).length);
    long peak = (long) (part * FlowApi.peakWeight(layout, dc));
    peakRate = peak / 1000.0;
    long transit = FlowApi.transitMillis(layout);
    liveWeights =
        new LiveWeights(loop, new FanOutSampler(loop, layout, status::routes, safeCut), peak);
    // Two seconds of the peak always fit, so the burst after an election waits for no price.
    live = new Lane(new Window(2 * peak, transit, slack), () -> !liveWeights.isOutrun(), now());
    // With rare cuts, a window would take too long to grow from so little.
    long leastBulk = Math.max(LEAST_BULK_WEIGHT, peak * slack / 1000);
    bulk =
        new Lane(
            new Window(leastBulk, transit, slack),
            () -> bulkBytesInFlight < MOST_BYTES_IN_FLIGHT,
            now());
    backOff = new BackOff(peakRate);
    bulkBusyAt = now() - BULK_IDLE;
  }

  /** Saves the batch, now or later, and then finishes or refuses the request. */
  public void admit(EventBatch batch, String address, Request request) {
    Caller caller = Caller.of(address, batch.size());
    long now = now();
    if (batch.isBulk()) {
      bulkBusyAt = now;
      weightPerByte = (double) batch.assumedNanos() / batch.bytes();
      long t0 = System.nanoTime();
      Runnable begin =
          () ->
              fanOut.weigh(
                  batch,
                  weights -> { feedshift.runtime.Trial.since("weigh", t0);
                      new BulkWrite(caller, new Slicer(batch, weights), request, now).next(); });
      if (bulk.window.isEmpty()) {
        awaitingPace.add(begin);
        poll(true);
      } else {
        begin.run();
      }
    } else {
      live.add(
          new Lane.Write(
              caller,
              LIVE,
              now + LONGEST_WAIT,
              _ -> sendLive(caller, batch, request),
              request::refuse));
    }
  }

  /** Call every 50 ms. */
  public void tick() {
    long now = now();
    StatusBoard.Seen word = recentStatus();
    if (word == null) {
      live.window.heard(0, liveLimit, now);
    } else {
      live.window.heard(lagToHeed(word), liveLimit, Math.floorDiv(word.atNanos(), 1_000_000));
    }
    boolean isSideBehind = word != null && word.status().batchCutback() > 0;
    live.tick(now, isSideBehind ? peakRate : live.easedRate());

    bulkBusyAt = bulk.isHeld() || !bulk.window.isEmpty() ? now : bulkBusyAt;
    if (now - bulkBusyAt < BULK_IDLE) {
      poll(true);
    } else {
      bulk.window.forgetSpeed();
      backOff.end();
      storesSpeed = Double.POSITIVE_INFINITY;
    }
  }

  /** An excused lag counts only as far as leaves the live window open. */
  private long lagToHeed(StatusBoard.Seen word) {
    boolean isExcused = word.status().gate().largestLiveNanos() == FlowApi.WriteGate.LAG_IS_EXCUSED;
    return isExcused ? liveLimit : word.status().lagMillis();
  }

  private long sendLive(Caller caller, EventBatch batch, Request request) {
    long weight = liveWeights.weigh(batch, missed -> live.settled(caller, LIVE, 0, missed, now()));
    request.save(
        batch.parts(),
        saved -> {
          live.settled(caller, LIVE, weight, weight * saved / batch.size(), now());
          request.finish();
        });
    return weight;
  }

  /** Bulk writes fill their window, so they need the lag more often than the status brings it. */
  private void poll(boolean mayRedirect) {
    if (now() < nextPollAt) {
      return;
    }
    nextPollAt = Long.MAX_VALUE;
    int leader = control.leader();
    loop.call(
        leader,
        FlowApi.BULK,
        new FlowApi.BulkReport(host.node(), bulk.isHeld()),
        POLL_TIMEOUT.plusMillis(slack),
        pace -> {
          nextPollAt = now() + slack;
          paceBulk(pace);
        },
        refusal -> {
          nextPollAt = now();
          control.refusedBy(leader, refusal);
          if (mayRedirect) {
            poll(false);
          } else {
            paceBulk(cautiousPace());
          }
        });
  }

  /** Without control's word, the other side may be away. */
  private BulkPace cautiousPace() {
    StatusBoard.Seen word = recentStatus();
    return BulkPace.of(word == null ? 0 : lagToHeed(word), liveLimit / 2, FlowApi.PARTED_SHARE);
  }

  private void paceBulk(BulkPace pace) {
    bulk.window.heard(pace.lagMillis(), pace.windowMillis(), now());
    feedshift.runtime.Trial.add("paceLag", pace.lagMillis()); feedshift.runtime.Trial.add("overLimit", pace.lagMillis() > pace.windowMillis() ? 100 : 0); feedshift.runtime.Trial.add("held", bulk.isHeld() ? 100 : 0); feedshift.runtime.Trial.add("bytesFull", bulkBytesInFlight >= MOST_BYTES_IN_FLIGHT ? 100 : 0);
    double rate = Double.POSITIVE_INFINITY;
    if (pace.share() < 1) {
      double stores = Math.min(storesSpeed, FlowApi.PEAKS_IN_A_CATCH_UP * peakRate);
      rate = pace.share() * Math.min(stores, mirrorBytesPerMilli * weightPerByte);
    } else {
      storesSpeed = bulk.window.fullSpeed();
    }
    bulk.tick(now(), Math.min(rate, backOff.rate(pace, bulk.window.fullSpeed(), now())));
    while (!awaitingPace.isEmpty()) {
      awaitingPace.remove().run();
    }
  }

  private StatusBoard.@Nullable Seen recentStatus() {
    StatusBoard.Seen seen = status.latest();
    return seen == null || (host.nanoTime() - seen.atNanos()) / 1_000_000 > HEEDED + slack
        ? null
        : seen;
  }

  private long now() {
    return Math.floorDiv(host.nanoTime(), 1_000_000);
  }

  /** A bulk write takes a turn for each slice, and has one under way, which keeps its order. */
  private final class BulkWrite {
    private final Caller caller;
    private final Slicer slicer;
    private final Request request;
    private final long startedAt;

    /** The weight of the duplicates since its last new event. */
    private long repeated;

    BulkWrite(Caller caller, Slicer slicer, Request request, long startedAt) {
      this.caller = caller;
      this.slicer = slicer;
      this.request = request;
      this.startedAt = startedAt;
    }

    void next() {
      if (slicer.isDone() || request.hasFailed()) {
        request.finish();
      } else if (now() - startedAt > LONGEST_REQUEST) {
        request.refuse();
      } else {
        long deadline = Math.min(now() + LONGEST_WAIT, startedAt + LONGEST_REQUEST);
        bulk.add(new Lane.Write(caller, slicer.kind, deadline, this::send, request::refuse));
      }
    }

    private long send(long most) {
      // Slices of duplicates double, so a request that is sent again soon gets further.
      Slicer.Slice slice = slicer.next(Math.max(most, repeated), bulk.allowedIn(LONGEST_RUN));
      bulkBytesInFlight += slice.bytes();
      long t0 = System.nanoTime();
      feedshift.runtime.Trial.add("sliceEvents", slice.events());
      request.save(
          slice.parts(),
          saved -> {
            feedshift.runtime.Trial.since("slice", t0);
            bulkBytesInFlight -= slice.bytes();
            repeated = saved == 0 ? repeated + slice.weight() : 0;
            bulk.settled(
                caller,
                slicer.kind,
                slice.weight(),
                slice.weight() * saved / slice.events(),
                now());
            next();
          });
      return slice.weight();
    }
  }
}
