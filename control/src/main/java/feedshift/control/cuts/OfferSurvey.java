package feedshift.control.cuts;

import feedshift.control.ledger.PeerApi.HomeCut;
import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.Saved;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Loop;
import feedshift.runtime.Method;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Asks the log how far earlier cuts can have reached, for a control that may be on old disks. No
 * cut took more than some replica had offered. See journal/first-cut-of-an-era.md.
 */
public final class OfferSurvey {
  /** Has another control node ask a log replica, for a leader that cannot call it. */
  public static final Method<Question, Saved> RELAY =
      Method.of(300, "relay_saved", Question.class, Saved.class);

  public record Question(int replica, int partition) {}

  private static final Duration TIMEOUT = Duration.ofMillis(1500);
  private static final Duration RETRY = Duration.ofMillis(50);

  /**
   * How long a partition's third replica is awaited, if its word could make the cut much smaller.
   */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private static final long FEW_EVENTS = 500;

  private final Loop loop;
  private final Layout layout;
  private final Dc dc;
  private final int[] followers;
  private final Consumer<HomeCut> onDone;

  /** For each partition, the answers by seat. */
  private final List<Map<Integer, Saved>> answers;

  /** The partitions whose third replica has been awaited for long enough. */
  private final BitSet givenUp = new BitSet();

  private boolean isOver;

  /** {@code onDone} gets positions that are committed, and that hold every earlier cut. */
  public OfferSurvey(Loop loop, Layout layout, int leader, Consumer<HomeCut> onDone) {
    this.loop = loop;
    this.layout = layout;
    dc = layout.node(leader).dc();
    followers = Arrays.stream(layout.nodes(dc, Role.CONTROL)).filter(n -> n != leader).toArray();
    this.onDone = onDone;
    answers =
        Stream.<Map<Integer, Saved>>generate(HashMap::new).limit(layout.partitions()).toList();
  }

  public void start() {
    for (int partition = 0; partition < layout.partitions(); partition++) {
      for (int seat = 0; seat < seatsOf(partition); seat++) {
        ask(partition, seat, 0);
      }
    }
  }

  public void stop() {
    isOver = true;
  }

  /** Answers {@link #RELAY}. */
  public static void relay(Loop loop, Question question, CompletableFuture<Saved> answer) {
    loop.call(
        question.replica(),
        LogApi.SAVED,
        new LogApi.SavedQuery(question.partition()),
        TIMEOUT,
        answer::complete,
        answer::completeExceptionally);
  }

  /**
   * Every second attempt goes through a follower, in case only the route to the replica is broken.
   */
  private void ask(int partition, int seat, int attempt) {
    if (isOver) {
      return;
    }
    Consumer<Saved> onAnswer = saved -> note(partition, seat, saved);
    Consumer<Refused> onRefusal =
        _ -> loop.schedule(RETRY, () -> ask(partition, seat, attempt + 1));
    int replica = layout.logReplicas(dc, partition)[seat];
    if (attempt % 2 == 0 || followers.length == 0) {
      loop.call(
          replica, LogApi.SAVED, new LogApi.SavedQuery(partition), TIMEOUT, onAnswer, onRefusal);
    } else {
      int follower = followers[attempt / 2 % followers.length];
      loop.call(follower, RELAY, new Question(replica, partition), TIMEOUT, onAnswer, onRefusal);
    }
  }

  private void note(int partition, int seat, Saved saved) {
    answers.get(partition).put(seat, saved);
    if (hasMajority(partition)) {
      loop.schedule(PATIENCE, () -> giveUp(partition));
    }
    endIfAnswered();
  }

  private void giveUp(int partition) {
    givenUp.set(partition);
    endIfAnswered();
  }

  private void endIfAnswered() {
    if (!isOver && IntStream.range(0, layout.partitions()).allMatch(this::isAnswered)) {
      isOver = true;
      onDone.accept(
          new HomeCut(IntStream.range(0, layout.partitions()).mapToLong(this::reachOf).toArray()));
    }
  }

  private boolean isAnswered(int partition) {
    long withheld = most(partition, Saved::homePosition) - most(partition, Saved::offered);
    return hasAllAnswers(partition)
        || (hasMajority(partition) && (givenUp.get(partition) || withheld <= FEW_EVENTS));
  }

  private boolean hasMajority(int partition) {
    return answers.get(partition).size() > seatsOf(partition) / 2;
  }

  /** A silent replica may have offered all that is saved, of which any majority knows. */
  private long reachOf(int partition) {
    return most(partition, hasAllAnswers(partition) ? Saved::offered : Saved::homePosition);
  }

  private boolean hasAllAnswers(int partition) {
    return answers.get(partition).size() == seatsOf(partition);
  }

  private long most(int partition, ToLongFunction<Saved> position) {
    return answers.get(partition).values().stream().mapToLong(position).max().orElse(0);
  }

  private int seatsOf(int partition) {
    return layout.logReplicas(dc, partition).length;
  }
}
