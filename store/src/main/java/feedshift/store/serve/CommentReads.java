package feedshift.store.serve;

import feedshift.core.api.CommentsApi;
import feedshift.core.api.StoreApi;
import feedshift.core.config.Sharding;
import feedshift.engine.Lookups;
import feedshift.store.serve.OpenShards.Opened;
import feedshift.views.comments.CommentTables;
import feedshift.views.feeds.KnownStretches;
import feedshift.views.feeds.ReadBudget;
import feedshift.views.feeds.SignedSum;
import java.util.ArrayList;
import java.util.List;

/** Lists and counts the comments on posts. Safe on any thread. */
record CommentReads(Sharding sharding, KnownStretches known) {
  private static final long[] NONE = {};

  CommentsApi.Found read(CommentsApi.Query query, OpenShards shards, ReadBudget budget) {
    StoreApi.Stretch stretch = query.stretch();
    if (stretch == null) {
      return new CommentsApi.Found(counts(query, shards), NONE);
    }
    long[] post = query.posts();
    Opened shard = open(post[0], query, shards);
    List<long[]> entries = new ArrayList<>(1);
    shards.read(
        shard,
        () ->
            entries.add(
                CommentTables.list(shard.snapshot(), post[0], post[1], stretch, budget, known)));
    return new CommentsApi.Found(NONE, entries.getFirst());
  }

  private long[] counts(CommentsApi.Query query, OpenShards shards) {
    long[] counts = new long[query.posts().length / 2];
    Opened[] shardOfPost = new Opened[counts.length];
    Lookups lookups = new Lookups(counts.length);
    for (int post = 0; post < counts.length; post++) {
      long author = query.posts()[2 * post];
      shardOfPost[post] = open(author, query, shards);
      lookups.add(
          shardOfPost[post].snapshot(), CommentTables.COUNTS, author, query.posts()[2 * post + 1]);
    }
    lookups.prepare();
    for (int post = 0; post < counts.length; post++) {
      int next = post;
      shards.read(shardOfPost[post], () -> counts[next] = SignedSum.in(lookups.get(next)));
    }
    return counts;
  }

  private Opened open(long author, CommentsApi.Query query, OpenShards shards) {
    int shard = sharding.contentOf(author);
    return shards.open(shard, query.epochs()[shard]);
  }
}
