package feedshift.gateway.parse;

import feedshift.core.api.ErasureApi;
import feedshift.core.api.FlowApi.Load;
import feedshift.core.config.Layout;
import feedshift.gateway.http.Problem;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.routing.LogPoll;
import feedshift.runtime.Loop;
import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntSortedMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A request's closes. Such an event is small, but costs the stores some work for each of the
 * account's posts. So the log is asked for the accounts' sizes before the request is saved.
 */
public final class CloseEvents {
  /** The changes of one close must fit one answer between nodes, which holds four times as many. */
  public static final int MOST_POSTS = 250_000;

  /** No follower's feed is told of a closed post, so it only changes a few cells. */
  public static final Load LOAD = Load.LIGHT;

  /** Those are its body, its restaurant's feed, and its facts in the view {@code graph}. */
  private static final int UNITS_PER_POST = 3;

  /** One partition's closing users, and their events' positions in the request. */
  private record Part(LongArrayList users, IntArrayList positions) {}

  private final Layout layout;
  private final Map<Integer, Part> byPartition = new TreeMap<>();

  /** By an event's position, the posts and comments that it deletes. */
  private final Int2IntSortedMap sizes = new Int2IntAVLTreeMap();

  CloseEvents(Layout layout) {
    this.layout = layout;
  }

  void add(long user, int position) {
    Part part =
        byPartition.computeIfAbsent(
            layout.partitionOf(user), _ -> new Part(new LongArrayList(), new IntArrayList()));
    part.users.add(user);
    part.positions.add(position);
  }

  /** Learns the sizes. Gives the callback null if all are within the limit, or else the problem. */
  public void check(GatewayNode node, Loop loop, Consumer<@Nullable Problem> onDone) {
    LogPoll poll = new LogPoll(layout, loop);
    boolean[] isOver = {false};
    byPartition.forEach((partition, part) ->
        poll.add(
            node.dc(),
            partition,
            ErasureApi.CLOSE_SIZES,
            new ErasureApi.CloseSizesQuery(partition, part.users.toLongArray(), MOST_POSTS),
            answer -> {
              // A third replica may answer while another thread is saving the request.
              for (int i = 0; i < answer.sizes().length && !isOver[0]; i++) {
                sizes.mergeInt(part.positions.getInt(i), answer.sizes()[i], Math::max);
              }
            }));
    poll.run(
        () -> {
          isOver[0] = true;
          onDone.accept(refusal());
        },
        silent ->
            onDone.accept(new Problem(503, silent + " did not answer: send the request again")));
  }

  private @Nullable Problem refusal() {
    return sizes
        .keySet()
        .intStream()
        .filter(position -> sizes.get(position) > MOST_POSTS)
        .mapToObj(position ->
            new Problem(
                413,
                "event "
                    + position
                    + ": the account has more than 250,000 posts and comments: delete some before you close it",
                position,
                "actor"))
        .findFirst()
        .orElse(null);
  }

  /** The {@link #LOAD} units that the event at a position brings, besides its own. */
  public int unitsAt(int position) {
    return sizes.get(position) * UNITS_PER_POST;
  }

  long units() {
    return sizes.keySet().intStream().mapToLong(this::unitsAt).sum();
  }
}
