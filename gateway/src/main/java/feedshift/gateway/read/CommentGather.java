package feedshift.gateway.read;

import feedshift.core.api.CommentsApi;
import feedshift.core.api.Cut;
import feedshift.core.api.StoreApi;
import feedshift.gateway.query.CommentCounts;
import feedshift.gateway.query.CommentsAnswer;
import feedshift.gateway.query.Overlay;
import feedshift.gateway.query.Query;
import feedshift.gateway.query.Values;
import feedshift.gateway.routing.Countdown;
import feedshift.gateway.routing.StoreRoutes;
import feedshift.runtime.Refused;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the stores about comments, for one read at one cut.
 *
 * @param onFailure runs for each call that fails
 */
record CommentGather(ReadContext reads, Cut cut, int turn, Consumer<Refused> onFailure) {
  /** Finds which comments a page has. Their texts are still to be gathered. */
  void list(Query.Comments page, Overlay overlay, Consumer<CommentsAnswer> onListed) {
    ask(
        new long[] {page.post().author(), page.post().id()},
        CommentsAnswer.stretchOf(page, overlay),
        found -> onListed.accept(new CommentsAnswer(page, found.entries(), overlay)));
  }

  /** Fills the counts with one call for each node, all at once. */
  void count(Values values, CommentCounts counts, Runnable onDone) {
    StoreRoutes routes = reads.node.status().routes();
    Map<Integer, IntArrayList> byRoute = new TreeMap<>();
    for (int post = 0; post < counts.posts(); post++) {
      int route = routes.indexOf(shardOf(values.posts.keys.getLong(post)), cut);
      byRoute.computeIfAbsent(route, _ -> new IntArrayList()).add(post);
    }
    Runnable answered = new Countdown(byRoute.size() + 1, onDone);
    for (IntArrayList batch : byRoute.values()) {
      ask(
          values.postKeys(batch),
          null,
          found -> {
            for (int i = 0; i < batch.size(); i++) {
              counts.set(batch.getInt(i), found.counts()[i]);
            }
            answered.run();
          });
    }
    answered.run();
  }

  /** The posts' shards all have the same replicas. */
  private void ask(
      long[] posts, StoreApi.@Nullable Stretch stretch, Consumer<CommentsApi.Found> onAnswer) {
    var query = new CommentsApi.ReadQuery(cut.number(), cut.epochs(), posts, stretch);
    reads.askStore(reads.comments, shardOf(posts[0]), cut, turn, query, onAnswer, onFailure);
  }

  private int shardOf(long author) {
    return cut.sharding(reads.node.layout()).contentOf(author);
  }
}
