package feedshift.gateway.routing;

import feedshift.core.api.ControlApi;
import feedshift.core.api.LogApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Asks every partition of one data center how far its own events are saved. */
public final class LogProbe {
  private static final Duration TIMEOUT = Duration.ofMillis(800);
  private static final Duration LATE = Duration.ofMillis(150);
  private static final Duration RETRY = Duration.ofMillis(50);
  private static final int MAJORITY = Layout.RAFT_REPLICAS / 2 + 1;

  private final Loop loop;
  private final RepeatedCalls repeated;
  private final Layout layout;
  private final Dc dc;
  private final boolean isAbroad;

  public LogProbe(Loop loop, Layout layout, Dc dc, boolean isAbroad) {
    this.loop = loop;
    this.layout = layout;
    this.dc = dc;
    this.isAbroad = isAbroad;
    repeated = new RepeatedCalls(loop, TIMEOUT, RETRY);
  }

  /**
   * Gets, for each partition, a position that holds all that was acknowledged before this call. It
   * keeps trying until it has them.
   */
  public void take(Consumer<long[]> onPositions) {
    long[] positions = new long[layout.partitions()];
    Runnable answered =
        new Countdown(
            layout.partitions() + (isAbroad ? 1 : 0), () -> onPositions.accept(positions));
    for (int number = 0; number < layout.partitions(); number++) {
      int partition = number;
      askMajority(
          layout.logReplicas(dc, partition),
          LogApi.SAVED,
          new LogApi.SavedQuery(partition),
          answers -> {
            positions[partition] =
                answers.stream().mapToLong(LogApi.Saved::homePosition).max().orElseThrow();
            answered.run();
          });
    }
    if (isAbroad) {
      // Events cross only in their home's cuts, so without its control that side is as good as
      // gone.
      askMajority(
          layout.nodes(dc, Role.CONTROL),
          ControlApi.VISIBLE,
          new ControlApi.VisibleQuery(Long.MAX_VALUE, null),
          _ -> answered.run());
    }
  }

  /** Asks a majority, and the last replica too if they are late. Each is asked until it answers. */
  private <Q, R> void askMajority(
      int[] replicas, Method<Q, R> method, Q query, Consumer<List<R>> onAnswers) {
    List<R> answers = new ArrayList<>();
    int first = loop.random().nextInt(replicas.length);
    for (int i = 0; i < MAJORITY; i++) {
      ask(replicas, (first + i) % replicas.length, method, query, answers, onAnswers);
    }
    int spare = (first + MAJORITY) % replicas.length;
    loop.schedule(LATE, () -> ask(replicas, spare, method, query, answers, onAnswers));
  }

  private <Q, R> void ask(
      int[] replicas,
      int seat,
      Method<Q, R> method,
      Q query,
      List<R> answers,
      Consumer<List<R>> onAnswers) {
    repeated.ask(
        replicas,
        seat,
        method,
        query,
        () -> answers.size() < MAJORITY,
        answer -> {
          answers.add(answer);
          if (answers.size() == MAJORITY) {
            onAnswers.accept(answers);
          }
        });
  }
}
