package feedshift.log;

import feedshift.consensus.ClosedLog;
import feedshift.consensus.RaftGroups;
import feedshift.consensus.Retention;
import feedshift.core.Dc;
import feedshift.core.DcState;
import feedshift.core.LogApi;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.LeaderFinder;
import feedshift.runtime.Loop;
import feedshift.runtime.archive.Archived;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * After a refill, saves again the events that only this replica's earlier logs hold. They go to the
 * leader as a restore does, which ignores repeats. So all three replicas can do it, and one that
 * crashes just starts over.
 */
final class CarryOver {
  private static final Logger LOG = LoggerFactory.getLogger(CarryOver.class);
  private static final String DONE = "carried-over";
  private static final Duration TIMEOUT = Duration.ofSeconds(3);
  private static final Duration RETRY = Duration.ofMillis(100);
  private static final Duration READ_RETRY = Duration.ofSeconds(1);

  /** Sized events, and the entry that follows them. */
  private record Batch(byte[] events, long next) {}

  private final Partition partition;
  private final Loop loop;
  private final RecentEntries recent;
  private final LogReader reader;
  private final LeaderFinder leader;
  private final ArrayDeque<String> folders;
  private volatile boolean isPending;
  private boolean hasStarted;

  CarryOver(Partition partition, Loop loop, RecentEntries recent, LogReader reader) {
    this.partition = partition;
    this.loop = loop;
    this.recent = recent;
    this.reader = reader;
    leader = new LeaderFinder(partition.layout().logReplicas(partition.home(), partition.number()));
    folders =
        new ArrayDeque<>(
            partition.host().disk().list().stream()
                .filter(name -> name.matches("before-refill-\\w+-" + partition.folderName()))
                .filter(name -> !folder(name).list().contains(DONE))
                .toList());
    isPending = !folders.isEmpty();
  }

  /** Whether the log may still lack events that this replica once held. Safe on any thread. */
  boolean isPending() {
    return isPending;
  }

  /** Call on the loop, whenever the data center serves. */
  void startOnce(long lineage, Retention retention) {
    if (!hasStarted) {
      hasStarted = true;
      next(lineage, retention);
    }
  }

  private void next(long lineage, Retention retention) {
    String name = folders.poll();
    if (name == null) {
      isPending = false;
      return;
    }
    Runnable then = () -> next(lineage, retention);
    Supplier<Disk> raft = () -> folder(name).folder("raft");
    onDisk(
        () -> DcState.areRelated(RaftGroups.lineageIn(raft.get()), lineage),
        isOwn -> {
          if (isOwn) {
            onDisk(
                () -> new ClosedLog(raft.get(), retention),
                old -> onDisk(() -> firstUnsaved(old), from -> carry(name, old, from, then)));
          } else {
            LOG.warn("Nothing is taken from {}: it is not known to be this cluster's", name);
            then.run();
          }
        });
  }

  /** It looks back in doubling steps, so the work depends on what is missing and not on the log. */
  private long firstUnsaved(ClosedLog old) {
    for (long index = old.lastIndex(), step = 1; index > 0; index -= step, step *= 2) {
      LogEntry entry = read(old, index);
      if (entry != null && holds(entry.after(), Dc.EAST) && holds(entry.after(), Dc.WEST)) {
        return index + 1;
      }
    }
    return 1;
  }

  /** Whether today's log is proven to have the same events of a stream, up to a point. */
  private boolean holds(LogPoint point, Dc stream) {
    long position = point.place().position(stream);
    return position == 0
        || (position <= recent.committed().place().position(stream)
            && point.checksum(stream) != StreamChecksum.UNKNOWN
            && point.checksum(stream) == reader.checksumAt(stream, position));
  }

  private void carry(String name, ClosedLog old, long from, Runnable then) {
    if (from <= old.lastIndex()) {
      onDisk(
          () -> batch(old, from),
          batch -> send(batch.events(), () -> carry(name, old, batch.next(), then)));
      return;
    }
    onDisk(
        () -> {
          old.close();
          folder(name).open(DONE).close();
          folder(name).sync();
          return name;
        },
        _ -> {
          LOG.info("The events of {} are in the log, and that folder may be deleted", name);
          then.run();
        });
  }

  /** It takes the mirrored stream too, since the other data center may have lost part of that. */
  private Batch batch(ClosedLog old, long from) {
    ByteWriter events = new ByteWriter();
    long index = from;
    for (; index <= old.lastIndex(); index++) {
      LogEntry entry = read(old, index);
      if (entry == null) {
        continue;
      }
      int before = events.size();
      entry.forEach((event, _, _, verdict) -> {
        if (verdict != LogEntry.REPEAT
            && partition.layout().partitionOf(event.actor()) == partition.number()) {
          events.putSized(event.array(), event.offset(), event.length());
        }
      });
      if (before > 0 && events.size() > MirrorApi.MIN_BYTES) {
        return new Batch(Arrays.copyOf(events.array(), before), index);
      }
    }
    return new Batch(events.toArray(), index);
  }

  /** A damaged entry is passed over. If it was acknowledged, another replica has it. */
  private @Nullable LogEntry read(ClosedLog old, long index) {
    try {
      byte[] bytes = old.read(index);
      return bytes == null ? null : new LogEntry(index, bytes);
    } catch (Archived wrongThread) {
      throw wrongThread;
    } catch (DamagedData e) {
      LOG.warn("In an earlier log of partition {}, {}", partition.number(), e.getMessage());
      return null;
    }
  }

  private void send(byte[] events, Runnable then) {
    int node = leader.leader();
    loop.call(
        node,
        LogApi.RESTORE,
        new LogApi.Append(partition.number(), events, false, true),
        TIMEOUT,
        _ -> then.run(),
        refusal -> {
          leader.refusedBy(node, refusal);
          loop.schedule(RETRY, () -> send(events, then));
        });
  }

  /** Repeats work on other threads until it succeeds, and goes on with its result on the loop. */
  @SuppressWarnings("FutureReturnValueIgnored") // the callback takes every outcome
  private <T> void onDisk(Supplier<T> work, Consumer<T> then) {
    partition
        .read(partition.host().workers(), work)
        .whenComplete((result, failure) ->
            loop.execute(() -> {
              if (failure == null) {
                then.accept(result);
              } else {
                LOG.warn(
                    "Partition {} waits for an earlier log: {}",
                    partition.number(),
                    failure.getMessage());
                loop.schedule(READ_RETRY, () -> onDisk(work, then));
              }
            }));
  }

  private Disk folder(String name) {
    return partition.host().disk().folder(name);
  }
}
