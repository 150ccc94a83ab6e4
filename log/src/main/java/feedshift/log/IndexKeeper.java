package feedshift.log;

import feedshift.consensus.ReplicatedLog;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.Loop;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a replica's identity index level with its log, and rebuilds it after damage. */
final class IndexKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(IndexKeeper.class);
  private static final Duration RETRY = Duration.ofMillis(200);

  private final Partition partition;
  private final Loop loop;
  private final Disk folder;
  private final Supplier<ReplicatedLog> log;
  private volatile IdentityIndex index;
  private volatile boolean complete = true;
  private long committedIndex;

  /** Tells reports of damage in an index that is already replaced from new ones. */
  private int generation;

  IndexKeeper(Partition partition, Loop loop, Disk folder, Supplier<ReplicatedLog> log) {
    this.partition = partition;
    this.loop = loop;
    this.folder = folder;
    this.log = log;
    index = IdentityIndex.open(partition, folder, onDamage(0));
    committedIndex = index.applied().index();
  }

  /** Safe on any thread. */
  IdentityIndex index() {
    return index;
  }

  /** Whether the index holds every committed entry. Safe on any thread. */
  boolean isComplete() {
    return complete;
  }

  void committed(LogEntry entry) {
    committedIndex = entry.after().index();
    if (complete) {
      index.add(entry);
    }
  }

  private Consumer<DamagedData> onDamage(int ofGeneration) {
    return damage ->
        loop.execute(() -> {
          if (ofGeneration == generation) {
            complete = false;
            generation++;
            index.close();
            index = IdentityIndex.replace(partition, folder, damage, onDamage(generation));
            readSlice(generation);
          }
        });
  }

  /** Reads the log in slices, so that Raft keeps its turns on the loop. */
  private void readSlice(int ofGeneration) {
    if (ofGeneration != generation) {
      return;
    }
    LogPoint start = index.applied();
    log.get()
        .readSlice(
            start.index() + 1,
            (at, bytes, offset, length) -> {
              // The log may hold entries that are yet to be delivered.
              boolean isWanted = ofGeneration == generation && at <= committedIndex;
              if (isWanted) {
                index.add(new LogEntry(at, bytes, offset, length));
              }
              return isWanted;
            },
            () -> goOn(ofGeneration, start),
            failure -> {
              LOG.warn(
                  "The index of partition {} waits for its log: {}",
                  partition.number(),
                  failure.getMessage());
              goOn(ofGeneration, start);
            });
  }

  private void goOn(int ofGeneration, LogPoint start) {
    if (ofGeneration != generation) {
      return;
    }
    complete = index.applied().index() >= committedIndex;
    if (!complete) {
      loop.schedule(
          index.applied().equals(start) ? RETRY : Duration.ZERO, () -> readSlice(ofGeneration));
    }
  }
}
