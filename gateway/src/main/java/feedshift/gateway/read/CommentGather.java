package feedshift.gateway.read;

import feedshift.core.api.CommentsApi;
import feedshift.core.api.Cut;
import feedshift.core.api.StoreApi;
import feedshift.core.feed.FeedEntries;
import feedshift.core.feed.FeedKey;
import feedshift.gateway.query.CommentCounts;
import feedshift.gateway.query.Query;
import feedshift.gateway.query.Values;
import feedshift.gateway.routing.Countdown;
import feedshift.gateway.routing.StoreRoutes;
import feedshift.runtime.Refused;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the stores about comments, for one read at one cut. A refusal is passed on for each call.
 */
record CommentGather(ReadContext reads, Cut cut, int turn) {
  /** Finds a stretch of a post's comments. Their texts are still to be gathered. */
  void list(
      Query.PostId post,
      StoreApi.Stretch stretch,
      Consumer<List<FeedKey>> onListed,
      Consumer<Refused> onRefusal) {
    ask(
        new long[] {post.author(), post.id()},
        stretch,
        found ->
            onListed.accept(
                IntStream.range(0, FeedEntries.count(found.entries()))
                    .mapToObj(i -> FeedEntries.key(found.entries(), i))
                    .toList()),
        onRefusal);
  }

  /** Fills the counts with one call for each node, all at once. */
  void count(Values values, CommentCounts counts, Runnable onDone, Consumer<Refused> onRefusal) {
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
          },
          onRefusal);
    }
    answered.run();
  }

  /** The posts' shards all have the same replicas. */
  private void ask(
      long[] posts,
      StoreApi.@Nullable Stretch stretch,
      Consumer<CommentsApi.Found> onAnswer,
      Consumer<Refused> onRefusal) {
    var query =
        new CommentsApi.Query(cut.number(), cut.epochs(), posts, stretch, reads.identityOf(cut));
    reads.askStore(reads.comments, shardOf(posts[0]), cut, turn, query, onAnswer, onRefusal);
  }

  private int shardOf(long author) {
    return cut.sharding(reads.node.layout()).contentOf(author);
  }
}
