package feedshift.harness;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;

/** Compares a quiet cluster's feeds and counters with the model. */
final class FinalCheck {
  private static final int SUBJECTS_PER_READ = 500;
  private static final int READERS = Math.clamp(4L * Rig.CORES, 16, 32);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** So many of a load machine's feeds have their newest entries read from the stores too. */
  private static final int FEEDS_FROM_STORES = 2000;

  private static final int LEAST_FEEDS_FOR_EACH = 32;
  private static final int ENTRIES_FROM_STORES = 10;

  private final Rig rig;
  private final Workload workload;
  private final Sample sample;
  private final Model model;
  private final int dc;
  private final AtomicInteger nextFeed = new AtomicInteger();
  private final AtomicInteger nextSubject = new AtomicInteger();

  private FinalCheck(Rig rig, Workload workload, Sample sample, Model model, int dc) {
    this.rig = rig;
    this.workload = workload;
    this.sample = sample;
    this.model = model;
    this.dc = dc;
  }

  static void run(Rig rig, Workload workload, Sample whole, List<Share> shares) {
    Map<Sample, Model> models = new HashMap<>();
    List<Runnable> readers = new ArrayList<>();
    for (Share share : shares) {
      Sample sample = whole.part(share);
      Model model = models.computeIfAbsent(sample, _ -> new Model(workload, sample));
      FinalCheck check = new FinalCheck(rig, workload, sample, model, share.dc());
      readers.addAll(Collections.nCopies(READERS, check::read));
    }
    Threads.runAll(readers);
  }

  private void read() {
    Client client = rig.newClient(dc);
    Page page = new Page();
    List<Subject> subjects = sample.subjects();
    int next;
    while ((next = nextSubject.getAndAdd(SUBJECTS_PER_READ)) < subjects.size()) {
      checkCounters(
          client, subjects.subList(next, Math.min(subjects.size(), next + SUBJECTS_PER_READ)));
    }
    while ((next = nextFeed.getAndIncrement()) < sample.feeds().size()) {
      String path = sample.feeds().get(next).path(workload);
      int[] posts = model.feed(next);
      boolean isRight = rig.findings().check(dc, path, () -> checkFeed(client, page, path, posts));
      if (isRight
          && next % Math.max(LEAST_FEEDS_FOR_EACH, sample.feeds().size() / FEEDS_FROM_STORES)
              == 0) {
        rig.findings().check(dc, path, () -> checkInStores(client, page, path, posts));
      }
      rig.progress()
          .tick(() ->
              "compared %,d entries".formatted(rig.findings().get(Findings.Count.CHECKED_ENTRIES)));
    }
  }

  private void checkFeed(Client client, Page page, String path, int[] posts) {
    String cursor = "";
    Page.Place above = Page.Place.TOP;
    int seen = 0;
    while (seen < sample.depth()) {
      page.read(get(client, path + "?limit=" + Page.MAX_LIMIT + cursor).ok(), true);
      PageRules.checkShape(page, Page.MAX_LIMIT, above);
      for (Page.Entry entry : page.entries()) {
        checkEntry(entry, posts, seen++);
        above = entry.place();
      }
      rig.findings().add(Findings.Count.CHECKED_ENTRIES, page.entries().size());
      String next = page.next();
      if (next == null) {
        if (seen < posts.length) {
          throw missing(posts, seen);
        }
        return;
      }
      cursor = "&cursor=" + URLEncoder.encode(next, StandardCharsets.UTF_8);
    }
  }

  /** A gateway's hot set answers for the newest posts, unless a page is gathered key by key. */
  private void checkInStores(Client client, Page page, String path, int[] posts) {
    String query = "?gather=unbatched&limit=" + ENTRIES_FROM_STORES;
    page.read(
        client.insist(Request.get(path + query, rig.cluster().adminToken(), TIMEOUT)).ok(), true);
    int seen = 0;
    for (Page.Entry entry : page.entries()) {
      checkEntry(entry, posts, seen++);
    }
    if (seen < Math.min(ENTRIES_FROM_STORES, posts.length)) {
      throw missing(posts, seen);
    }
    rig.findings().add(Findings.Count.CHECKED_IN_STORES, seen);
  }

  private void checkEntry(Page.Entry entry, int[] posts, int index) {
    if (index == posts.length || entry.id != workload.eventId(Kind.POST, posts[index])) {
      int shown = workload.postWithId(entry.id);
      boolean belongs = Arrays.stream(posts, index, posts.length).anyMatch(post -> post == shown);
      throw belongs
          ? missing(posts, index)
          : new WrongAnswer(
              "extra entry", "entry " + index + ", " + entry.place() + ", does not belong there");
    }
    int post = posts[index];
    PageRules.checkAsPosted(entry, workload);
    PageRules.checkField(entry, "text", entry.text, model.text(post));
    int author = workload.actor(Kind.POST, post);
    int restaurant = workload.subject(Kind.POST, post);
    for (Counter counter : Counter.OF_POST) {
      checkCounter(Subject.Of.POSTS, post, counter, entry.ofPost[counter.ordinal()]);
    }
    for (Counter counter : Counter.OF_POSTING) {
      checkCounter(Subject.Of.USERS, author, counter, entry.ofAuthor[counter.ordinal()]);
      checkCounter(
          Subject.Of.RESTAURANTS, restaurant, counter, entry.ofRestaurant[counter.ordinal()]);
    }
  }

  private WrongAnswer missing(int[] posts, int index) {
    return new WrongAnswer(
        "missing entry",
        "entry %d should be post %s of time %d"
            .formatted(
                index,
                new Subject(Subject.Of.POSTS, posts[index]).key(workload),
                workload.time(Kind.POST, posts[index])));
  }

  private void checkCounters(Client client, List<Subject> subjects) {
    rig.findings()
        .check(
            dc,
            "/v1/counters",
            () -> {
              JsonNode all = get(client, Subject.batchPath(workload, subjects)).ok().json();
              subjects.forEach(subject ->
                  rig.findings().check(dc, "/v1/counters", () -> checkSubject(subject, all)));
            });
  }

  private void checkSubject(Subject subject, JsonNode all) {
    JsonNode found = all.path(subject.of().field()).path(subject.key(workload));
    for (Counter counter : subject.of().counters()) {
      checkCounter(
          subject.of(), subject.number(), counter, found.path(counter.field()).asLong(Page.ABSENT));
    }
  }

  private void checkCounter(Subject.Of of, int number, Counter counter, long found) {
    int right = model.counter(of, number, counter);
    if (found != right) {
      throw new WrongAnswer(
          "counter",
          "%s of %s is %d, not %d"
              .formatted(counter.field(), new Subject(of, number).path(workload), found, right));
    }
  }

  private Answer get(Client client, String path) {
    return client.insist(Request.get(path, rig.cluster().appToken(), TIMEOUT));
  }
}
