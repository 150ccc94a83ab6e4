package feedshift.gateway.routing;

import feedshift.core.api.ControlApi;
import feedshift.core.api.LogApi;
import feedshift.core.api.StoreApi;
import feedshift.core.config.Role;
import feedshift.runtime.Method;
import java.util.List;
import java.util.function.Predicate;

/**
 * Which calls are <em>tied</em>: sent at once to one more replica than they need, so that a stall
 * of one costs nothing. Those are the three small calls that every page waits for. They are tied
 * only until their replicas have shown {@link Calm}.
 *
 * @param suffices whether the first answers spare the caller from asking again
 */
record Ties<R>(boolean areOn, Predicate<List<R>> suffices) {
  static <R> Ties<R> none() {
    return new Ties<>(false, _ -> true);
  }

  /** The machines of a cluster with hubs are short of time for messages already. */
  @SuppressWarnings("unchecked") // the method gives the answers' type
  static <R> Ties<R> of(Caller node, Method<?, R> method) {
    if (node.layout().nodes(node.dc(), Role.HUB).length > 0) {
      return none();
    }
    if (method.equals(LogApi.OWN_WRITES)) {
      return new Ties<>(
          true, answers -> LogApi.OwnWrites.areConclusive((List<LogApi.OwnWrites>) answers));
    }
    return new Ties<>(method.equals(StoreApi.FEED) || method.equals(ControlApi.VISIBLE), _ -> true);
  }
}
