package feedshift.log.serve;

import feedshift.consensus.replica.ReplicatedLog;
import feedshift.core.api.LogApi;
import feedshift.core.api.LogApi.Place;
import feedshift.core.event.Event;
import feedshift.core.event.ImpliedDelete;
import feedshift.log.partition.Partition;
import feedshift.log.partition.RecentEntries;
import feedshift.runtime.ByteWriter;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the deletes of erased posts again. The archive does not go back with the disks, so after a
 * restore a log can have such a post without its delete. Copies that were built before the erasure
 * would then show it, and later ones would not. Safe on any thread.
 */
public final class LostDeletes {
  private static final Logger LOG = LoggerFactory.getLogger(LostDeletes.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int MOST_AT_ONCE = 1000;

  private final Partition partition;
  private final Loop loop;
  private final Supplier<ReplicatedLog> log;
  private final RecentEntries recent;
  private final DirectoryKeeper directory;
  private final BooleanSupplier isServing;
  private final AtomicBoolean isSaving = new AtomicBoolean();

  public LostDeletes(
      Partition partition,
      Loop loop,
      Supplier<ReplicatedLog> log,
      RecentEntries recent,
      DirectoryKeeper directory,
      BooleanSupplier isServing) {
    this.partition = partition;
    this.loop = loop;
    this.log = log;
    this.recent = recent;
    this.directory = directory;
    this.isServing = isServing;
  }

  /**
   * Takes the {@link ImpliedDelete}s of a range, and throws {@link Refused} until the log has a
   * delete of each of those posts. In a refill, the real ones are still on their way.
   */
  void requireSaved(List<Event> implied) {
    if (implied.isEmpty() || !isServing.getAsBoolean()) {
      return;
    }
    boolean isCurrent = log.get().isCurrent();
    Place end = recent.committed().place();
    List<Event> lost =
        directory.read(
            end,
            posts ->
                implied.stream()
                    .filter(delete -> !posts.isDeleted(delete.actor(), delete.post(), end))
                    .limit(MOST_AT_ONCE)
                    .toList());
    if (lost.isEmpty()) {
      return;
    }
    if (isCurrent && isSaving.compareAndSet(false, true)) {
      loop.execute(() -> save(lost));
    }
    throw new Refused(Refused.Reason.NOT_READY, "the log lacks the delete of an erased post");
  }

  /** A failure is passed over, since the reader asks again. */
  private void save(List<Event> deletes) {
    int leader = log.get().leader();
    if (leader == Refused.NO_LEADER) {
      isSaving.set(false);
      return;
    }
    ByteWriter events = new ByteWriter();
    deletes.forEach(delete -> delete.writeSized(events));
    loop.call(
        leader,
        LogApi.RESTORE,
        new LogApi.Append(partition.number(), events.toArray(), false, true),
        TIMEOUT,
        _ -> {
          LOG.warn("Partition {} has deleted some erased posts again", partition.number());
          isSaving.set(false);
        },
        _ -> isSaving.set(false));
  }
}
