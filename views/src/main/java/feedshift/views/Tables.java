package feedshift.views;

import feedshift.core.Counters;
import feedshift.core.FeedKind;
import feedshift.core.PostState;
import feedshift.engine.Store;
import feedshift.engine.Table;
import java.util.List;

/** A shard's tables, the same in both stores. Their ids and cells are part of the stored format. */
public final class Tables {
  private final FeedOrder order;
  private final List<Table> all;

  public Tables(FeedOrder order) {
    this.order = order;
    FeedMerger feeds = new FeedMerger(order);
    Table.CellMerger sums = CounterCell::merge;
    all =
        List.of(
            new Table(0, "home_feeds", true, feeds),
            new Table(1, "user_posts", true, feeds),
            new Table(2, "restaurant_feeds", true, feeds),
            new Table(3, "follows", true, (Table.CellMerger) FollowCell::merge),
            new Table(4, "posts", false, (Table.CellMerger) PostState::merge),
            new Table(5, "user_counters", false, sums),
            new Table(6, "restaurant_counters", false, sums),
            new Table(7, "post_counters", false, sums));
  }

  public FeedOrder order() {
    return order;
  }

  public List<Table> all() {
    return all;
  }

  /**
   * What is worth caching. Pages and fan-out read counters and follows of any age, but mostly show
   * recent posts.
   */
  public Store.Cache cache(long bytes) {
    return new Store.Cache(
        List.of(
            counters(Counters.Subject.RESTAURANT),
            counters(Counters.Subject.USER),
            counters(Counters.Subject.POST),
            follows()),
        List.of(posts(), feed(FeedKind.HOME)),
        bytes);
  }

  /** A row for each feed, as {@link FeedCells} describes. */
  public Table feed(FeedKind kind) {
    return all.get(kind.ordinal());
  }

  /**
   * A row for each followee, and in it a cell of at most 18 bytes for each follower in this shard.
   */
  public Table follows() {
    return all.get(3);
  }

  /** A {@link PostState} at (author, id). */
  public Table posts() {
    return all.get(4);
  }

  /**
   * A few bytes at (user, 0), (restaurant, 0) or (author, id). They grow slowly with the counts.
   */
  public Table counters(Counters.Subject subject) {
    return all.get(5 + subject.ordinal());
  }
}
