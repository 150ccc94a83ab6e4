package feedshift.gateway.read;

import feedshift.core.api.ViewApi;
import feedshift.core.config.View;
import feedshift.gateway.http.Problem;
import feedshift.gateway.node.Exchange;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.status.StatusBoard;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets one loop's reads use an optional view only once it serves. Before it says that one does not,
 * it asks control again, since another gateway may have answered from the view a moment ago.
 */
final class ViewGate {
  /** Apps that ask for a view which is off must not flood control. */
  private static final Duration BETWEEN_CALLS = Duration.ofMillis(50);

  private static final int MOST_WAITING = 1024;

  private record Waiting(Exchange exchange, View view, Runnable read) {}

  private final GatewayNode node;
  private final Loop loop;
  private final List<Waiting> waiting = new ArrayList<>();
  private boolean isAsking;

  ViewGate(GatewayNode node, Loop loop) {
    this.node = node;
    this.loop = loop;
  }

  /** Starts the read, or else fails the exchange or throws a {@link Problem}. */
  void pass(Exchange exchange, View view, Runnable read) {
    StatusBoard.Seen seen = node.status().latest();
    if (seen != null && seen.status().of(view).phase() == ViewApi.Phase.SERVING) {
      read.run();
      return;
    }
    if (waiting.size() == MOST_WAITING) {
      throw new Problem(503, "too many reads wait to learn whether the view " + view + " serves");
    }
    waiting.add(new Waiting(exchange, view, read));
    if (!isAsking) {
      ask();
    }
  }

  private void ask() {
    isAsking = !waiting.isEmpty();
    if (isAsking) {
      List<Waiting> asked = List.copyOf(waiting);
      waiting.clear();
      node.status()
          .refresh(
              loop,
              refusal -> {
                loop.schedule(BETWEEN_CALLS.plusMillis(node.layout().slackMillis()), this::ask);
                asked.forEach(read -> settle(read, refusal == null));
              });
    }
  }

  private void settle(Waiting read, boolean hasHeard) {
    StatusBoard.Seen seen = node.status().latest();
    if (seen == null || !hasHeard) {
      read.exchange.fail(
          new Problem(503, "control did not say whether the view " + read.view + " serves"));
      return;
    }
    String need = "this read needs the view " + read.view;
    switch (seen.status().of(read.view).phase()) {
      case SERVING -> read.read.run();
      case OFF ->
          read.exchange.fail(
              new Problem(
                  501,
                  need
                      + ", which is off. An operator can run: feedshift views enable "
                      + read.view));
      case BUILDING, VERIFYING ->
          read.exchange.fail(new Problem(501, need + ", which is still being built"));
    }
  }
}
