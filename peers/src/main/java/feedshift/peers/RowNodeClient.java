package feedshift.peers;

import feedshift.core.ControlApi;
import feedshift.core.Counters.Subject;
import feedshift.core.Cut;
import feedshift.core.FeedKind;
import feedshift.core.Layout;
import feedshift.core.Role;
import feedshift.core.StoreApi;
import feedshift.host.ToolClient;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;

/** Reads pages from one row node over its socket, with the two calls that a gateway makes. */
final class RowNodeClient implements PageReader {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Well inside the time for which a store keeps a cut. */
  private static final Duration KEEP_CUT = Duration.ofMillis(500);

  private final Layout layout;
  private final ToolClient client;
  private final int node;
  private Cut cut;
  private long cutNanos = System.nanoTime();

  RowNodeClient(Layout layout, int node) {
    this.layout = layout;
    this.node = node;
    client = new ToolClient(layout);
    cut = visibleCut();
  }

  private Cut visibleCut() {
    int control = layout.nodes(layout.node(node).dc(), Role.CONTROL)[0];
    return Objects.requireNonNull(
        client
            .call(control, ControlApi.VISIBLE, new ControlApi.VisibleQuery(-1, null), TIMEOUT)
            .cut());
  }

  @Override
  public Page firstPage(long user) {
    if (System.nanoTime() - cutNanos > KEEP_CUT.toNanos()) {
      cutNanos = System.nanoTime();
      cut = visibleCut();
    }
    Page page = new Page();
    page.addAll(
        client
            .call(
                node,
                StoreApi.FEED,
                new StoreApi.FeedQuery(
                    cut.number(),
                    cut.epochs()[layout.shardOf(user)],
                    FeedKind.HOME,
                    user,
                    null,
                    Page.LIMIT),
                TIMEOUT)
            .entries());
    long[] posts = new long[2 * page.size()];
    Arrays.setAll(posts, i -> i % 2 == 0 ? page.author(i / 2) : page.id(i / 2));
    LongArrayList authors = page.authors();
    LongArrayList restaurants = page.restaurants();
    StoreApi.Gathered gathered =
        client.call(
            node,
            StoreApi.GATHER,
            new StoreApi.GatherQuery(
                cut.number(),
                cut.epochs(),
                posts,
                true,
                authors.toLongArray(),
                restaurants.toLongArray()),
            TIMEOUT);
    for (int at = 0; at < page.size(); at++) {
      page.setPost(
          at, gathered.postCounters()[at * Subject.POST.slots()], gathered.bodies().get(at), 0);
      page.setCounts(
          at,
          Counts.pack(
              gathered.userCounters(), authors.indexOf(page.author(at)) * Subject.USER.slots()),
          Counts.pack(
              gathered.restaurantCounters(),
              restaurants.indexOf(page.restaurant(at)) * Subject.RESTAURANT.slots()));
    }
    return page;
  }

  @Override
  public void close() {
    client.close();
  }
}
