package feedshift.gateway.server;

import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.node.RecentReads;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The {@link RecentReads} of another gateway, for as long as one is ready and has any. */
final class BorrowedReads {
  record Sample(List<String> uris) {}

  static final Method<Method.None, Sample> RECENT_READS =
      Method.of(250, "recent_reads", Method.None.class, Sample.class);

  private static final Duration TIMEOUT = Duration.ofMillis(500);
  private static final Duration ASK_EVERY = Duration.ofMillis(250);
  private static final int MOST_LENDERS = 3;

  private final Loop loop;
  private final int[] lenders;
  private List<String> uris = List.of();
  private boolean isClosed;

  BorrowedReads(GatewayNode node, Loop loop) {
    this.loop = loop;
    Layout layout = node.layout();
    int self = node.host().node();
    lenders =
        Arrays.stream(layout.nodes(node.dc(), Role.GATEWAY))
            .filter(other -> other != self)
            .filter(other -> layout.isWriteGateway(other) == layout.isWriteGateway(self))
            .limit(MOST_LENDERS)
            .toArray();
  }

  static void lendFrom(GatewayNode node) {
    node.host()
        .serve(
            RECENT_READS,
            (_, _) ->
                CompletableFuture.completedFuture(
                    new Sample(
                        node.isReady()
                            ? node.recentReads().sample(node.host().nanoTime())
                            : List.of())));
  }

  void start() {
    ask(0);
  }

  List<String> uris() {
    return uris;
  }

  /** How many reads the other gateway has served lately. */
  int served() {
    return uris.size() * RecentReads.ONE_IN;
  }

  void close() {
    isClosed = true;
    uris = List.of();
  }

  private void ask(int lender) {
    if (lender == lenders.length) {
      take(List.of());
      return;
    }
    loop.call(
        lenders[lender],
        RECENT_READS,
        Method.NONE,
        TIMEOUT,
        sample -> {
          if (sample.uris().isEmpty()) {
            ask(lender + 1);
          } else {
            take(sample.uris());
          }
        },
        _ -> ask(lender + 1));
  }

  private void take(List<String> sample) {
    if (!isClosed) {
      uris = sample;
      loop.schedule(ASK_EVERY, this::start);
    }
  }
}
