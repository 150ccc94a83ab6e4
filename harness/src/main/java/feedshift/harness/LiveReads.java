package feedshift.harness;

import feedshift.client.balance.Balancer;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;

/** A lane's readers: pages and counters, sent at random moments, each answer checked. */
final class LiveReads {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int FULL_CHECK_ONE_IN = 16;
  private static final int MAX_BOOKMARKS = 64;
  private static final int MAX_WAITING_WRITERS = 16;

  /** In the app shape, two or three pages in a hundred follow a write of each of these kinds. */
  private static final List<Kind> ALSO_REFRESHED =
      List.of(Kind.FOLLOW, Kind.UNFOLLOW, Kind.EDIT, Kind.DELETE);

  /** Where a reader stopped. */
  private record Bookmark(int user, String cursor, Page.Place place) {}

  /** A write that its actor has just had acknowledged. */
  private record OwnWrite(Kind kind, long number) {}

  private final Lane lane;
  private final Client client;
  private final OwnWrites ownWrites;
  private final boolean isApp;
  private final boolean isSocial;
  private final Workload workload;
  private final SplittableRandom random;
  private final EpochWatch epochs;
  private final boolean unbatched;

  /** Reads rise to their full rate during the warm-up, as a day's do. */
  private final double rampNanos;

  private final Floors floors = new Floors();
  private final Page page = new Page();
  private final ArrayDeque<Bookmark> bookmarks = new ArrayDeque<>();
  private final AtomicInteger unanswered = new AtomicInteger();
  private final int[] waitingWriters = new int[Kind.values().length];
  private final int refreshPercent;

  LiveReads(Lane lane, SplittableRandom random, EpochWatch epochs, OwnWrites ownWrites) {
    Plan plan = lane.plan();
    this.ownWrites = ownWrites;
    client = lane.newWarmClient(Balancer.Traffic.READS);
    isApp = plan.shape() == Shape.APP;
    isSocial = plan.shape() == Shape.SOCIAL;
    refreshPercent = isApp ? (int) new Dice(plan.seed()).between(0, 8, 12) : 0;
    this.lane = lane;
    this.workload = lane.workload();
    this.random = random;
    this.epochs = epochs;
    unbatched = plan.unbatched();
    rampNanos = plan.warmUpS() * 1e9 * 2 / 3;
  }

  /** The reads of one stint. They come at the same moments, whichever lane sends them. */
  Stint.Sends arrivalsOf(Stint stint) {
    Share share = stint.share();
    Dice dice = new Dice(lane.plan().seed()).fork(lane.first()).fork(stint.number());
    SplittableRandom moments = new SplittableRandom(dice.roll(2L * share.rank() + share.dc()));
    double meanGap = 1e9 * share.count() / (readsPerSecond() * lane.swell().peak());
    return new Stint.Sends() {
      private long nextDue = stint.start() + gap();

      @Override
      public long nextDue() {
        return nextDue;
      }

      @Override
      public void sendNext() {
        send(nextDue);
        nextDue += gap();
      }

      private long gap() {
        return (long) Math.min(moments.nextExponential() * meanGap, Stint.NANOS);
      }
    };
  }

  boolean isSettled() {
    return unanswered.get() == 0;
  }

  private void send(long due) {
    if (random.nextDouble() * rampNanos > due) {
      return;
    }
    if (isApp && random.nextDouble(lane.swell().peak()) > lane.swell().at(due / 1e9)) {
      return;
    }
    lane.record(Measurements.Metric.SCHEDULE_LAG, due, lane.now() - due);
    if (isSocial && random.nextInt(10) == 0) {
      readView(due);
    }
    if (isSocial && random.nextDouble(readsPerSecond()) < commentWritesPerSecond()) {
      commentAndRead(LiveComments.draw(lane, this::anyReader, random));
    }
    int percent = random.nextInt(100);
    if (random.nextDouble(readsPerSecond()) >= lane.rates().pagesPerSecond()) {
      readCounters(due);
      return;
    }
    Kind awaited = awaitedWrite(percent);
    if (awaited != null && waitingWriters[awaited.ordinal()] < MAX_WAITING_WRITERS) {
      waitingWriters[awaited.ordinal()]++;
    } else if (percent >= 90 && !bookmarks.isEmpty()) {
      readPage(due, bookmarks.removeFirst(), null);
    } else {
      readPage(due, top(anyReader()), null);
    }
  }

