package feedshift.log.serve;

import feedshift.log.partition.MirrorApi.Pulled;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;

/**
 * Where each caller's last pull of one stream ends, so that it can ask for the next events before
 * it has that answer. The caller checks where an answer starts. Safe on any thread.
 */
final class PullCursors {
  private final Map<Integer, CompletableFuture<Long>> ends = new ConcurrentHashMap<>();

  /** Reads from the position, or from where the caller's last pull ends. */
  CompletableFuture<Pulled> serve(
      int caller,
      long position,
      boolean followsLast,
      LongFunction<CompletableFuture<Pulled>> readFrom) {
    CompletableFuture<Long> lastEnd = followsLast ? ends.get(caller) : null;
    CompletableFuture<Pulled> answer =
        lastEnd == null ? readFrom.apply(position) : lastEnd.thenCompose(readFrom::apply);
    ends.put(caller, answer.thenApply(pulled -> pulled.from() + pulled.count()));
    return answer;
  }
}
