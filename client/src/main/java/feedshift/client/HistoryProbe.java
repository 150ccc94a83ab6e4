package feedshift.client;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Learns the cluster's history for a 409 that another process got, by repeating the refused read.
 * Without it, that 409 would count for all that a further restore loses. Thread-safe.
 */
final class HistoryProbe {
  static final String PATH = "/v1/restaurants/0/rating";

  /** A later answer may come from after a further restore. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Transport transport;
  private CompletableFuture<String> latest = CompletableFuture.completedFuture("");

  HistoryProbe(Transport transport) {
    this.transport = transport;
  }

  /** It does not wait. All who ask while a read is under way share it. */
  synchronized CompletableFuture<String> ask(String token) {
    if (latest.isDone()) {
      latest =
          OwnThreads.call(() -> RefusedTokens.historyIn(transport.read(PATH, token)), PATIENCE)
              .exceptionally(failure -> "unanswered");
    }
    return latest;
  }
}
