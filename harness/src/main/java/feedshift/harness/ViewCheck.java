package feedshift.harness;

import feedshift.harness.ViewModel.Item;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * The checks of the optional views: those of any answer, and a quiet cluster's against the model.
 */
final class ViewCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** A sample begins with its hot keys. So many of each kind are checked, and so many others. */
  private static final int FIRST = 3;

  private static final int OTHERS = 500;

  private final Rig rig;
  private final Workload workload;
  private final ViewModel model;
  private final int dc;
  private final Client client;

  private ViewCheck(Rig rig, Workload workload, ViewModel model, int dc) {
    this.rig = rig;
    this.workload = workload;
    this.model = model;
    this.dc = dc;
    client = rig.newClient(dc);
  }

  static List<String> listsOf(Subject subject) {
    return switch (subject.of()) {
      case USERS -> List.of("followers", "following");
      case RESTAURANTS -> List.of();
      case POSTS -> List.of("likers");
    };
  }

  static String totalsPath(Subject subject, Workload workload) {
    return "/v1/totals?" + subject.of().field() + "=" + subject.key(workload);
  }

  /** Each liker has sent a like, and only an unlike ends one. */
  static void checkLikers(Page.Entry entry) {
    long likes = entry.ofPost[Counter.LIKES.ordinal()];
    long fewest = entry.ofPost[Counter.UNLIKES.ordinal()] == 0 ? Math.min(1, likes) : 0;
    if (entry.likers < fewest || entry.likers > likes) {
      throw new WrongAnswer(
          "likers", entry.place() + " has " + entry.likers + " likers and " + likes + " likes");
    }
  }

  static void checkOrder(JsonNode page) {
    List<Item> items = itemsIn(page);
    if (!items.equals(items.stream().distinct().sorted(Item.ORDER).toList())) {
      throw new WrongAnswer("order", "a list has " + items);
    }
  }

  private static List<Item> itemsIn(JsonNode page) {
    return page.required("items")
        .valueStream()
        .map(item -> new Item(item.required("user").asLong(), item.required("time").asLong()))
        .toList();
  }

  static void run(Rig rig, Workload workload, Sample sample) {
    List<Subject> subjects = new ArrayList<>();
    for (Subject.Of of : Subject.Of.values()) {
      List<Subject> all = sample.subjects().stream().filter(subject -> subject.of() == of).toList();
      int step = Math.ceilDiv(all.size(), OTHERS);
      IntStream.range(0, all.size())
          .filter(i -> i < FIRST || i % step == 0)
          .mapToObj(all::get)
          .forEach(subjects::add);
    }
    rig.progress().say("Checking the lists and totals of %,d subjects".formatted(subjects.size()));
    ViewModel model = new ViewModel(workload, subjects);
    Threads.runAll(
        IntStream.range(0, 2)
            .mapToObj(dc -> new ViewCheck(rig, workload, model, dc))
            .<Runnable>map(side -> () -> subjects.forEach(side::check))
            .toList());
  }

  private void check(Subject subject) {
    for (String name : listsOf(subject)) {
      String path = subject.path(workload) + "/" + name;
      rig.findings().check(dc, path, () -> checkList(path, model.list(subject, name)));
    }
    if (subject.of() == Subject.Of.POSTS) {
      rig.findings().check(dc, subject.path(workload), () -> checkEntry(subject));
    } else {
      rig.findings().check(dc, totalsPath(subject, workload), () -> checkTotals(subject));
    }
  }

  private void checkList(String path, List<Item> right) {
    List<Item> found = new ArrayList<>();
    for (String cursor = ""; cursor != null && found.size() <= right.size(); ) {
      JsonNode page = get(path + "?limit=" + Page.MAX_LIMIT + "&cursor=" + cursor).ok().json();
      found.addAll(itemsIn(page));
      cursor = page.path("next").stringValueOpt().orElse(null);
    }
    if (!found.equals(right)) {
      throw new WrongAnswer(
          "list", "its %d items differ from the right %d".formatted(found.size(), right.size()));
    }
  }

  private void checkEntry(Subject post) {
    List<Item> likers = model.list(post, "likers");
    long viewer = likers.isEmpty() ? 0 : likers.getLast().user();
    Answer answer = get(post.path(workload) + "?include=likes&viewer=" + viewer);
    if (answer.status() != 410) {
      JsonNode entry = answer.ok().json();
      expect(entry, "likers", likers.size());
      if (entry.required("liked").booleanValue() == likers.isEmpty()) {
        throw new WrongAnswer("likers", "liked is " + entry.path("liked") + " for user " + viewer);
      }
    }
  }

  private void checkTotals(Subject subject) {
    JsonNode totals =
        get(totalsPath(subject, workload))
            .ok()
            .json()
            .path(subject.of().field())
            .path(subject.key(workload));
    Stream.concat(
            Counter.OF_POSTING.stream().map(Counter::field),
            subject.of() == Subject.Of.USERS ? listsOf(subject).stream() : Stream.of("stars"))
        .forEach(name -> expect(totals, name, model.total(subject, name)));
  }

  private static void expect(JsonNode figures, String name, long right) {
    if (figures.path(name).asLong(Page.ABSENT) != right) {
      throw new WrongAnswer("total", "%s is %s, not %d".formatted(name, figures.path(name), right));
    }
  }

  private Answer get(String path) {
    return client.insist(Request.get(path, rig.cluster().appToken(), TIMEOUT));
  }
}
