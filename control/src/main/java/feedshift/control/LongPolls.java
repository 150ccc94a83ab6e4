package feedshift.control;

import feedshift.runtime.Refused;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/** Calls that wait for news, one for each calling node. Use it on one loop. */
final class LongPolls<Q, R> {
  /** With the time between two looks, a call waits at most 200 ms and the slack. */
  private static final long WAIT_MILLIS = 170;

  private record Poll<Q, R>(Q query, CompletableFuture<R> answer, long deadline) {}

  private final Map<Integer, Poll<Q, R>> waiting = new LinkedHashMap<>();
  private final long waitMillis;
  private final Predicate<Q> hasNews;
  private final Function<Q, R> news;

  LongPolls(long slackMillis, Predicate<Q> hasNews, Function<Q, R> news) {
    waitMillis = WAIT_MILLIS + slackMillis;
    this.hasNews = hasNews;
    this.news = news;
  }

  void add(int node, Q query, CompletableFuture<R> answer, long now) {
    Poll<Q, R> older = waiting.remove(node);
    if (older != null) {
      older.answer().complete(news.apply(older.query()));
    }
    if (hasNews.test(query)) {
      answer.complete(news.apply(query));
    } else {
      waiting.put(node, new Poll<>(query, answer, now + waitMillis));
    }
  }

  /** Answers the calls that have news or have waited long enough. */
  void answerDue(long now) {
    for (Iterator<Poll<Q, R>> polls = waiting.values().iterator(); polls.hasNext(); ) {
      Poll<Q, R> poll = polls.next();
      if (now >= poll.deadline() || hasNews.test(poll.query())) {
        polls.remove();
        poll.answer().complete(news.apply(poll.query()));
      }
    }
  }

  void refuseAll(Refused refusal) {
    waiting.values().forEach(poll -> poll.answer().completeExceptionally(refusal));
    waiting.clear();
  }
}
