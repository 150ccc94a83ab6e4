package feedshift.runtime;

import java.util.concurrent.CompletableFuture;

/** The serving side of a {@link Method}. */
@FunctionalInterface
public interface Handler<Q, R> {
  /**
   * Answers one request. The future may complete on any thread. A {@link Refused}, thrown or as the
   * future's failure, reaches the caller as it is; any other failure is logged and reaches the
   * caller as {@link Refused.Reason#FAILED}.
   */
  CompletableFuture<R> handle(int from, Q request);
}
