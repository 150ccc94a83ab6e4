package feedshift.store.erase;

import feedshift.core.api.ErasureApi;
import feedshift.core.api.Positions;
import feedshift.core.config.Role;
import feedshift.engine.RowStore;
import feedshift.runtime.Bytes;
import feedshift.runtime.Codec;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Host;
import feedshift.runtime.SmallFile;
import feedshift.runtime.Standstill;
import feedshift.store.copies.Copies;
import feedshift.store.copies.ShardReplica;
import feedshift.store.copies.StoreNode;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store node's part in erasure. A delete replaces a post's text when the two meet in a merge, so
 * a row node merges all files of each copy, one copy at a time: for each purge, and every few days.
 */
public final class StoreEraser {
  private static final Logger LOG = LoggerFactory.getLogger(StoreEraser.class);
  private static final Duration PERIOD = Duration.ofDays(4);

  /** Nodes add up to this to their periods, so that a shard's copies seldom merge together. */
  private static final Duration STAGGER = Duration.ofDays(2);

  private static final Duration CHECK = Duration.ofMillis(250);

  /** A new copy may bring texts that have waited for days. This leaves its move time to end. */
  private static final Duration WAIT_OF_NEW_COPY = Duration.ofHours(12);

  /** When the period began, in Unix milliseconds, and how far all copies were clean by then. */
  public record MergedAt(long millis, long[] goal) {}

  private final StoreNode node;
  private final Host host;
  private final Copies copies;
  private final LongSupplier oldestNeededCut;
  private final LongSupplier freeBytes;
  private final CleanFiles cleanFiles;
  private final PausedCopies pausedCopies;
  private final Standstill standstill;
  private final SmallFile<MergedAt> mergedAt;

  /**
   * What the latest orders want merged. Earlier ones do not count, since the log may have refused
   * them for events that never come.
   */
  private long[] wanted;

  /** The goal of the routine merge that is under way, if any. Changed under this lock. */
  private volatile long @Nullable [] routineGoal;

  private volatile String obstacle = "";
  private boolean isBusy;

  /** The suppliers run on the node's loop. The first gives -1 until the node follows a plan. */
  public StoreEraser(
      StoreNode node,
      Copies copies,
      LongSupplier oldestNeededCut,
      LongSupplier freeBytes,
      PausedCopies pausedCopies) {
    this.freeBytes = freeBytes;
    this.node = node;
    this.copies = copies;
    this.oldestNeededCut = oldestNeededCut;
    host = node.host();
    cleanFiles = new CleanFiles(node);
    this.pausedCopies = pausedCopies;
    standstill = new Standstill(host);
    mergedAt =
        new SmallFile<>(host.disk(), "merged-at", 1, Codec.of(MergedAt.class).paddedWithZeros(1));
    wanted = new long[node.layout().streams()];
  }

  public void serve() {
    host.serve(
        ErasureApi.STORE,
        (_, orders) ->
            CompletableFuture.completedFuture(orders).thenComposeAsync(this::obey, node.loop()));
  }

