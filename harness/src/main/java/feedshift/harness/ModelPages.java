package feedshift.harness;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The home feeds of random active users, as the {@link Model} has them at one moment. */
public final class ModelPages {
  /** A feed entry with all that a page shows of it. Counters are in the API's order. */
  public record Entry(
      long time,
      long id,
      long author,
      long restaurant,
      String text,
      long[] postCounters,
      long[] authorCounters,
      long[] restaurantCounters) {}

  private final Workload workload;
  private final List<Feed> feeds;
  private final Model model;

  /** Works out the first entries of so many feeds, after some seconds of live traffic. */
  public ModelPages(RawEvents events, int second, int count, int depth) {
    workload = events.through(second);
    Dice readers = new Dice(second);
    feeds =
        IntStream.range(0, count)
            .mapToObj(i -> Dice.below(readers.roll(i), workload.scale().actives()))
            .map(reader -> new Feed(Feed.Of.HOME, reader.intValue()))
            .toList();
    model = new Model(workload, new Sample(feeds, List.of(), depth));
  }

  public long reader(int feed) {
    return workload.userId(feeds.get(feed).owner());
  }

  /** The entries from one place in a feed up to another, as far as it has them. */
  public List<Entry> entries(int feed, int from, int to) {
    return Arrays.stream(model.feed(feed)).limit(to).skip(from).mapToObj(this::entry).toList();
  }

  private Entry entry(int post) {
    Page.Place place = workload.placeOf(post);
    int restaurant = workload.subject(Kind.POST, post);
    return new Entry(
        place.time(),
        place.id(),
        place.author(),
        workload.restaurantId(restaurant),
        model.text(post),
        counters(Subject.Of.POSTS, post),
        counters(Subject.Of.USERS, workload.actor(Kind.POST, post)),
        counters(Subject.Of.RESTAURANTS, restaurant));
  }

  private long[] counters(Subject.Of of, int number) {
    return of.counters().stream().mapToLong(it -> model.counter(of, number, it)).toArray();
  }
}
