package feedshift.core.api;

import feedshift.core.config.Layout;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Finds log nodes of releases up to 0.9.0. They would misread the short texts of a data center that
 * has run a later release alone, so it is no source for their refill.
 */
public final class ShortTextReaders {
  private ShortTextReaders() {}

  /** Gives why a log node must not copy this log, or empty. It fails if the node is silent. */
  public static CompletableFuture<String> objectionTo(
      int node, Layout layout, Loop loop, Duration timeout) {
    if (layout.config().beganWithShortTexts()) {
      return CompletableFuture.completedFuture("");
    }
    CompletableFuture<ErasureApi.LogReport> report = new CompletableFuture<>();
    loop.execute(() ->
        loop.call(
            node,
            ErasureApi.LOG,
            ErasureApi.Orders.none(layout.streams()),
            timeout,
            report::complete,
            report::completeExceptionally));
    return report.thenApply(it ->
        it.readsShortTexts()
            ? ""
            : "%s runs a release before 0.9.1, which would misread its log: upgrade the %s first"
                .formatted(layout.nameOf(node), layout.node(node).dc()));
  }
}
