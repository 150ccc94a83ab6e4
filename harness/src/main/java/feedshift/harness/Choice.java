package feedshift.harness;

import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/** Which of a data center's gateways a {@link Client} prefers. They are known by their places. */
interface Choice {
  /** Prefers none. */
  Choice ANY = new Choice() {};

  /** Each gateway's rank for one request. The lowest is the best. */
  default IntUnaryOperator ranks() {
    return _ -> 0;
  }

  /** How many of so many gateways are meant for these requests. */
  default int sharers(int gateways) {
    return gateways;
  }

  /** Whether to call the gateway now, and pass the answer to {@link #heard}. */
  default boolean isDueACheck(int gateway) {
    return false;
  }

  default void foundDown(int gateway) {}

  default void heard(int gateway, Answer answer) {}

  /**
   * Decides within a rank, where the lowest is the best. Takes this client's open requests there.
   */
  default long cost(int gateway, int openRequests) {
    return openRequests;
  }

  /** Takes note of a request, and gives what takes its answer. */
  default Consumer<Answer> began(int gateway) {
    return _ -> {};
  }
}