  private CompletableFuture<ErasureApi.StoreReport> obey(ErasureApi.Orders orders) {
    long cut = oldestNeededCut.getAsLong();
    long[] nothing = new long[wanted.length];
    if (cut < 0) {
      return CompletableFuture.completedFuture(
          report(cut, nothing, "it has yet to hear from control"));
    }
    List<ShardReplica> rowCopies = rowCopies();
    boolean isOrdered = node.role() == Role.ROW && orders.lineage() == copies.lineage();
    if (isOrdered) {
      wanted = orders.wanted();
      pausedCopies.emptyIfDue(orders.horizon());
      startMerging();
      rowCopies.forEach(copy -> releaseReplacedFiles(copy, cut));
    }
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            long[] clean = cleanFiles.through(rowCopies);
            if (isOrdered) {
              keepToPeriod(orders.horizon(), clean);
            }
            String why = obstacle;
            return report(cut, clean, why.isEmpty() ? cleanFiles.obstacle() : why);
          } catch (UncheckedIOException | CancellationException e) {
            return report(cut, nothing, String.valueOf(e.getMessage()));
          }
        },
        host.diskReaders());
  }

  private static ErasureApi.StoreReport report(long cut, long[] clean, String obstacle) {
    return new ErasureApi.StoreReport(cut, clean, obstacle, /* readsShortTexts= */ true);
  }

  /** Steps do this as they go, but a copy that gets no events would keep such files for ever. */
  private void releaseReplacedFiles(ShardReplica copy, long oldestCut) {
    if (copy.step == null) {
      copy.letGo(oldestCut);
      long oldestVersion = copy.oldestStoreVersion();
      host.workers().execute(() -> copy.store.forgetBefore(oldestVersion));
    }
  }

  private synchronized void keepToPeriod(long[] horizon, long[] clean) {
    MergedAt last;
    try {
      last = mergedAt.read();
    } catch (DamagedData e) {
      LOG.warn("the row files are merged early: {}", e.getMessage());
      last = new MergedAt(0, horizon);
    }
    long period = PERIOD.toMillis() + Math.floorMod(Bytes.mix(host.node()), STAGGER.toMillis());
    if (last == null || (routineGoal != null && Positions.hold(clean, routineGoal))) {
      mergedAt.replaceDurably(
          new MergedAt(host.wallMillis(), Objects.requireNonNullElse(routineGoal, horizon)));
      routineGoal = null;
    } else if (routineGoal == null && Math.abs(host.wallMillis() - last.millis()) >= period) {
      routineGoal = horizon;
      node.loop().execute(this::startMerging);
    } else if (last.goal().length == clean.length && !Positions.hold(clean, last.goal())) {
      long earlier = host.wallMillis() - period + WAIT_OF_NEW_COPY.toMillis();
      if (earlier < last.millis()) {
        mergedAt.replaceDurably(new MergedAt(earlier, last.goal()));
      }
    }
  }

  private void startMerging() {
    if (!isBusy) {
      mergeNext();
    }
  }

  private void mergeNext() {
    long[] goal = Positions.max(wanted, Objects.requireNonNullElse(routineGoal, wanted));
    List<ShardReplica> left =
        rowCopies().stream()
            .filter(copy -> !Positions.hold(CleanFiles.mergedThrough(copy, node.layout()), goal))
            .toList();
    isBusy = !left.isEmpty();
    if (isBusy) {
      node.loop().schedule(CHECK, this::mergeNext);
    }
    String why = "";
    for (ShardReplica copy : left) {
      // A paused copy still loses the texts whose deletes it has.
      boolean mergesPart =
          pausedCopies.includes(copy)
              && !Positions.hold(CleanFiles.mergedThrough(copy, node.layout()), copy.positions);
      why = obstacleTo(copy, mergesPart ? copy.positions : goal);
      if (why.isEmpty()) {
        // The loop must not wait for the store's lock.
        host.workers().execute(((RowStore) copy.store)::compactFully);
        break;
      }
    }
    long steps =
        rowCopies().stream().mapToLong(copy -> ((RowStore) copy.store).compactionSteps()).sum();
    String stuck = standstill.explain(isBusy && why.isEmpty(), steps - left.size());
    obstacle = why.isEmpty() ? stuck : why;
  }

  private String obstacleTo(ShardReplica copy, long[] goal) {
    String failure = copy.store.writeFailure();
    if (!failure.isEmpty()) {
      return "it cannot write the files of shard " + copy.shard + ": " + failure;
    }
    if (!Positions.hold(copy.positions, goal)) {
      return "its copy of shard "
          + copy.shard
          + " has yet to catch up; resume the move if it is paused";
    }
    return freeBytes.getAsLong() > copy.bytes()
        ? ""
        : "it lacks the disk space to merge shard " + copy.shard;
  }

  private List<ShardReplica> rowCopies() {
    return node.role() == Role.ROW ? List.copyOf(copies.all()) : List.of();
  }
}
