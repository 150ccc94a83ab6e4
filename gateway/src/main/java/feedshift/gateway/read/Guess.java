package feedshift.gateway.read;

import feedshift.runtime.Refused;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of calls that were made before the read was known to need them. Neither an answer nor
 * a failure has any effect unless the read adopts them.
 */
final class Guess<T> {
  private @Nullable T answer;
  private @Nullable Refused failure;
  private Consumer<T> onAnswer = _ -> {};
  private Consumer<Refused> onFailure = _ -> {};

  void answered(T given) {
    answer = given;
    onAnswer.accept(given);
  }

  void failed(Refused refusal) {
    failure = refusal;
    onFailure.accept(refusal);
  }

  /** A read then makes the calls again itself. */
  boolean hasFailed() {
    return failure != null;
  }

  /** Call it unless it has failed. */
  void adopt(Consumer<T> onAnswer, Consumer<Refused> onFailure) {
    this.onAnswer = onAnswer;
    this.onFailure = onFailure;
    if (answer != null) {
      onAnswer.accept(answer);
    }
  }
}
