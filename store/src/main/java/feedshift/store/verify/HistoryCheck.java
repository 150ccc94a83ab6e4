package feedshift.store.verify;

import feedshift.core.api.Cut;
import feedshift.core.api.LogApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Host;
import feedshift.runtime.Method;
import feedshift.store.copies.Copies;
import feedshift.store.copies.CutHistory;
import feedshift.store.copies.Mark;
import feedshift.store.copies.ShardReplica;
import feedshift.store.copies.StoreNode;
import feedshift.store.fetch.LogClient;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares with the log each copy that may have outlived its history: one that an earlier run has
 * saved, or that is ahead of control. Until it passes, it goes to no cut. Each step checks only the
 * streams that it moves, so it would miss a copy that has other events at the very same positions.
 *
 * <p>Every readable copy is also compared once in each era, and until then answers no read that
 * names the era.
 */
public final class HistoryCheck {
  /** Control may only be behind the log, and then catches up well within this time. */
  private static final long AHEAD_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** How often one partition is compared, in case a log replica's call for that was lost. */
  private static final long SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A log that takes longer is short, which control finds out. */
  private static final long COMPARE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private record Proof(ShardReplica copy, long era) {}

  private final Host host;
  private final Layout layout;
  private final Copies copies;
  private final CutHistory cuts;
  private final LogClient log;

  /** The copies that wait for their check, and since when. */
  private final Map<ShardReplica, Long> waiting = new LinkedHashMap<>();

  /** The comparisons for an era that are under way. */
  private final Set<Proof> proofs = new HashSet<>();

  /** False until every copy has been put up for a check: at the start, and after a bad sample. */
  private boolean areAllListed;

  private boolean isChecking;
  private long sampledAt;
  private int samples;

  public HistoryCheck(StoreNode node, Copies copies, CutHistory cuts, LogClient log) {
    host = node.host();
    layout = node.layout();
    this.copies = copies;
    this.cuts = cuts;
    this.log = log;
  }

  /**
   * Call before any copy advances, once the saved ones are open.
   *
   * @param nowNanos when control last answered, since its silence says nothing about a copy
   */
  public void run(@Nullable Cut newest, long nowNanos) {
    if (newest == null) {
      return;
    }
    for (ShardReplica copy : copies.all()) {
      if (!CutHistory.holds(newest, copy.positions) || (!areAllListed && hasEvents(copy))) {
        waiting.putIfAbsent(copy, nowNanos);
        cuts.holdBack(copy);
      }
    }
    if (!areAllListed || nowNanos - sampledAt > SAMPLE_NANOS) {
      sampledAt = nowNanos;
      sample(samples++ % layout.partitions());
    }
    areAllListed = true;

    List<ShardReplica> due = new ArrayList<>();
    waiting.forEach((copy, since) -> {
      if (copy.isClosed() || CutHistory.holds(newest, copy.positions)) {
        due.add(copy);
      } else if (nowNanos - since > AHEAD_NANOS) {
        copies.damaged(copy, new DamagedData("it holds events that are in no cut"));
      }
    });
    if (!isChecking && !due.isEmpty()) {
      due.forEach(waiting::remove);
      check(due);
    }
  }

  /**
   * Compares the readable copies that are not proven in an era. They go on applying cuts meanwhile.
   */
  public void proveIn(long era) {
    List<ShardReplica> due = new ArrayList<>();
    for (ShardReplica copy : copies.all()) {
      if (copy.appliedCut() >= 0
          && !copy.isProvenIn(era)
          && !proofs.contains(new Proof(copy, era))) {
        due.add(copy);
      }
    }
    // A copy that stands elsewhere in the log may get no answer, which must not hold up the rest.
    due.stream()
        .collect(Collectors.groupingBy(ShardReplica::appliedCut))
        .values()
        .forEach(alike -> prove(alike, era));
  }

  private void prove(List<ShardReplica> alike, long era) {
    // Reading a mark may fail, and the next round must then try again.
    var queries = queriesFor(alike);
    alike.forEach(copy -> proofs.add(new Proof(copy, era)));
    // It never gives up, so it ends only once each copy has passed or is closed.
    compare(
        queries,
        () -> true,
        () -> {
          for (ShardReplica copy : alike) {
            proofs.remove(new Proof(copy, era));
            if (!copy.isClosed()) {
              copy.noteProvenIn(era);
            }
          }
        });
  }

