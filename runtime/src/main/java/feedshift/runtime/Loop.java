package feedshift.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One thread that owns some state. Only {@link #execute} may be called from other threads. A task
 * or callback that throws crashes the node.
 */
public interface Loop extends Executor {
  /** A scheduled task. */
  interface Timer {
    void cancel();
  }

  /** Which of a loop's two connections to a node carries a call. */
  enum Lane {
    /** The one that {@link #call} and {@link #send} use. */
    CALLS,
    /** One for backlogs and copies, so that no ordinary call waits behind their bytes. */
    BULK
  }

  /** Receives the outcome of a call on the calling loop: exactly one method, exactly once. */
  interface Reply<R> {
    void answered(R answer);

    void refused(Refused refusal);

    /** A part of a {@link #transfer}'s answer has arrived, and more is to come. */
    default void arriving() {}

    static <R> Reply<R> of(Consumer<R> onAnswer, Consumer<Refused> onRefusal) {
      return new Reply<>() {
        @Override
        public void answered(R answer) {
          onAnswer.accept(answer);
        }

        @Override
        public void refused(Refused refusal) {
          onRefusal.accept(refusal);
        }
      };
    }
  }

  Timer schedule(Duration delay, Runnable task);

  RandomGenerator random();

  /**
   * Calls a node, connecting first if needed. Requests from one loop to one node arrive in order or
   * not at all. Those made in one turn of the loop share a packet. The reply never runs before this
   * method returns.
   */
  <Q, R> void call(int node, Method<Q, R> method, Q request, Duration timeout, Reply<R> reply);

  /**
   * Like {@link #call}, for an answer that may be large. It is judged by its {@link Progress}, so a
   * narrow link only makes it slow: it times out once nothing of its answer, or of those ahead of
   * it, has arrived for {@code patience}. Requests keep their order only within a lane.
   */
  <Q, R> void transfer(
      Lane lane, int node, Method<Q, R> method, Q request, Duration patience, Reply<R> reply);

  /** Like {@link #call}, but the handler's answer is not sent back, and a loss is not reported. */
  <Q> void send(int node, Method<Q, ?> method, Q request);

  /**
   * Soon opens a connection to the node, and keeps it open and in use, so that no call pays for
   * connecting.
   */
  void keepWarm(Lane lane, int node);

  default void keepWarm(int node) {
    keepWarm(Lane.CALLS, node);
  }

  default <Q, R> void call(
      int node,
      Method<Q, R> method,
      Q request,
      Duration timeout,
      Consumer<R> onAnswer,
      Consumer<Refused> onRefusal) {
    call(node, method, request, timeout, Reply.of(onAnswer, onRefusal));
  }

  /** A {@link #transfer} in the lane for bulk. */
  default <Q, R> void transfer(
      int node,
      Method<Q, R> method,
      Q request,
      Duration patience,
      Consumer<R> onAnswer,
      Consumer<Refused> onRefusal) {
    transfer(Lane.BULK, node, method, request, patience, Reply.of(onAnswer, onRefusal));
  }

  /** Runs the task after each period, for ever. */
  default void every(Duration period, Runnable task) {
    schedule(
        period,
        () -> {
          task.run();
          every(period, task);
        });
  }

  /** Runs {@code work} on other threads, and then one of the callbacks on this loop. */
  default <T> void offload(
      Executor threads,
      Supplier<T> work,
      Consumer<T> onDone,
      Consumer<RuntimeException> onFailure) {
    threads.execute(() -> {
      try {
        T result = work.get();
        execute(() -> onDone.accept(result));
      } catch (RuntimeException e) {
        execute(() -> onFailure.accept(e));
      }
    });
  }
}