  /** A read that is meant to follow its reader's own write goes out when one is acknowledged. */
  void onSaved(Kind kind, long number) {
    if (waitingWriters[kind.ordinal()] > 0) {
      waitingWriters[kind.ordinal()]--;
      readPage(lane.now(), top(workload.actor(kind, number)), new OwnWrite(kind, number));
    }
  }

  private @Nullable Kind awaitedWrite(int percent) {
    if (percent < 5) {
      return Kind.POST;
    }
    return percent < 5 + refreshPercent
        ? ALSO_REFRESHED.get(random.nextInt(ALSO_REFRESHED.size()))
        : null;
  }

  private void readPage(long due, Bookmark from, @Nullable OwnWrite own) {
    List<String> query = new ArrayList<>();
    List<Measurements.Metric> metrics = new ArrayList<>(List.of(Measurements.Metric.PAGE));
    int limit = isApp && random.nextInt(10) == 0 ? Page.MAX_LIMIT : Page.DEFAULT_LIMIT;
    if (limit == Page.MAX_LIMIT) {
      query.add("limit=" + limit);
      metrics.add(Measurements.Metric.LONG_PAGE);
    }
    if (own != null) {
      metrics.add(Measurements.Metric.REFRESH);
    }
    if (!from.cursor().isEmpty()) {
      query.add("cursor=" + URLEncoder.encode(from.cursor(), StandardCharsets.UTF_8));
    }
    if (isSocial) {
      query.add("include=likes");
    }
    if (unbatched) {
      query.add("gather=unbatched");
    }
    String path =
        new Feed(Feed.Of.HOME, from.user()).path(workload)
            + (query.isEmpty() ? "" : "?" + String.join("&", query));
    ClusterFile cluster = lane.rig().cluster();
    Request request =
        Request.get(path, unbatched ? cluster.adminToken() : cluster.appToken(), TIMEOUT);
    read(
        metrics,
        request,
        due,
        (answer, began, finished) -> {
          Answer.Source source = answer.source();
          lane.rig()
              .measurements()
              .record(Measurements.Metric.SHARD_PAGE, lane.dc(), source.shard(), finished - due);
          if (!"hot-set".equals(answer.headers().get("Feedshift-Content"))) {
            lane.record(Measurements.Metric.GATHERED_PAGE, due, finished - due);
          }
          if (answer.headers().contains(Answer.STAND_IN)) {
            lane.rig().findings().add(Findings.Count.STAND_IN_PAGES, 1);
          }
          long aroundCutover = epochs.observe(source, due, finished);
          if (aroundCutover > 0) {
            lane.record(Measurements.Metric.AROUND_CUTOVER, finished, aroundCutover);
          }
          checkPage(answer, from, limit, own);
          floors.checkHomePage(page, workload.userId(from.user()), began, finished);
        });
  }

  private void checkPage(Answer answer, Bookmark from, int limit, @Nullable OwnWrite own) {
    boolean inFull =
        random.nextInt(FULL_CHECK_ONE_IN) == 0 || (own != null && own.kind() == Kind.EDIT);
    page.read(answer, inFull);
    PageRules.checkShape(page, limit, from.place());
    if (isSocial) {
      page.entries().forEach(ViewCheck::checkLikers);
    }
    if (own != null) {
      ownWrites.check(
          page, own.kind(), own.number(), lane.position() + (long) lane.rates().eventsPerSecond());
    }
    if (inFull) {
      page.entries().forEach(entry -> PageRules.checkAsPosted(entry, workload));
    }
    String next = page.next();
    if (next != null) {
      bookmarks.addLast(new Bookmark(from.user(), next, page.entries().getLast().place()));
      if (bookmarks.size() > MAX_BOOKMARKS) {
        bookmarks.removeFirst();
      }
    }
  }

  private Subject anySubject() {
    return switch (random.nextInt(4)) {
      case 0 -> new Subject(Subject.Of.USERS, anyReader());
      case 1 -> new Subject(Subject.Of.RESTAURANTS, workload.popularRestaurant(random.nextLong()));
      default ->
          new Subject(Subject.Of.POSTS, workload.popularPost(random.nextLong(), lane.position()));
    };
  }

