package feedshift.views;

import feedshift.core.Counters;
import feedshift.engine.Store;
import feedshift.engine.Table;
import feedshift.views.counters.CounterTables;
import feedshift.views.feeds.FeedTables;
import feedshift.views.posts.PostBodies;
import java.util.List;
import java.util.stream.Stream;

/** A shard's tables, the same in both stores. Their ids and cells are part of the stored format. */
public final class Tables {
  private static final List<Table> ALL =
      Stream.of(FeedTables.ALL, List.of(PostBodies.TABLE), CounterTables.ALL)
          .flatMap(List::stream)
          .toList();

  private Tables() {}

  /** In the order of their ids. */
  public static List<Table> all() {
    return ALL;
  }

  /**
   * What is worth preloading. Pages and fan-out read counters and follows of any age, but mostly
   * show recent posts.
   */
  public static Store.Cache cache(long bytes) {
    return new Store.Cache(
        List.of(
            CounterTables.TAGS,
            CounterTables.of(Counters.Subject.USER),
            CounterTables.of(Counters.Subject.POST),
            FeedTables.SHARED_POSTS,
            FeedTables.FOLLOWS),
        List.of(PostBodies.TABLE, FeedTables.HOME),
        bytes);
  }
}
