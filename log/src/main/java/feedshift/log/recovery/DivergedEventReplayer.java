package feedshift.log.recovery;

import feedshift.consensus.group.Retention;
import feedshift.consensus.segment.ClosedLog;
import feedshift.core.api.DcState;
import feedshift.core.api.LogApi;
import feedshift.core.config.Dc;
import feedshift.log.partition.LogPoint;
import feedshift.log.partition.LogReader;
import feedshift.log.partition.Partition;
import feedshift.log.partition.RecentEntries;
import feedshift.log.partition.StreamChecksum;
import feedshift.log.seats.SpareMark;
import feedshift.runtime.Disk;
import feedshift.runtime.LeaderFinder;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * After a refill, saves again the events that only this replica's {@link OldLog}s hold. They go to
 * the leader as a restore does, which ignores repeats. So all three replicas can do it, and one
 * that crashes just starts over. The partition is <em>whole</em> once all three are done, since any
 * one of their disks may be the only one left. Entries that the old group went on without follow
 * after that, as {@link CutOffEvents}.
 */
public final class DivergedEventReplayer {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY = Duration.ofMillis(100);
  private static final Duration READ_RETRY = Duration.ofSeconds(1);

  private final Partition partition;
  private final Loop loop;
  private final RecentEntries recent;
  private final LogReader reader;
  private final Retention retention;
  private final CutOffEvents cutOff;
  private final int[] replicas;
  private final LeaderFinder leader;
  private final List<OldLog> pending = new CopyOnWriteArrayList<>();
  private final Set<Integer> awaitedSeats = new TreeSet<>();
  private volatile boolean arePeersDone;

  /** The data center's, or 0 until it serves. */
  private long lineage;

  public DivergedEventReplayer(
      Partition partition,
      Loop loop,
      RecentEntries recent,
      LogReader reader,
      Retention retention,
      CutOffEvents cutOff) {
    this.partition = partition;
    this.loop = loop;
    this.recent = recent;
    this.reader = reader;
    this.retention = retention;
    this.cutOff = cutOff;
    replicas = partition.layout().logReplicas(partition.home(), partition.number());
    leader = new LeaderFinder(replicas);
    Disk disk = partition.host().disk();
    List<String> own = OldLogFolders.allOf(disk, partition.number());
    for (String name : OldLogFolders.pending(disk, this::answersFor)) {
      if (own.contains(name) || !SpareMark.isIn(disk.folder(name))) {
        pending.add(
            new OldLog(partition, name, point -> holds(point, Dc.EAST) && holds(point, Dc.WEST)));
      }
    }
  }

  /** A folder of a partition that the node does not hold falls to its first replica. */
  private boolean answersFor(int number) {
    int[] held = Partition.heldBy(partition.host(), partition.layout());
    return number == partition.number()
        || (held.length > 0
            && held[0] == partition.number()
            && Arrays.stream(held).noneMatch(own -> own == number));
  }

  /** Whether the log has all that this replica's old logs hold. Safe on any thread. */
  public boolean isDoneHere() {
    return pending.isEmpty();
  }

  /** Whether it has all that any replica's hold, in a given lineage. Safe on any thread. */
  public boolean isWhole(long current) {
    return isDoneHere() && (arePeersDone || !DcState.isOfRefill(current));
  }