  /** Puts up a copy that has been opened on another node's files. */
  public void add(ShardReplica copy) {
    waiting.put(copy, host.nanoTime());
    cuts.holdBack(copy);
  }

  /** Live copies have the same events, so one of them speaks for all. */
  private void sample(int partition) {
    ShardReplica copy =
        copies.all().stream()
            .filter(each -> each.isLive && each.step == null)
            .findAny()
            .orElse(null);
    if (copy == null) {
      return;
    }
    Mark mark = Mark.of(copy.store, layout);
    if (isKnown(mark, partition)) {
      int sample = samples;
      log.checksums(
          queryOf(mark, partition),
          () -> sample == samples,
          found -> {
            if (!matches(mark, partition, found)) {
              areAllListed = false;
            }
          },
          () -> {});
    }
  }

  /** A log replica has started. Copies go on meanwhile, since that is mostly a plain restart. */
  public void compareLive(int partition, CompletableFuture<Method.None> done) {
    Map<LogApi.ChecksumsQuery, Map<ShardReplica, Mark>> queries = new LinkedHashMap<>();
    copies.all().stream()
        .filter(copy -> copy.isLive || copy.appliedCut() >= 0)
        .forEach(copy -> addQuery(queries, copy, Mark.of(copy.store, layout), partition));
    long start = host.nanoTime();
    compare(
        queries, () -> host.nanoTime() - start < COMPARE_NANOS, () -> done.complete(Method.NONE));
  }

  private void addQuery(
      Map<LogApi.ChecksumsQuery, Map<ShardReplica, Mark>> queries,
      ShardReplica copy,
      Mark mark,
      int partition) {
    if (isKnown(mark, partition)) {
      queries.computeIfAbsent(queryOf(mark, partition), _ -> new LinkedHashMap<>()).put(copy, mark);
    }
  }

  private boolean isKnown(Mark mark, int partition) {
    return Arrays.stream(Dc.values())
        .anyMatch(home -> mark.checksum(layout.stream(home, partition)) != 0);
  }

  private static LogApi.ChecksumsQuery queryOf(Mark mark, int partition) {
    return new LogApi.ChecksumsQuery(partition, LogApi.Place.of(mark.positions(), partition));
  }

  private static boolean hasEvents(ShardReplica copy) {
    return Arrays.stream(copy.positions).sum() > 0;
  }

  /** They are released together, so that they can share their replay. */
  private void check(List<ShardReplica> due) {
    var queries = queriesFor(due);
    isChecking = true;
    compare(
        queries,
        () -> true,
        () -> {
          isChecking = false;
          due.stream().filter(copy -> !waiting.containsKey(copy)).forEach(cuts::release);
        });
  }

  private Map<LogApi.ChecksumsQuery, Map<ShardReplica, Mark>> queriesFor(List<ShardReplica> due) {
    Map<LogApi.ChecksumsQuery, Map<ShardReplica, Mark>> queries = new LinkedHashMap<>();
    for (ShardReplica copy : due) {
      if (copy.isClosed()) {
        continue;
      }
      Mark mark = Mark.of(copy.store, layout);
      for (int partition = 0; partition < layout.partitions(); partition++) {
        addQuery(queries, copy, mark, partition);
      }
    }

    return queries;
  }

  /** Discards the copies whose marks differ from the log. */
  private void compare(
      Map<LogApi.ChecksumsQuery, Map<ShardReplica, Mark>> queries,
      BooleanSupplier isWanted,
      Runnable then) {
    int[] open = {queries.size() + 1};
    Runnable answered =
        () -> {
          if (--open[0] == 0) {
            then.run();
          }
        };
    queries.forEach((query, marks) ->
        log.checksums(
            query,
            () ->
                isWanted.getAsBoolean()
                    && !marks.keySet().stream().allMatch(ShardReplica::isClosed),
            found -> {
              marks.forEach((copy, mark) -> {
                if (!matches(mark, query.partition(), found)) {
                  copies.discard(copy, Mark.otherEvents());
                }
              });
              answered.run();
            },
            answered));
    answered.run();
  }

  private boolean matches(Mark mark, int partition, LogApi.Checksums found) {
    return Arrays.stream(Dc.values())
        .noneMatch(
            home -> Mark.differ(mark.checksum(layout.stream(home, partition)), found.of(home)));
  }
}
