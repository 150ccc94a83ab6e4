package feedshift.harness;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongToIntFunction;

/**
 * The right answers for a sample, found by regenerating every event on all cores and keeping what
 * the sample needs. It knows the rules of the API, and nothing of how the workload picks events.
 */
final class Model {

  private final Workload workload;
  private final List<int[]> feeds;
  private final Tallies users;
  private final Tallies restaurants;
  private final Tallies posts;
  private final Int2IntOpenHashMap lastEdits = new Int2IntOpenHashMap();

  Model(Workload workload, Sample sample) {
    this.workload = workload;
    feeds = buildFeeds(sample);
    BitSet someUsers = new BitSet();
    BitSet someRestaurants = new BitSet();
    BitSet somePosts = new BitSet();
    feeds.forEach(feed -> Arrays.stream(feed).forEach(somePosts::set));
    somePosts.stream()
        .forEach(post -> {
          someUsers.set(workload.actor(Kind.POST, post));
          someRestaurants.set(workload.subject(Kind.POST, post));
        });
    for (Subject subject : sample.subjects()) {
      switch (subject.of()) {
        case USERS -> someUsers.set(subject.number());
        case RESTAURANTS -> someRestaurants.set(subject.number());
        case POSTS -> somePosts.set(subject.number());
      }
    }
    users = new Tallies(someUsers, Counter.ALL);
    restaurants = new Tallies(someRestaurants, Counter.OF_POSTING);
    posts = new Tallies(somePosts, Counter.OF_POST);
    for (Kind kind : Kind.values()) {
      workload
          .chunks(kind)
          .forEach(chunk -> workload.numbers(kind, chunk).forEach(number -> tally(kind, number)));
    }
    for (long edit :
        workload.select(Kind.EDIT, n -> somePosts.get(workload.subject(Kind.EDIT, n)))) {
      lastEdits.mergeInt(
          workload.subject(Kind.EDIT, edit),
          (int) edit,
          (a, b) -> workload.isLater(Kind.EDIT, a, Kind.EDIT, b) ? a : b);
    }
  }

  /** The posts of the sample's feed with this index: one more than its depth, if it has more. */
  int[] feed(int index) {
    return feeds.get(index);
  }

  int counter(Subject.Of of, int number, Counter counter) {
    return switch (of) {
      case USERS -> users.get(number, counter);
      case RESTAURANTS -> restaurants.get(number, counter);
      case POSTS -> posts.get(number, counter);
    };
  }

  String text(int post) {
    Kind kind = lastEdits.containsKey(post) ? Kind.EDIT : Kind.POST;
    int number = lastEdits.getOrDefault(post, post);
    return workload.text(kind, number);
  }

  private void tally(Kind kind, long number) {
    Counter counter = workload.counter(kind, number);
    users.add(workload.actor(kind, number), counter);
    switch (kind) {
      case POST -> restaurants.add(workload.subject(kind, number), counter);
      case LIKE, UNLIKE -> posts.add(workload.subject(kind, number), counter);
      case FOLLOW -> users.add(workload.subject(kind, number), Counter.FOLLOWED);
      case UNFOLLOW -> users.add(workload.subject(kind, number), Counter.UNFOLLOWED);
      case EDIT, DELETE -> {}
    }
  }

  private List<int[]> buildFeeds(Sample sample) {
    BitSet readers = owners(sample, Feed.Of.HOME);
    var followees = followees(readers);
    BitSet authors = owners(sample, Feed.Of.AUTHOR);
    authors.or(readers);
    followees.values().forEach(list -> list.intStream().forEach(authors::set));
    BitSet deleted = workload.deletedPosts();
    var byAuthor = postsBy(post -> workload.actor(Kind.POST, post), authors, deleted);
    var byRestaurant =
        postsBy(
            post -> workload.subject(Kind.POST, post), owners(sample, Feed.Of.RESTAURANT), deleted);
    IntArrayList none = new IntArrayList();
    return sample.feeds().parallelStream()
        .map(feed -> {
          var source = feed.of() == Feed.Of.RESTAURANT ? byRestaurant : byAuthor;
          IntArrayList found = new IntArrayList(source.getOrDefault(feed.owner(), none));
          if (feed.of() == Feed.Of.HOME) {
            for (int followee : followees.getOrDefault(feed.owner(), none)) {
              found.addAll(byAuthor.getOrDefault(followee, none));
            }
          }
          return newestFirst(found, sample.depth() + 1L);
        })
        .toList();
  }

  private static BitSet owners(Sample sample, Feed.Of of) {
    BitSet owners = new BitSet();
    sample.feeds().stream()
        .filter(feed -> feed.of() == of)
        .forEach(feed -> owners.set(feed.owner()));
    return owners;
  }

  private Int2ObjectOpenHashMap<IntArrayList> followees(BitSet readers) {
    record Pair(int reader, int followee) {}
    record Decision(Kind kind, long number) {}
    Map<Pair, Decision> last = new HashMap<>();
    for (Kind kind : List.of(Kind.FOLLOW, Kind.UNFOLLOW)) {
      for (long number : workload.select(kind, n -> readers.get(workload.actor(kind, n)))) {
        last.merge(
            new Pair(workload.actor(kind, number), workload.subject(kind, number)),
            new Decision(kind, number),
            (a, b) -> workload.isLater(a.kind(), a.number(), b.kind(), b.number()) ? a : b);
      }
    }
    var followees = new Int2ObjectOpenHashMap<IntArrayList>();
    last.forEach((pair, decision) -> {
      if (decision.kind() == Kind.FOLLOW) {
        followees.computeIfAbsent(pair.reader(), _ -> new IntArrayList()).add(pair.followee());
      }
    });
    return followees;
  }

  private Int2ObjectOpenHashMap<IntArrayList> postsBy(
      LongToIntFunction owner, BitSet wanted, BitSet deleted) {
    var groups = new Int2ObjectOpenHashMap<IntArrayList>();
    for (long post :
        workload.select(Kind.POST, n -> wanted.get(owner.applyAsInt(n)) && !deleted.get((int) n))) {
      groups.computeIfAbsent(owner.applyAsInt(post), _ -> new IntArrayList()).add((int) post);
    }
    return groups;
  }

  /** Event ids never repeat in a workload, so the order needs no author to break ties. */
  private int[] newestFirst(IntArrayList found, long limit) {
    long[] times = found.intStream().mapToLong(post -> -workload.time(Kind.POST, post)).toArray();
    long[] ids = found.intStream().mapToLong(post -> -workload.eventId(Kind.POST, post)).toArray();
    LongArrays.quickSort(times, ids);
    return Arrays.stream(ids).limit(limit).mapToInt(id -> workload.postWithId(-id)).toArray();
  }
}
