package feedshift.harness;

import java.util.BitSet;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The right lists and totals of a few subjects, found by regenerating every event. */
final class ViewModel {
  /** An item of a list. */
  record Item(long user, long time) {
    static final Comparator<Item> ORDER =
        Comparator.comparingLong(Item::time).thenComparingLong(Item::user).reversed();
  }

  private record Numbered(Kind kind, long number) {}

  /** One of the two ends of a like or a follow. */
  private interface End {
    int of(Kind kind, long number);
  }

  private record Named(Subject subject, String name) {}

  private final Workload workload;
  private final Map<Subject.Of, BitSet> wanted = new EnumMap<>(Subject.Of.class);
  private final Map<Named, List<Item>> lists = new HashMap<>();
  private final Map<Named, Integer> totals = new HashMap<>();

  ViewModel(Workload workload, List<Subject> subjects) {
    this.workload = workload;
    subjects.forEach(subject -> wanted(subject.of()).set(subject.number()));
    addLists(
        "likers", Subject.Of.POSTS, Kind.LIKE, Kind.UNLIKE, workload::subject, workload::actor);
    addLists(
        "followers",
        Subject.Of.USERS,
        Kind.FOLLOW,
        Kind.UNFOLLOW,
        workload::subject,
        workload::actor);
    addLists(
        "following",
        Subject.Of.USERS,
        Kind.FOLLOW,
        Kind.UNFOLLOW,
        workload::actor,
        workload::subject);
    addPosts(Subject.Of.USERS, workload::actor);
    addPosts(Subject.Of.RESTAURANTS, workload::subject);
  }

  List<Item> list(Subject subject, String name) {
    return lists.getOrDefault(new Named(subject, name), List.of());
  }

  int total(Subject subject, String name) {
    return totals.getOrDefault(new Named(subject, name), list(subject, name).size());
  }

  private BitSet wanted(Subject.Of of) {
    return wanted.computeIfAbsent(of, _ -> new BitSet());
  }

  private void addLists(String name, Subject.Of of, Kind on, Kind off, End owner, End listed) {
    BitSet owners = wanted(of);
    Map<Integer, Map<Integer, Numbered>> deciding = new HashMap<>();
    for (Kind kind : List.of(on, off)) {
      for (long number : workload.select(kind, n -> owners.get(owner.of(kind, n)))) {
        deciding
            .computeIfAbsent(owner.of(kind, number), _ -> new HashMap<>())
            .merge(
                listed.of(kind, number),
                new Numbered(kind, number),
                (a, b) -> workload.isLater(a.kind, a.number, b.kind, b.number) ? a : b);
      }
    }
    deciding.forEach((subject, byUser) ->
        lists.put(
            new Named(new Subject(of, subject), name),
            byUser.entrySet().stream()
                .filter(user -> user.getValue().kind == on)
                .map(user ->
                    new Item(
                        workload.userId(user.getKey()), workload.time(on, user.getValue().number)))
                .sorted(Item.ORDER)
                .toList()));
  }

  private void addPosts(Subject.Of of, End owner) {
    BitSet owners = wanted(of);
    BitSet deleted = workload.deletedPosts();
    for (long post :
        workload.select(
            Kind.POST, n -> owners.get(owner.of(Kind.POST, n)) && !deleted.get((int) n))) {
      Subject subject = new Subject(of, owner.of(Kind.POST, post));
      Counter type = workload.counter(Kind.POST, post);
      totals.merge(new Named(subject, type.field()), 1, Integer::sum);
      totals.merge(
          new Named(subject, "stars"),
          type == Counter.REVIEWS ? workload.rating(post) : 0,
          Integer::sum);
    }
  }
}
