package feedshift.store.fetch;

import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Chooses how a store node's calls to the log are timed. A replay's calls are transfers. A live
 * call has a fixed timeout, so that a slow way to one replica is left at once. But the narrow place
 * may be this node's own link, where a late answer would be fetched again and again. So after one
 * timeout, live calls are transfers too, for as long as they stay late.
 */
final class LogCalls {
  private final Loop loop;
  private boolean mayBeNarrow;
  private boolean hasBeenLate;

  LogCalls(Loop loop) {
    this.loop = loop;
  }

  /** Goes back to fixed timeouts, unless a live transfer has been late since the last review. */
  void review() {
    mayBeNarrow = hasBeenLate;
    hasBeenLate = false;
  }

  <Q, R> void start(
      int node,
      Method<Q, R> method,
      Q query,
      boolean isReplay,
      Duration timeout,
      Consumer<R> onAnswer,
      Consumer<Refused> onRefusal) {
    if (isReplay) {
      loop.transfer(node, method, query, timeout, onAnswer, onRefusal);
    } else if (mayBeNarrow) {
      Loop.Timer late = loop.schedule(timeout, () -> hasBeenLate = true);
      Consumer<R> answered = _ -> late.cancel();
      Consumer<Refused> refused = _ -> late.cancel();
      var reply = Loop.Reply.of(answered.andThen(onAnswer), refused.andThen(onRefusal));
      loop.transfer(Loop.Lane.CALLS, node, method, query, timeout, reply);
    } else {
      Consumer<Refused> refused = why -> mayBeNarrow |= why.reason() == Refused.Reason.TIMEOUT;
      loop.call(node, method, query, timeout, onAnswer, refused.andThen(onRefusal));
    }
  }
}
