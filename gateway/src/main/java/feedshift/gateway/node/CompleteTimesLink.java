package feedshift.gateway.node;

import feedshift.core.api.CatchUpTimes;
import feedshift.core.api.CompleteTimes;
import feedshift.core.api.DcApi;
import feedshift.core.api.DcApi.CompleteAt;
import feedshift.core.config.Layout;
import feedshift.core.config.Role;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Leaves a gateway's {@link CompleteTimes} and {@link CatchUpTimes} with each control replica,
 * where a gateway that starts later finds them. Every doubt about how long a message took makes a
 * time older.
 */
final class CompleteTimesLink {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration RETRY = Duration.ofMillis(100);
  private static final int MAJORITY = Layout.RAFT_REPLICAS / 2 + 1;

  /** The gateway's own knowledge. Its times are by this node's clock. */
  interface Owner {
    @Nullable CompleteTimes completeTimes();

    @Nullable CatchUpTimes catchUpTimes();

    void heard(CompleteTimes known);

    void heard(CatchUpTimes known);
  }

  /** A replica's last answer, with its arrival and its times by this node's clock. */
  private record Word(
      long stamp,
      long arrivedMillis,
      @Nullable CompleteTimes times,
      @Nullable CatchUpTimes catchUp) {}

  private final GatewayNode node;
  private final Loop loop;
  private final Owner owner;
  private final Map<Integer, Word> words = new TreeMap<>();
  private volatile boolean hasHeardMajority;

  CompleteTimesLink(GatewayNode node, Loop loop, Owner owner) {
    this.node = node;
    this.loop = loop;
    this.owner = owner;
  }

  /** Call once, on the loop. */
  void start() {
    for (int replica : node.layout().nodes(node.dc(), Role.CONTROL)) {
      compareWith(replica);
    }
  }

  /** Thread-safe. */
  boolean hasHeardMajority() {
    return hasHeardMajority;
  }

  private void compareWith(int replica) {
    Word last = words.get(replica);
    CompleteTimes times = owner.completeTimes();
    CatchUpTimes catchUp = owner.catchUpTimes();
    long askedMillis = millis();

    loop.call(
        replica,
        DcApi.COMPLETE_AT,
        last == null
            ? new CompleteAt(0)
            : new CompleteAt(
                0,
                last.stamp,
                times == null ? null : times.before(last.arrivedMillis),
                catchUp == null ? null : catchUp.before(last.arrivedMillis)),
        PERIOD,
        answer -> {
          CompleteTimes ages = answer.ages();
          words.put(
              replica,
              new Word(
                  answer.stamp(),
                  millis(),
                  ages == null ? null : ages.before(askedMillis),
                  answer.catchUp() == null ? null : answer.catchUp().before(askedMillis)));
          heard();
          loop.schedule(PERIOD, () -> compareWith(replica));
        },
        _ -> retry(replica));
  }

  private void retry(int replica) {
    loop.schedule(hasHeardMajority ? PERIOD : RETRY, () -> compareWith(replica));
  }

  private void heard() {
    if (words.size() < MAJORITY) {
      return;
    }
    List<CompleteTimes> known =
        words.values().stream().map(Word::times).filter(Objects::nonNull).toList();
    if (!known.isEmpty()) {
      owner.heard(
          new CompleteTimes(
              median(known, CompleteTimes::abroad).abroad(),
              median(known, times -> times.ticks()[0]).ticks(),
              median(known, times -> times.awaitedTicks()[0]).ticksAlone()));
    }
    words.values().stream()
        .map(Word::catchUp)
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(CatchUpTimes::servesUntil))
        .ifPresent(owner::heard);
    hasHeardMajority = true;
  }

  /**
   * One replica may have been away for long, or have restarted with a wrong clock. Of two, the
   * older counts.
   */
  private static CompleteTimes median(
      List<CompleteTimes> known, ToLongFunction<CompleteTimes> time) {
    return known.stream()
        .sorted(Comparator.comparingLong(time))
        .toList()
        .get((known.size() - 1) / 2);
  }

  private long millis() {
    return Math.floorDiv(node.host().nanoTime(), 1_000_000);
  }
}
