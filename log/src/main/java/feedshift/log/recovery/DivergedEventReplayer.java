package feedshift.log.recovery;

import feedshift.consensus.group.Retention;
import feedshift.consensus.segment.ClosedLog;
import feedshift.core.api.DcState;
import feedshift.core.api.LogApi;
import feedshift.log.partition.Partition;
import feedshift.runtime.Disk;
import feedshift.runtime.LeaderFinder;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * After a refill, saves again the events that only this node's {@link OldLog}s of one partition
 * hold. They go to the leader as a restore does, which ignores repeats. So every node can do it,
 * and one that crashes just starts over. Entries that the old group went on without follow once the
 * {@link RefillBarrier} is passed, as {@link CutOffEvents}.
 */
public final class DivergedEventReplayer {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY = Duration.ofMillis(100);
  private static final Duration READ_RETRY = Duration.ofSeconds(1);

  private final Partition partition;
  private final Loop loop;
  private final LongFunction<CurrentLog> logOfLineage;
  private final Retention retention;
  private final CutOffEvents cutOff;
  private final int[] replicas;
  private final LeaderFinder leader;
  private final List<OldLog> pending = new CopyOnWriteArrayList<>();

  /** The data center's, or 0 until it serves. */
  private long lineage;

  public DivergedEventReplayer(
      Partition partition,
      Loop loop,
      List<String> folders,
      LongFunction<CurrentLog> logOfLineage,
      Retention retention,
      CutOffEvents cutOff) {
    this.partition = partition;
    this.loop = loop;
    this.logOfLineage = logOfLineage;
    this.retention = retention;
    this.cutOff = cutOff;
    replicas = partition.layout().logReplicas(partition.home(), partition.number());
    leader = new LeaderFinder(replicas);
    folders.forEach(name -> pending.add(new OldLog(partition, name)));
  }

  /** Whether the log has all that these old logs hold. Safe on any thread. */
  boolean isDone() {
    return pending.isEmpty();
  }

  /** Whether an old log here waits for an operator. Safe on any thread. */
  public boolean isStuck() {
    return pending.stream().anyMatch(old -> !old.state().obstacle().isEmpty());
  }

  /** Takes an operator's orders, and tells what is left. Safe on any thread. */
  public List<LogApi.OldLog> follow(LogApi.OldLogOrders orders) {
    pending.forEach(old -> old.follow(orders));
    return pending.stream().map(OldLog::state).toList();
  }

  /** Those of a node's old logs of a partition. Safe on any thread. */
  public static ServedMark.Marks marksOn(Disk disk, int partition) {
    synchronized (disk) {
      return new ServedMark.Marks(
          OldLogFolders.allOf(disk, partition).stream()
              .map(name -> ServedMark.readIn(disk.folder(name)))
              .filter(Objects::nonNull)
              .toList());
    }
  }

  /** It renames the folder, which a read of its mark would then create again. */
  private void finish(OldLog old) {
    synchronized (partition.host().disk()) {
      old.finish();
    }
  }

  /** Call on the loop, whenever the data center serves. */
  public void startOnce(long current, List<DcState.Refill> refills) {
    if (lineage != 0) {
      return;
    }
    lineage = current;
    CurrentLog today = logOfLineage.apply(lineage);
    int[] nodes =
        IntStream.concat(
                Arrays.stream(replicas),
                Arrays.stream(RefilledNodes.of(partition.host().disk(), lineage)))
            .distinct()
            .toArray();
    gatherMarks(
        nodes,
        pending.stream().anyMatch(OldLog::hasMark) ? nodes.length : 0,
        List.of(),
        marks -> {
          var succession =
              new UncommittedEntryFilter(
                  partition,
                  marks,
                  refills,
                  position -> today.checksumAt(partition.home(), position));
          pending.forEach(old -> carry(old, today, succession));
        });
  }

  /**
   * Asks so many of the nodes, one after the other. One with no seat may be gone for good. Without
   * its marks, more entries count as acknowledged, and none is lost.
   */
  private void gatherMarks(
      int[] nodes, int left, List<ServedMark.Mark> known, Consumer<List<ServedMark.Mark>> then) {
    if (left == 0) {
      then.accept(known);
      return;
    }
    int node = nodes[left - 1];
    loop.call(
        node,
        ServedMark.OF_OLD_LOGS,
        new ServedMark.Query(partition.number()),
        TIMEOUT,
        theirs ->
            gatherMarks(
                nodes,
                left - 1,
                Stream.concat(known.stream(), theirs.marks().stream()).toList(),
                then),
        _ -> {
          int next = Arrays.stream(replicas).anyMatch(seated -> seated == node) ? left : left - 1;
          loop.schedule(RETRY, () -> gatherMarks(nodes, next, known, then));
        });
  }

  private void carry(OldLog old, CurrentLog today, UncommittedEntryFilter succession) {
    Runnable again = () -> carry(old, today, succession);
    onDisk(
        old,
        again,
        () -> old.read(lineage, retention, today, succession),
        batch -> send(batch, conflicts -> noteSaved(old, again, batch, conflicts)));
  }

  private void noteSaved(OldLog old, Runnable again, OldLog.Batch batch, long conflicts) {
    onDisk(
        old,
        again,
        () -> {
          cutOff.keep(batch.superseded(), lineage);
          old.saved(batch, conflicts);
          if (batch.next() == ClosedLog.END) {
            finish(old);
          }
          return batch.next() == ClosedLog.END;
        },
        isFinished -> {
          if (isFinished) {
            pending.remove(old);
          } else {
            again.run();
          }
        });
  }

  private void send(OldLog.Batch batch, Consumer<Long> withConflicts) {
    if (batch.events().length == 0) {
      withConflicts.accept(0L);
      return;
    }
    int node = leader.leader();
    loop.call(
        node,
        LogApi.RESTORE,
        new LogApi.Append(
            partition.number(),
            batch.events(),
            false,
            true,
            true,
            List.of(),
            null,
            batch.ofHome().toByteArray()),
        TIMEOUT,
        appended -> withConflicts.accept(conflictsIn(appended.outcomes())),
        refusal -> {
          leader.refusedBy(node, refusal);
          loop.schedule(RETRY, () -> send(batch, withConflicts));
        });
  }

  static long conflictsIn(byte[] outcomes) {
    return IntStream.range(0, outcomes.length)
        .filter(i -> outcomes[i] == LogApi.Outcome.CONFLICT.ordinal())
        .count();
  }

  /** Works on other threads, and goes on with the result on the loop, or tries the log again. */
  @SuppressWarnings("FutureReturnValueIgnored") // the callback takes every outcome
  private <T> void onDisk(OldLog old, Runnable again, Supplier<T> work, Consumer<T> then) {
    partition
        .read(partition.host().workers(), work)
        .whenComplete((result, failure) ->
            loop.execute(() -> {
              if (failure == null) {
                then.accept(result);
                return;
              }
              Throwable cause =
                  failure instanceof CompletionException ? failure.getCause() : failure;
              if (cause instanceof LeadersLog.Unasked checksum) {
                checksum.ask(again);
                return;
              }
              // A refusal comes from today's log or a busy archive, and is no fault of the old one.
              if (cause != null && !(cause instanceof Refused)) {
                old.stuck(cause);
              }
              loop.schedule(READ_RETRY, again);
            }));
  }
}
