package feedshift.store.apply;

import feedshift.core.config.Sharding;
import feedshift.store.copies.StoreNode;
import feedshift.views.ShardChanges;
import feedshift.views.sort.SecondThread;
import feedshift.views.sort.Workspace;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs the first pass of a replay's builds while it still fetches or sorts its posts, on cores that
 * would be idle. It reads the {@link Spool}'s files behind the fetch, so it never holds that up.
 * The spool keeps everything, so this work can be dropped at any time, and a build then does it
 * again. See journal/move-pipeline.md. The step's loop owns it.
 */
final class Presorter implements AutoCloseable {
  /** Shards take turns at the threads after so many blocks. */
  private static final int BLOCKS_PER_TASK = 8;

  /** With less than this part of the disk's first free space left, it goes no further. */
  private static final int STOPPING_PART = 3;

  /** With less than this part, it gives its own space back. */
  private static final int DROPPING_PART = 6;

  private static final class Shard {
    final int index;
    final int number;
    final Spool.Shard slices;
    @Nullable ShardChanges changes;
    boolean isBusy;

    /** The threads of its build, once that has taken it. */
    volatile @Nullable Executor builders;

    Shard(int index, int number, Spool.Shard slices) {
      this.index = index;
      this.number = number;
      this.slices = slices;
    }
  }

  private final StoreNode node;
  private final Executor threads;
  private final IntFunction<Workspace> spaces;
  private final Runnable onTaskEnded;
  private final List<Shard> shards = new ArrayList<>();

  /** How many more builders' memory it may take. */
  private double spareBuilders;

  private long mostFreeBytes;
  private boolean mustDrop;
  private volatile boolean isStopped;

  /**
   * Takes the numbers of the spool's shards.
   *
   * @param spaces gives a builder's workspace for a place among those
   * @param builders how many such workspaces there is memory for
   */
  Presorter(
      StoreNode node,
      Spool spool,
      int[] numbers,
      Executor threads,
      IntFunction<Workspace> spaces,
      int builders,
      Runnable onTaskEnded) {
    this.node = node;
    this.threads = threads;
    this.spaces = spaces;
    this.onTaskEnded = onTaskEnded;
    spareBuilders = builders;
    for (int index = 0; index < numbers.length; index++) {
      shards.add(new Shard(index, numbers[index], spool.of(index)));
    }
  }

  /** Sorts more on up to so many threads, beginning with the shards that have the most to sort. */
  void advance(int mostTasks, long freeDiskBytes) {
    mostFreeBytes = Math.max(mostFreeBytes, freeDiskBytes);
    if (!isStopped && freeDiskBytes < mostFreeBytes / DROPPING_PART) {
      close();
    }
    if (isStopped || freeDiskBytes < mostFreeBytes / STOPPING_PART) {
      return;
    }
    // The fetch adds blocks meanwhile, and a sort needs numbers that stand still.
    int[] backlog = shards.stream().mapToInt(shard -> shard.slices.blocksToTake()).toArray();
    Comparator<Shard> byBacklog = Comparator.comparingInt(shard -> -backlog[shard.index]);
    for (Shard shard : shards.stream().sorted(byBacklog).toList()) {
      if (tasks() < mostTasks
          && !shard.isBusy
          && shard.builders == null
          && backlog[shard.index] > 0
          && findMemory(shard)) {
        start(shard);
      }
    }
  }

  private long tasks() {
    return shards.stream().filter(shard -> shard.isBusy).count();
  }

  /**
   * A shard with only feeds leaves half of its workspace unused. A content shard gets such a half
   * besides its own, since counters add up better in longer runs.
   */
  private double workspaceUse(Sharding sharding, int shard) {
    if (sharding.holdsFeeds(shard)) {
      return sharding.isSplit() ? 0.5 : 1;
    }
    long withFeeds = shards.stream().filter(each -> sharding.holdsFeeds(each.number)).count();
    return 2 * withFeeds >= shards.size() && spareBuilders >= 2 ? 1.5 : 1;
  }

  private boolean findMemory(Shard shard) {
    Sharding sharding = node.layout().sharding();
    double need = workspaceUse(sharding, shard.number);
    if (shard.changes == null && need <= spareBuilders) {
      spareBuilders -= need;
      // A content shard is several times the work of a feed shard, and would end long after them.
      SecondThread second =
          sharding.holdsFeeds(shard.number) || node.host().cores() == 1
              ? null
              : new SecondThread(
                  task -> Objects.requireNonNullElse(shard.builders, threads).execute(task),
                  spaces.apply(shard.index).pacer());
      Workspace own = spaces.apply(shard.index);
      long memory = (long) (own.memoryBytes() * Math.max(1, need));
      shard.changes =
          new ShardChanges(
              sharding, shard.number, new Workspace(memory, own.scratch(), own.pacer()), second);
    }
    return shard.changes != null;
  }

  private void start(Shard shard) {
    ShardChanges changes = Objects.requireNonNull(shard.changes);
    Workspace space = spaces.apply(shard.index);
    shard.isBusy = true;
    node.loop()
        .offload(
            threads,
            () -> {
              int blocks = Math.min(BLOCKS_PER_TASK, shard.slices.blocksToTake());
              byte[] buffer = {};
              for (; blocks > 0 && !isStopped; blocks--) {
                buffer = shard.slices.takeBlock(buffer, changes::add);
                space.pacer().step();
              }
              return true;
            },
            _ -> ended(shard, false),
            // If the fault lasts, the build meets it again and reports it.
            _ -> ended(shard, true));
  }

  private void ended(Shard shard, boolean hasFailed) {
    shard.isBusy = false;
    if (hasFailed || mustDrop) {
      close();
    }
    onTaskEnded.run();
  }

  /** Starts no more tasks. Returns whether the last one has ended. */
  boolean stop() {
    isStopped = true;
    return tasks() == 0;
  }

  /** Undoes a stop, for the shards that have not been taken. */
  void restart() {
    isStopped = mustDrop;
  }

  /**
   * Once it has stopped, gives what it has sorted of the shard at a place, if anything. The spool
   * gives the rest. The caller closes it.
   *
   * @param builders where its second thread, if it has one, is to come from
   */
  @Nullable ShardChanges take(int index, Executor builders) {
    ShardChanges changes = shards.get(index).changes;
    shards.get(index).changes = null;
    shards.get(index).builders = builders;
    return changes;
  }

  /** Drops all that has not been taken. A shard's running task ends first. */
  @Override
  public void close() {
    isStopped = true;
    mustDrop = true;
    for (Shard shard : shards) {
      if (shard.changes != null && !shard.isBusy) {
        shard.changes.close();
        shard.changes = null;
        shard.slices.putBlocksBack();
      }
    }
  }
}
