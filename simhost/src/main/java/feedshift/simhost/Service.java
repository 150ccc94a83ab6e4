package feedshift.simhost;

import feedshift.runtime.Handler;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.util.function.Consumer;

/** A served method, from the bytes of a request to those of its answer. */
record Service<Q, R>(Method<Q, R> method, Handler<Q, R> handler) {
  @SuppressWarnings("FutureReturnValueIgnored")
  void handle(int from, byte[] request, Consumer<byte[]> onAnswer, Consumer<Refused> onRefusal) {
    try {
      handler
          .handle(from, method.request().decode(request))
          .thenApply(method.answer()::encode)
          .whenComplete((answer, failure) -> {
            if (failure == null) {
              onAnswer.accept(answer);
            } else {
              onRefusal.accept(Refused.forFailure(method, failure));
            }
          });
    } catch (RuntimeException e) {
      onRefusal.accept(Refused.forFailure(method, e));
    }
  }
}
