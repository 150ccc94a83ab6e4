package feedshift.gateway.stream;

import feedshift.core.api.Cut;
import feedshift.core.api.StreamApi;
import feedshift.core.config.Layout;
import feedshift.gateway.node.GatewayNode;
import feedshift.gateway.routing.HedgeTimer;
import feedshift.gateway.routing.HedgedCall;
import feedshift.gateway.routing.Replicas;
import feedshift.gateway.routing.Route;
import feedshift.runtime.Loop;
import feedshift.runtime.SecretHash;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** Asks the log, for many users in one call, which of them have saved writes that a cut lacks. */
final class RecentWriters {
  private final GatewayNode node;
  private final Replicas<StreamApi.WritersQuery, StreamApi.Writers> replicas;

  RecentWriters(GatewayNode node, Loop loop) {
    this.node = node;
    replicas = new Replicas<>(node, loop, new HedgeTimer(node.host(), loop), StreamApi.WRITERS);
  }

  /**
   * Gives a test that passes every such user of the partition, and perhaps some more. It passes all
   * if the log gives no answer, as one of a release before 0.13.0 does.
   */
  void ask(int partition, long[] users, Cut cut, Consumer<LongPredicate> onAnswer) {
    Layout layout = node.layout();
    long homePosition = cut.positions()[layout.stream(node.dc(), partition)];
    HedgedCall.majority(
        replicas,
        new Route(layout.logReplicas(node.dc(), partition)),
        node.host().node(),
        new StreamApi.WritersQuery(partition, users, homePosition),
        answers -> {
          LongSet writers = SecretHash.newSet();
          answers.forEach(answer -> Arrays.stream(answer.users()).forEach(writers::add));
          onAnswer.accept(writers::contains);
        },
        _ -> onAnswer.accept(_ -> true));
  }
}
