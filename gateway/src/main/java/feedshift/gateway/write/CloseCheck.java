package feedshift.gateway.write;

import feedshift.core.api.ErasureApi;
import feedshift.core.api.ViewApi;
import feedshift.core.config.View;
import feedshift.core.event.EventType;
import feedshift.core.event.EventView;
import feedshift.gateway.http.Problem;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.parse.EventBatch;
import feedshift.gateway.routing.LogPoll;
import feedshift.gateway.status.StatusBoard;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Loop;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Weighs a write's closes before they are saved. A close is a small event, but ratings and totals
 * must fall in one cut, so the stores' work grows with the account. Only the log knows its size.
 */
final class CloseCheck {
  /**
   * The changes for so many posts, comments and follows take half of the largest answer between
   * nodes.
   */
  private static final long MOST_RECORDS = 500_000;

  /**
   * A gateway passes closes on at this pace, which leaves most of the stores' time to other events.
   */
  private static final long NANOS_PER_RECORD = 20_000;

  /** How far ahead of that pace it may be when it takes another close. */
  private static final Duration MOST_AHEAD = Duration.ofSeconds(1);

  /** So small a write is never put off for the large closes of others. */
  private static final long FEW_RECORDS = 1_000;

  private final GatewayNode node;
  private final Loop loop;

  CloseCheck(GatewayNode node, Loop loop) {
    this.node = node;
    this.loop = loop;
  }

  /** Calls one of the two. */
  void check(EventBatch batch, boolean isImport, Runnable onPassed, Consumer<Problem> onProblem) {
    if (!batch.types().contains(EventType.CLOSE)) {
      onPassed.run();
      return;
    }
    StatusBoard.Seen seen = node.status().latest();
    boolean hasGraph = seen != null && seen.status().of(View.GRAPH).phase() != ViewApi.Phase.OFF;
    Long2LongMap sizes = new Long2LongOpenHashMap();
    LogPoll poll = new LogPoll(node.layout(), loop);
    for (EventBatch.Part part : batch.parts()) {
      long[] actors = closersIn(part);
      if (actors.length > 0) {
        poll.add(
            node.dc(),
            part.partition(),
            ErasureApi.CLOSE_SIZES,
            new ErasureApi.CloseSizesQuery(part.partition(), actors, hasGraph),
            answer -> {
              for (int i = 0; i < actors.length; i++) {
                sizes.mergeLong(actors[i], answer.sizes()[i], Math::max);
              }
            });
      }
    }
    poll.run(
        () -> {
          Problem problem = judge(sizes.values().longStream().summaryStatistics(), isImport);
          if (problem == null) {
            onPassed.run();
          } else {
            onProblem.accept(problem);
          }
        },
        silent ->
            onProblem.accept(
                new Problem(
                    503,
                    silent
                        + " did not say how large a closing account is: send the request again")));
  }

  private @Nullable Problem judge(LongSummaryStatistics sizes, boolean isImport) {
    long records = sizes.getSum();
    if (sizes.getMax() > MOST_RECORDS) {
      return new Problem(
          413,
          "an account that closes may have at most 500,000 posts, comments and follows, and this one has "
              + sizes.getMax()
              + ": delete some of its posts first");
    }
    if (records > MOST_RECORDS && !isImport) {
      return new Problem(
          413,
          "the accounts that one request closes may have at most 500,000 posts, comments and follows together: send the closes one at a time");
    }
    if (records <= FEW_RECORDS) {
      return null;
    }
    long now = node.host().nanoTime();
    long latest = now + MOST_AHEAD.toNanos();
    long before =
        node.closesDoneAt()
            .getAndUpdate(doneAt ->
                doneAt > latest ? doneAt : Math.max(doneAt, now) + records * NANOS_PER_RECORD);
    return before > latest
        ? new Problem(429, "other large accounts are being closed: send the request again")
        : null;
  }

  private static long[] closersIn(EventBatch.Part part) {
    LongSet actors = new LongLinkedOpenHashSet();
    EventView event = new EventView();
    for (var in = new ByteReader(part.events().array(), 0, part.events().size());
        in.hasRemaining(); ) {
      if (event.wrapNext(in).type() == EventType.CLOSE) {
        actors.add(event.actor());
      }
    }
    return actors.toLongArray();
  }
}