  /** Whether a node may be carrying this partition's events over. Safe on any thread. */
  public boolean isSentBy(int node) {
    return Arrays.stream(replicas).anyMatch(replica -> replica == node);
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

  /** Those of this replica's old logs. Safe on any thread. */
  public CompletableFuture<ServedMark.Marks> marks() {
    return CompletableFuture.supplyAsync(this::readMarks, partition.host().workers());
  }

  private synchronized ServedMark.Marks readMarks() {
    Disk disk = partition.host().disk();
    return new ServedMark.Marks(
        OldLogFolders.allOf(disk, partition.number()).stream()
            .map(name -> ServedMark.readIn(disk.folder(name)))
            .filter(Objects::nonNull)
            .toList());
  }

  /** It renames the folder, which a read of its mark would then create again. */
  private synchronized void finish(OldLog old) {
    old.finish();
  }

  /** Call on the loop, whenever the data center serves. */
  public void startOnce(long current, List<DcState.Refill> refills) {
    if (lineage != 0) {
      return;
    }
    lineage = current;
    gatherMarks(
        pending.stream().anyMatch(OldLog::hasMark) ? replicas.length : 0,
        List.of(),
        marks -> {
          var succession =
              new UncommittedEntryFilter(
                  partition,
                  marks,
                  refills,
                  position -> reader.checksumAt(partition.home(), position));
          pending.forEach(old -> carry(old, succession));
        });
    arePeersDone = folder().list().contains(markerName());
    if (DcState.isOfRefill(lineage)) {
      IntStream.range(0, replicas.length)
          .filter(seat -> seat != partition.seat())
          .forEach(awaitedSeats::add);
      awaitedSeats.forEach(this::awaitPeer);
    }
  }

  /** Asks so many of the replicas, one after the other. */
  private void gatherMarks(
      int left, List<ServedMark.Mark> known, Consumer<List<ServedMark.Mark>> then) {
    if (left == 0) {
      then.accept(known);
      return;
    }
    loop.call(
        replicas[left - 1],
        ServedMark.OF_OLD_LOGS,
        new ServedMark.Query(partition.number()),
        TIMEOUT,
        theirs ->
            gatherMarks(
                left - 1, Stream.concat(known.stream(), theirs.marks().stream()).toList(), then),
        _ -> loop.schedule(RETRY, () -> gatherMarks(left, known, then)));
  }

  /** A peer that is whole speaks for the third too, which may be down. */
  private void awaitPeer(int seat) {
    if (!arePeersDone) {
      loop.call(
          replicas[seat],
          LogApi.SAVED,
          new LogApi.SavedQuery(partition.number(), true),
          TIMEOUT,
          saved -> {
            awaitedSeats.remove(seat);
            if (saved.isWhole() || awaitedSeats.isEmpty()) {
              notePeersDone();
            }
          },
          _ -> loop.schedule(RETRY, () -> awaitPeer(seat)));
    }
  }

  /** A later start must not need all three replicas again. */
  private void notePeersDone() {
    arePeersDone = true;
    try {
      folder().open(markerName()).close();
      folder().sync();
    } catch (UncheckedIOException _) {
      // The disk is full, and the peers are asked again at the next start.
    }
  }

  private Disk folder() {
    return partition.host().disk().folder(partition.folderName());
  }

  private String markerName() {
    return "peers-carried-%x".formatted(lineage);
  }

  /** Whether today's log is proven to have the same events of a stream, up to a point. */
  private boolean holds(LogPoint point, Dc stream) {
    long position = point.place().position(stream);
    return position == 0
        || (position <= recent.committed().place().position(stream)
            && point.checksum(stream) != StreamChecksum.UNKNOWN
            && point.checksum(stream) == reader.checksumAt(stream, position));
  }

  private void carry(OldLog old, UncommittedEntryFilter succession) {
    Runnable again = () -> carry(old, succession);
    onDisk(
        old,
        again,
        () -> old.read(lineage, retention, succession),
        batch -> send(batch.events(), conflicts -> noteSaved(old, again, batch, conflicts)));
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

  private void send(byte[] events, Consumer<Long> withConflicts) {
    if (events.length == 0) {
      withConflicts.accept(0L);
      return;
    }
    int node = leader.leader();
    loop.call(
        node,
        LogApi.RESTORE,
        new LogApi.Append(partition.number(), events, false, true),
        TIMEOUT,
        appended -> withConflicts.accept(conflictsIn(appended.outcomes())),
        refusal -> {
          leader.refusedBy(node, refusal);
          loop.schedule(RETRY, () -> send(events, withConflicts));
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
              // A refusal comes from today's log or a busy archive, and is no fault of the old one.
              if (cause != null && !(cause instanceof Refused)) {
                old.stuck(cause);
              }
              loop.schedule(READ_RETRY, again);
            }));
  }
}
