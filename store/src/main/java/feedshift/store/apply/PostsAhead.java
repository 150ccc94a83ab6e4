package feedshift.store.apply;

import feedshift.core.api.Cut;
import feedshift.core.api.LogApi;
import feedshift.runtime.Pacer;
import feedshift.store.copies.CacheBudget;
import feedshift.store.copies.StoreNode;
import feedshift.views.feeds.StepPosts;
import feedshift.views.sort.Workspace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Prepares the posts of the next live step while the present one builds. Each follow needs its
 * author's earlier posts from the log, and in an import the builders would otherwise wait for those
 * for half of their time. It is only a guess: a step that turns out to cover another range, or that
 * finds this unfinished for any other reason than time, collects its posts itself. Use it on the
 * loop.
 */
final class PostsAhead {
  private final StoreNode node;
  private final ApplyBatch.Manner manner;
  private final int[] shards;
  private final Cut from;
  private final Cut to;
  private final PostCollector posts;
  private final List<LogApi.Changes> parts = new ArrayList<>();
  private BooleanSupplier isAwaited = () -> true;
  private @Nullable Consumer<@Nullable StepPosts> onEnd;
  private @Nullable StepPosts sorted;
  private int partsToCome;
  private boolean isWorking;
  private boolean hasFailed;
  private volatile boolean isClosed;

  /**
   * Starts as soon as the changes between the two cuts, which are being fetched early, are here.
   */
  PostsAhead(
      StoreNode node,
      ApplyBatch.Manner manner,
      int[] shards,
      Cut from,
      Cut to,
      List<LogApi.ChangesQuery> queries) {
    this.node = node;
    this.manner = manner;
    this.shards = shards;
    this.from = from;
    this.to = to;
    Workspace space =
        new Workspace(CacheBudget.spool(node.host(), false), manner.scratch(), Pacer.NONE);
    posts = new PostCollector(node, manner, space, from.events() == 0);
    partsToCome = queries.size();
    for (LogApi.ChangesQuery query : queries) {
      manner.log().watchEarly(query, changes -> arrived(query, changes));
    }
  }

  /** Whether these changes are the very ones that it was made from. */
  @SuppressWarnings("ReferenceEquality")
  boolean has(LogApi.Changes changes) {
    return parts.stream().anyMatch(part -> part == changes);
  }

  boolean isFor(int[] stepsShards, long[] start, long[] end) {
    return Arrays.equals(stepsShards, shards)
        && Arrays.equals(start, from.positions())
        && Arrays.equals(end, to.positions());
  }

  /** Gives the posts, which are good until the close, or null if it has none to give. */
  void whenSorted(BooleanSupplier isWanted, Consumer<@Nullable StepPosts> onSorted) {
    isAwaited = isWanted;
    if (isWorking) {
      onEnd = onSorted;
    } else {
      node.loop().execute(() -> onSorted.accept(sorted));
    }
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      if (!isWorking) {
        posts.close();
      }
    }
  }

  private void arrived(LogApi.ChangesQuery query, LogApi.Changes changes) {
    if (isClosed || !changes.reached().equals(query.to())) {
      return;
    }
    parts.add(changes);
    if (--partsToCome == 0) {
      isWorking = true;
      offload(
          () -> {
            parts.forEach(posts::add);
            return posts.isFull();
          },
          isFull -> {
            hasFailed = isFull;
            posts.fetchEarlier(to.positions(), this::isWanted, _ -> hasFailed = true, this::sort);
          });
    }
  }

  /** Once it is false it stays so, since calls that were given up have left posts out. */
  private boolean isWanted() {
    hasFailed |= isClosed || !isAwaited.getAsBoolean();
    return !hasFailed;
  }

  private void sort() {
    if (isWanted()) {
      offload(() -> posts.finish(manner.pacers().apply(() -> isClosed)), this::end);
    } else {
      end(null);
    }
  }

  /** The step meets the same failure in its own attempt, and reports it. */
  private <T> void offload(Supplier<T> work, Consumer<T> then) {
    node.loop().offload(manner.threads(), work, then, _ -> end(null));
  }

  private void end(@Nullable StepPosts result) {
    isWorking = false;
    sorted = result;
    if (isClosed) {
      posts.close();
    } else if (onEnd != null) {
      onEnd.accept(result);
    }
  }
}
