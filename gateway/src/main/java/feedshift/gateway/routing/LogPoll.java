package feedshift.gateway.routing;

import feedshift.core.api.LogApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Questions to some log partitions, each of which a majority of its replicas must answer in time. A
 * leader's answer alone would not do, since it may have been deposed without knowing.
 */
public final class LogPoll {
  private static final Duration DEADLINE = Duration.ofSeconds(4);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY = Duration.ofMillis(100);
  private static final int MAJORITY = Layout.RAFT_REPLICAS / 2 + 1;

  private record Question(Dc dc, int partition) {}

  private final Layout layout;
  private final Loop loop;
  private final RepeatedCalls repeated;
  private final List<Question> open = new ArrayList<>();
  private final List<Runnable> calls = new ArrayList<>();
  private Runnable onAnswered = () -> {};
  private Consumer<String> onSilence = _ -> {};
  private Loop.Timer deadline = () -> {};
  private boolean isForLongReads;

  public LogPoll(Layout layout, Loop loop) {
    this.layout = layout;
    this.loop = loop;
    repeated = new RepeatedCalls(loop, TIMEOUT, RETRY, this::refused);
  }

  /** Has the time start anew whenever a replica says that it is still working on its answer. */
  public LogPoll forLongReads() {
    isForLongReads = true;
    return this;
  }

  private void refused(Refused refusal) {
    if (isForLongReads && refusal.reason() == Refused.Reason.OVERLOADED) {
      startDeadline();
    }
  }

  /** Adds a question, at most one for a partition. Each replica's answer goes to the callback. */
  public <Q, R> void add(Dc dc, int partition, Method<Q, R> method, Q query, Consumer<R> onAnswer) {
    Question question = new Question(dc, partition);
    Runnable answered = new Countdown(MAJORITY, () -> close(question));
    open.add(question);
    int[] replicas = layout.logReplicas(dc, partition);
    for (int place = 0; place < replicas.length; place++) {
      int seat = place;
      calls.add(() ->
          repeated.ask(
              replicas,
              seat,
              method,
              query,
              () -> open.contains(question),
              onAnswer.andThen(_ -> answered.run())));
    }
  }

  /** Adds the question how far each stream of some homes is saved. The answers raise the array. */
  public void addSaved(List<Dc> homes, long[] saved) {
    for (Dc home : homes) {
      for (int partition = 0; partition < layout.partitions(); partition++) {
        int stream = layout.stream(home, partition);
        add(
            home,
            partition,
            LogApi.SAVED,
            new LogApi.SavedQuery(partition),
            answer -> saved[stream] = Math.max(saved[stream], answer.homePosition()));
      }
    }
  }

  /** Asks the questions, and calls one of the two. {@code onSilence} is told who did not answer. */
  public void run(Runnable onAnswered, Consumer<String> onSilence) {
    this.onAnswered = onAnswered;
    this.onSilence = onSilence;
    startDeadline();
    calls.forEach(Runnable::run);
  }

  private void startDeadline() {
    deadline.cancel();
    deadline =
        loop.schedule(
            DEADLINE,
            () -> {
              Question first = open.getFirst();
              open.clear();
              onSilence.accept("log partition " + first.partition + " of the " + first.dc);
            });
  }

  private void close(Question question) {
    open.remove(question);
    if (open.isEmpty()) {
      deadline.cancel();
      onAnswered.run();
    }
  }
}
