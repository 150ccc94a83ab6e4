package feedshift.control;

import feedshift.core.api.DcState;
import feedshift.core.api.ShortTextReaders;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Stops the {@code refill} of an earlier release before it has set any log aside. That command
 * gives a reason only if its source does not serve, so it is told just that. Today's commands ask
 * for the whole state, and so never come here.
 */
record EarlierCommands(Layout layout, Loop loop, Dc dc) {
  private static final Duration TIMEOUT = Duration.ofMillis(700);

  ControlRole.LoopHandler<Method.None, DcState> around(
      ControlRole.LoopHandler<Method.None, DcState> handler) {
    return (from, none, answer) -> {
      if (from >= 0) {
        handler.handle(from, none, answer);
        return;
      }
      CompletableFuture<DcState> state = new CompletableFuture<>();
      handler.handle(from, none, state);
      var _ = state.thenCompose(this::forCommand).thenAccept(answer::complete);
    };
  }

  private CompletableFuture<DcState> forCommand(DcState state) {
    CompletableFuture<String> objection = CompletableFuture.completedFuture("");
    if (state.peerLineage() == 0 || DcState.isAbandoned(state.peerLineage())) {
      for (int node : layout.nodes(dc.other(), Role.LOG)) {
        objection =
            objection.thenCombine(
                ShortTextReaders.objectionTo(node, layout, loop, TIMEOUT).exceptionally(_ -> ""),
                (first, next) -> first.isEmpty() ? next : first);
      }
    }
    return objection.thenApply(why ->
        why.isEmpty()
            ? state
            : new DcState(
                state.version(),
                state.lineage(),
                DcState.Phase.FOUNDING,
                why,
                state.peerLineage(),
                state.isLinked(),
                state.refills()));
  }
}