  private void readView(long due) {
    Subject subject = anySubject();
    List<String> lists = ViewCheck.listsOf(subject);
    int choice = random.nextInt(subject.of() == Subject.Of.POSTS ? 1 : lists.size() + 1);
    boolean isList = choice < lists.size();
    String path =
        isList
            ? subject.path(workload) + "/" + lists.get(choice)
            : ViewCheck.totalsPath(subject, workload);
    read(
        List.of(Measurements.Metric.COUNTER_READ),
        Request.get(path, lane.rig().cluster().appToken(), TIMEOUT),
        due,
        (answer, _, _) -> {
          if (isList) {
            ViewCheck.checkOrder(answer.json());
          }
        });
  }

  private double commentWritesPerSecond() {
    return lane.rates().eventsPerSecond() * LiveComments.SHARE_OF_ALL_EVENTS / LiveComments.EVENTS;
  }

  private void commentAndRead(LiveComments comments) {
    String token = lane.rig().cluster().appToken();
    Request write = Request.events(comments.lines(), token, TIMEOUT);
    Findings findings = lane.rig().findings();
    unanswered.incrementAndGet();
    client.send(
        write,
        saved -> {
          if (saved.isUnknown()) {
            findings.mishap(
                saved.isRefusal()
                    ? Findings.Count.REFUSED_WRITES
                    : Findings.Count.UNANSWERED_WRITES,
                lane.dc(),
                write,
                saved);
          } else if (findings.check(
              lane.dc(), write, () -> saved.checkSaved(LiveComments.EVENTS))) {
            read(
                List.of(Measurements.Metric.COUNTER_READ),
                Request.get(comments.listPath(), token, TIMEOUT),
                lane.now(),
                (list, _, _) -> comments.checkList(list.json()));
          }
          unanswered.decrementAndGet();
        });
  }

  private void readCounters(long due) {
    Subject subject = anySubject();
    read(
        List.of(Measurements.Metric.COUNTER_READ),
        Request.get(subject.path(workload) + "/counters", lane.rig().cluster().appToken(), TIMEOUT),
        due,
        (answer, began, finished) -> {
          long[] values = new long[Counter.COUNT];
          Arrays.fill(values, Page.ABSENT);
          try (JsonParser json = answer.parser()) {
            json.nextToken();
            Page.readCounters(json, values);
          }
          if (subject.of().counters().stream().anyMatch(counter -> values[counter.ordinal()] < 0)) {
            throw new WrongAnswer("form", "a counter is missing from " + answer);
          }
          floors.check(subject.id(workload), values, true, began, finished);
        });
  }

  private interface Checks {
    void run(Answer answer, long began, long finished);
  }

  /** A broken connection gets one more try, on the same clock. Any other failure is final. */
  private void read(List<Measurements.Metric> metrics, Request request, long due, Checks checks) {
    Findings findings = lane.rig().findings();
    long began = lane.now();
    unanswered.incrementAndGet();
    Consumer<Answer> finish =
        answer -> {
          long finished = lane.now();
          long took = answer.isOk() ? finished - due : Measurements.FAILED_NANOS;
          metrics.forEach(metric -> lane.record(metric, due, took));
          if (metrics.contains(Measurements.Metric.PAGE)) {
            lane.rig().reasons().record(lane.dc(), due, began, finished, answer);
          }
          if (answer.isBehind()) {
            lane.record(Measurements.Metric.BEHIND, finished, finished % 1_000_000_000);
          }
          if (!answer.isOk()) {
            lane.record(Measurements.Metric.FAILED_READ_DUE, due, due % 1_000_000_000);
            findings.mishap(Findings.Count.FAILED_READS, lane.dc(), request, answer);
          }
          if (!answer.isUnknown()) {
            findings.check(lane.dc(), request, () -> checks.run(answer.ok(), began, finished));
          }
          unanswered.decrementAndGet();
        };
    client.send(
        request,
        answer -> {
          if (answer.status() == Answer.BROKEN) {
            findings.mishap(Findings.Count.RETRIED_READS, lane.dc(), request, answer);
            client.send(request, finish);
          } else {
            finish.accept(answer);
          }
        });
  }

  private static Bookmark top(int user) {
    return new Bookmark(user, "", Page.Place.TOP);
  }

  private int anyReader() {
    return 2 * random.nextInt(workload.scale().actives() / 2) + lane.dc();
  }

  private double readsPerSecond() {
    return lane.rates().pagesPerSecond() + lane.rates().counterReadsPerSecond();
  }
}
