package feedshift.store.apply;

import feedshift.core.api.Cut;
import feedshift.core.api.LogApi;
import feedshift.core.config.Dc;
import feedshift.core.config.Layout;
import feedshift.core.config.View;
import feedshift.engine.MemoryRun;
import feedshift.engine.RowStore;
import feedshift.runtime.CpuTimes;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Pacer;
import feedshift.store.copies.CacheBudget;
import feedshift.store.copies.Mark;
import feedshift.store.copies.ShardReplica;
import feedshift.store.copies.Step;
import feedshift.store.copies.StoreNode;
import feedshift.store.fetch.ChangeSource;
import feedshift.store.fetch.LogClient;
import feedshift.store.fetch.PartitionFetch;
import feedshift.store.fetch.Relays;
import feedshift.store.pace.Throttle;
import feedshift.store.space.Room;
import feedshift.views.ShardAdvance;
import feedshift.views.ShardChanges;
import feedshift.views.feeds.ChangedFeeds;
import feedshift.views.feeds.FanOutLimits;
import feedshift.views.feeds.FeedAdvance;
import feedshift.views.feeds.StepPosts;
import feedshift.views.optional.ViewAdvance;
import feedshift.views.sort.Scratch;
import feedshift.views.sort.Workspace;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Advances copies that stand at the same positions toward a cut: it fetches the range's changes
 * until they are all here or its spool is full, and then builds and appends one run for each copy.
 */
public final class ApplyBatch implements Step {
  /**
   * How a step runs.
   *
   * @param throttle paces it, if it is to be paced
   * @param pacers gives each task its pacer, from what says that the task is cancelled
   * @param builders how many copies are built at once
   * @param buildBytes the memory of each builder
   */
  record Manner(
      boolean isReplay,
      ChangeSource source,
      LogClient log,
      Executor threads,
      int builders,
      @Nullable Throttle throttle,
      Function<BooleanSupplier, Pacer> pacers,
      FanOutLimits limits,
      Room room,
      Scratch scratch,
      long buildBytes) {}

  /** What a step needs from the node. Called on the loop. */
  public interface Owner {
    boolean isPaused(ShardReplica copy);

    /** The copy's store now holds the positions. */
    void advanced(ApplyBatch step, ShardReplica copy, long[] positions, ChangedFeeds changedFeeds);

    void failed(ShardReplica copy, RuntimeException failure);

    /** Nothing of the step is running any more. */
    void ended(ApplyBatch step);
  }

  private static final Logger LOG = LoggerFactory.getLogger(ApplyBatch.class);

  /** Sorting takes about this many times the bytes of the headers. */
  static final int HEADER_GROWTH = 3;

  /** How many chunks of each partition a replay asks for at once, if memory allows. */
  private static final int MOST_AHEAD = 24;

  private static final long LEAST_FREE_BYTES = 256 << 20;

  /** After this a replay gives its space back, and starts again in steps that fit. */
  static final long DISK_PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(2);

  /** Saved changes stay through their build, unless they take over this part of the free disk. */
  private static final int KEPT_DISK_PART = 8;

  final List<ShardReplica> copies;
  public final Cut target;
  final Manner manner;

  private final StoreNode node;
  private final Host host;
  private final Loop loop;
  private final Layout layout;
  private final Owner owner;
  private final Spool spool;
  private final PostCollector posts;
  private final boolean holdsFeeds;
  private final int[] shards;
  private final long[] from;
  private final long[] reached;
  private final StepChecksums checksums;

  /** Work that waits for the step to be resumed. */
  private final List<Runnable> held = new ArrayList<>();

  /** The places among the copies of those whose builds have yet to begin. */
  private final List<Integer> unbuilt = new ArrayList<>();

  private final List<BuildProgress> builds = new ArrayList<>();

  private final Set<ShardReplica> stopped = ConcurrentHashMap.newKeySet();
  private volatile boolean isCancelled;
  private Executor urgentThreads;
  private long stageBegan;
  private CpuTimes timesBefore = CpuTimes.UNKNOWN;
  private long leastFreeBytes;
  private @Nullable Long waitsSince;
  private long[] fetchedFrom = {};
  private int fetching;
  private int keeping;
  private long chunks;
  private int built;
  private boolean isSorting;
  private @Nullable StepPosts sorted;
  private @Nullable SavedFetch saved;
  private @Nullable FetchSaver saver;
  private @Nullable Presorter presorter;

  /** What the step before has prepared for this one, and what this one prepares for the next. */
  private @Nullable PostsAhead prepared;

  private @Nullable PostsAhead preparing;

  ApplyBatch(
      StoreNode node,
      Owner owner,
      List<ShardReplica> copies,
      Cut target,
      Manner manner,
      Spool spool) {
    this.node = node;
    host = node.host();
    loop = node.loop();
    layout = node.layout();
    this.owner = owner;
    this.copies = copies;
    this.target = target;
    this.manner = manner;
    urgentThreads = manner.threads();
    this.spool = spool;
    shards = copies.stream().mapToInt(copy -> copy.shard).toArray();
    from = copies.getFirst().positions;
    reached = from.clone();
    checksums = new StepChecksums(layout, from);
    holdsFeeds = Arrays.stream(shards).anyMatch(node::holdsFeeds);
    Workspace space =
        new Workspace(CacheBudget.spool(host, manner.isReplay()), manner.scratch(), Pacer.NONE);
    posts = new PostCollector(node, manner, space, Arrays.stream(from).sum() == 0);
  }

  /**
   * Has it save what it fetches, and go on from what the fetch has saved. Call before the start.
   */
  void keepIn(SavedFetch fetch) {
    saved = fetch;
    spool.keepIn(fetch, shards);
    saver = new FetchSaver(node, this, fetch, spool, posts, checksums);
    // A copy that has lacked room needs all of the disk for its build.
    if (node.view() == null && copies.stream().allMatch(copy -> copy.failures == 0)) {
      presorter =
          new Presorter(
              node,
              spool,
              shards,
              manner.threads(),
              index -> workspace(copies.get(index), Pacer.NONE),
              manner.builders(),
              this::resume);
    }
  }

  /**
   * Names other threads for what the rest waits for: sorting the posts, and building the shards
   * without feeds. Call before the start.
   */
  void hurryOn(Executor threads) {
    urgentThreads = threads;
    posts.sortOn(threads);
  }

  void start() {
    if (Arrays.equals(from, target.positions())) {
      dropPrepared();
      copies.forEach(this::markIfBlank);
      copies.forEach(copy -> owner.advanced(this, copy, from, ChangedFeeds.NONE));
      loop.execute(() -> owner.ended(this));
      return;
    }
    stageBegan = host.nanoTime();
    timesBefore = manner.isReplay() ? host.cpuTimes() : CpuTimes.UNKNOWN;
    // The spool itself stops well before it leaves so little.
    leastFreeBytes = manner.isReplay() ? Math.min(freeDiskBytes() / 8, LEAST_FREE_BYTES) : 0;
    if (saver == null || saved == null || saved.isEmpty()) {
      startFetching();
      return;
    }
    System.arraycopy(saved.state().range().reached(), 0, reached, 0, reached.length);
    saver.restore(
        () -> !isAbandoned(),
        pacer(this::isAbandoned),
        isRestored -> {
          if (isRestored) {
            endStage(
                "gone on from event " + Arrays.stream(reached).sum() + ", which it had saved,");
            startFetching();
          } else {
            end();
          }
        });
  }

  private void startFetching() {
    fetchedFrom = reached.clone();
    fetching = layout.partitions();
    Fetcher fetcher = new Fetcher();
    int atOnce = partitionsAtOnce();
    for (int begun = 0; begun < atOnce && fetcher.beginPartition(); ) {
      begun++;
    }
  }

  /** A row copy of an empty log has something to save too, or a restart would take it for lost. */
  private void markIfBlank(ShardReplica copy) {
    if (copy.store instanceof RowStore rows && rows.position().length == 0) {
      rows.append(MemoryRun.EMPTY, Mark.encode(from, copy.owner, new long[0]));
    }
  }

  /**
   * Unless the step is of one cut, every partition may answer with a whole chunk. Relays share the
   * most if all partitions go side by side, so there only the node's own part of a chunk counts.
   */
  private int partitionsAtOnce() {
    if (manner.source() instanceof Relays) {
      return CacheBudget.partitionsAtOnce(host, askedChunk());
    }
    return manner.isReplay() || target.number() > copies.getFirst().appliedCut() + 1
        ? CacheBudget.partitionsAtOnce(host)
        : layout.partitions();
  }

  private long askedChunk() {
    return CacheBudget.askedChunk(layout.sharding(), shards);
  }

  /** Whether every copy that it still works for is paused. */
  boolean isHeld() {
    return !isAbandoned()
        && copies.stream().allMatch(copy -> copy.isClosed() || owner.isPaused(copy));
  }

  /** Carries on with held work, if it may. */
  void resume() {
    stopPausedBuilds();
    saveIfDue();
    List<Runnable> waiting = List.copyOf(held);
    held.clear();
    waiting.forEach(Runnable::run);
    presort();
  }

  /**
   * A copy that is not paused may be in a hurry, and would wait for their threads and their end.
   */
  private void stopPausedBuilds() {
    if (manner.isReplay() && !builds.isEmpty() && !isHeld()) {
      IntStream.range(0, copies.size())
          .filter(index -> !unbuilt.contains(index))
          .mapToObj(copies::get)
          .filter(owner::isPaused)
          .forEach(stopped::add);
    }
  }

  private void presort() {
    if (presorter != null && (fetching > 0 || isSorting)) {
      // The other threads keep the chunks that arrive, or sort the posts.
      int tasks = shards.length == 1 ? 1 : manner.builders() / 2;
      presorter.advance(isHeld() ? 0 : tasks, freeDiskBytes());
    }
  }

  /** A save needs a spool that stands still, so the partitions stop for it. */
  private boolean waitsForSave() {
    return saver != null
        && (saver.isBusy()
            || (!isAbandoned() && (fetching > 0 || isHeld()) && saver.isDue(isHeld())));
  }

  private void saveIfDue() {
    boolean isStill =
        keeping == 0 && builds.isEmpty() && !isSorting && (fetching > 0 || !unbuilt.isEmpty());
    if (saver != null && !saver.isBusy() && isStill && waitsForSave()) {
      saver.save(leastFreeBytes, pacer(this::isAbandoned), this::resume);
    }
  }

  private boolean isSaving() {
    return saver != null && saver.isBusy();
  }

  private long freeDiskBytes() {
    try {
      return manner.scratch().freeBytes();
    } catch (UncheckedIOException _) {
      return 0;
    }
  }

  @Override
  public Cut target() {
    return target;
  }

  @Override
  public void cancel() {
    isCancelled = true;
    resume();
  }

  /** How many events' worth of the log the copies have behind them, counting this step's work. */
  @Override
  public double progressEvents() {
    long start = Arrays.stream(from).sum();
    double builtShare =
        (built + builds.stream().mapToDouble(BuildProgress::share).sum()) / copies.size();
    return start + (Arrays.stream(reached).sum() - start) * (1 + builtShare) / 2;
  }

  private boolean isAbandoned() {
    return isCancelled || copies.stream().allMatch(ShardReplica::isClosed);
  }

  private Pacer pacer(BooleanSupplier cancelled) {
    return manner.pacers().apply(cancelled);
  }

  /** Null unless it is a paced replay that has fetched its whole range, and is building. */
  @Nullable EarlyCatchUp beginCatchUp() {
    Throttle throttle = manner.throttle();
    if (throttle == null
        || chunks == 0
        || fetching > 0
        || !Arrays.equals(reached, target.positions())) {
      return null;
    }
    long events = target.events() - Arrays.stream(fetchedFrom).sum();
    return new EarlyCatchUp(node, manner.log(), throttle, shards, reached, events / chunks);
  }

  /** Fetches for a later step of the same copies, while this one runs. */
  void fetchEarly(Cut before, Cut next, LogClient log) {
    queriesBetween(before, next).forEach(log::fetchEarly);
  }

  /** Prepares the posts of the cut after its own, whose changes are being fetched early. */
  void prepare(Cut next) {
    if (holdsFeeds && preparing == null) {
      preparing = new PostsAhead(node, manner, shards, target, next, queriesBetween(target, next));
    }
  }

  /** What it has prepared, which the caller must pass to {@link #offer} or close. */
  @Nullable PostsAhead forNextStep() {
    return preparing;
  }

  /** Returns whether it takes what the step before has prepared. Call before the start. */
  boolean offer(PostsAhead ahead) {
    if (!manner.isReplay() && ahead.isFor(shards, from, target.positions())) {
      prepared = ahead;
    }
    return prepared != null;
  }

  private void dropPrepared() {
    if (prepared != null) {
      prepared.close();
      prepared = null;
    }
  }

  private List<LogApi.ChangesQuery> queriesBetween(Cut before, Cut next) {
    List<LogApi.ChangesQuery> queries = new ArrayList<>();
    for (int partition = 0; partition < layout.partitions(); partition++) {
      LogApi.Place start = LogApi.Place.of(before.positions(), partition);
      LogApi.Place end = LogApi.Place.of(next.positions(), partition);
      if (!start.equals(end)) {
        queries.add(new LogApi.ChangesQuery(partition, start, end, shards, false));
      }
    }
    return queries;
  }

  private final class Fetcher implements PartitionFetch.Owner {
    private long bytes;
    private int nextPartition;

    /** False if all have begun. */
    boolean beginPartition() {
      if (nextPartition == layout.partitions()) {
        return false;
      }
      int partition = nextPartition++;
      long aheadBytes = CacheBudget.fetchAhead(host) / layout.partitions();
      // After small chunks may come large ones, which must stay within twice that.
      new PartitionFetch(
              this,
              partition,
              LogApi.Place.of(reached, partition),
              LogApi.Place.of(target.positions(), partition),
              manner.isReplay() ? (int) Math.min(MOST_AHEAD, 2 * aheadBytes / askedChunk()) : 0,
              aheadBytes)
          .start();
      return true;
    }

    @Override
    public void ask(
        int partition, LogApi.Place start, Consumer<LogApi.Changes> onChanges, Runnable onGivenUp) {
      LogApi.Place end = LogApi.Place.of(target.positions(), partition);
      Throttle throttle = manner.throttle();
      var pace = throttle == null ? null : throttle.boundsForLog();
      manner
          .source()
          .fetch(
              new LogApi.ChangesQuery(partition, start, end, shards, manner.isReplay()).at(pace),
              () -> !isAbandoned(),
              onChanges,
              onGivenUp);
    }

    @Override
    public void keep(int partition, LogApi.Changes changes, Runnable then) {
      bytes += changes.bytes();
      chunks++;
      if (prepared != null && !prepared.has(changes)) {
        dropPrepared();
      }
      keeping++;
      if (saver != null) {
        saver.noteChunk(partition, changes.replica());
      }
      if (manner.isReplay()) {
        copies.forEach(copy -> copy.replayedFrom(partition, changes.replica()));
      }
      Supplier<Boolean> keeper =
          () -> {
            checksums.add(partition, changes);
            if (holdsFeeds) {
              posts.add(changes);
              spool.addHeaders(changes.headers());
              spool.count((long) HEADER_GROWTH * changes.headers().length);
            }
            spool.add(changes.shards());
            // A machine of its own has no idle time in a fetch, and has used that before it.
            if (manner.isReplay() && !hasMachineToItself()) {
              copies
                  .getFirst()
                  .store
                  .expectChanges(changes.shards().stream().mapToLong(slice -> slice.length).sum());
            }
            return true;
          };
      loop.offload(
          manner.threads(),
          keeper,
          _ -> {
            for (Dc home : Dc.values()) {
              reached[layout.stream(home, partition)] = changes.reached().position(home);
            }
            keeping--;
            then.run();
            saveIfDue();
          },
          failure -> {
            keeping--;
            failAll(failure);
            then.run();
          });
    }

    @Override
    public boolean hasEnough() {
      return isAbandoned() || spool.isFull() || posts.isFull();
    }

    @Override
    public boolean holds(Runnable retry) {
      return (isHeld() || waitsForSave() || waitsForDisk()) && held.add(retry);
    }

    @Override
    public void fetched() {
      if (--fetching == 0) {
        endStage("fetched " + bytes / 1_000_000 + " MB");
        startBuilding();
      } else {
        beginPartition();
      }
    }
  }

  private boolean hasMachineToItself() {
    Throttle throttle = manner.throttle();
    return throttle != null && throttle.isHarmless();
  }

  /** Whether others have filled the disk. A write that failed would cost all that is fetched. */
  private boolean waitsForDisk() {
    // On a shared machine, a log or a serving copy may need the space that the spool holds.
    if (!hasMachineToItself() || freeDiskBytes() >= leastFreeBytes) {
      waitsSince = null;
      return false;
    }
    if (waitsSince == null) {
      LOG.warn("the replay waits, because its disk has filled");
      waitsSince = host.nanoTime();
    }
    return host.nanoTime() - waitsSince < DISK_PATIENCE_NANOS;
  }

  private void endStage(String done) {
    if (manner.isReplay()) {
      long now = host.nanoTime();
      CpuTimes times = host.cpuTimes();
      long total = Math.max(1, times.total() - timesBefore.total());
      LOG.info(
          "the replay has {} in {} ms; its machine was {}% idle, and {}% went to background work",
          done,
          TimeUnit.NANOSECONDS.toMillis(now - stageBegan),
          100 * (times.idle() - timesBefore.idle()) / total,
          100 * (times.background() - timesBefore.background()) / total);
      stageBegan = now;
      timesBefore = times;
    }
  }

  /** The largest go first, so that no core is left idle at the end. */
  private void startBuilding() {
    if ((presorter != null && !presorter.stop()) || isSaving()) {
      held.add(this::startBuilding);
      return;
    }
    // A paused copy's build is skipped, and a later step goes on from what is saved now.
    if (saver != null
        && !isAbandoned()
        && copies.stream().anyMatch(owner::isPaused)
        && saver.isDue(true)) {
      held.add(this::startBuilding);
      saver.save(leastFreeBytes, pacer(this::isAbandoned), this::resume);
      return;
    }
    IntStream.range(0, copies.size()).forEach(unbuilt::add);
    if (manner.isReplay()) {
      unbuilt.sort(Comparator.comparingLong(index -> -spool.of(index).bytes()));
    }
    isSorting = true;
    if (prepared != null && prepared.isFor(shards, from, reached)) {
      prepared.whenSorted(
          () -> !isAbandoned(),
          result -> {
            if (result == null) {
              collectPosts();
            } else {
              sortedPosts(result);
            }
          });
    } else {
      collectPosts();
    }
    if (manner.isReplay()) {
      buildMore();
    }
    if (presorter != null && isSorting && unbuilt.stream().allMatch(this::waitsForPosts)) {
      presorter.restart();
      presort();
    }
  }

  private void collectPosts() {
    dropPrepared();
    posts.fetchEarlier(reached, () -> !isAbandoned(), this::failAll, this::sortPosts);
  }

  private void sortPosts() {
    if (isAbandoned()) {
      loop.execute(() -> sortedPosts(null));
      return;
    }
    endStage("asked for earlier posts");
    loop.offload(
        urgentThreads,
        () -> posts.finish(pacer(this::isAbandoned)),
        this::sortedPosts,
        failure -> {
          failAll(failure);
          sortedPosts(null);
        });
  }

  private void sortedPosts(@Nullable StepPosts result) {
    if (presorter != null && !presorter.stop()) {
      held.add(() -> sortedPosts(result));
      return;
    }
    endStage("sorted its posts");
    sorted = result;
    isSorting = false;
    isCancelled |= result == null;
    buildMore();
  }

  /** Shards without feeds need not. */
  private boolean waitsForPosts(int index) {
    return isSorting && node.holdsFeeds(copies.get(index).shard);
  }

  private void buildMore() {
    // On a full disk a build would use its saved changes up, and then fail.
    boolean isFirstBuild = built == 0 && builds.isEmpty() && !isAbandoned();
    if (!unbuilt.isEmpty() && (isHeld() || isSaving() || (isFirstBuild && waitsForDisk()))) {
      if (builds.isEmpty() && !isSorting) {
        held.add(this::buildMore);
      }
      return;
    }
    for (Iterator<Integer> next = unbuilt.iterator();
        next.hasNext() && builds.size() < manner.builders(); ) {
      int index = next.next();
      ShardReplica copy = copies.get(index);
      if (!waitsForPosts(index) && (isAbandoned() || manner.room().mayBuild(copy))) {
        next.remove();
        if (!isCancelled && !copy.isClosed() && !owner.isPaused(copy)) {
          build(sorted, index, copy);
        } else {
          built++;
        }
      }
    }
    if (builds.isEmpty() && !isSorting && !unbuilt.isEmpty()) {
      held.add(this::buildMore);
    } else if (builds.isEmpty() && !isSorting) {
      endStage("built " + copies.size() + " shards");
      end();
    }
  }

  private void build(@Nullable StepPosts sorted, int index, ShardReplica copy) {
    double progress = (double) Arrays.stream(reached).sum() / target.events();
    Spool.Shard slices = spool.of(index);
    Executor threads = layout.sharding().holdsFeeds(copy.shard) ? manner.threads() : urgentThreads;
    ShardChanges presorted = presorter == null ? null : presorter.take(index, threads);
    // What was presorted is on the disk twice until the build frees the spool's copy.
    FanOutLimits limits =
        manner.room().limit(copy, manner.limits(), progress).withMoreRoom(slices.takenBytes());
    Pacer guard = manner.room().guard(copy);
    boolean isSaved = saved != null && saved.has(copy.shard);
    boolean keepsSlices =
        isSaved && slices.bytes() * manner.builders() < freeDiskBytes() / KEPT_DISK_PART;
    BuildProgress changes =
        new BuildProgress(
            keepsSlices ? slices.kept() : slices,
            slices.takenBytes(),
            copy.store instanceof RowStore files ? files::writtenBytes : () -> 0,
            expectedBytes(copy, slices.bytes(), sorted));
    builds.add(changes);
    loop.offload(
        threads,
        () -> {
          Workspace space = workspace(copy, guard);
          long began = host.nanoTime();
          copy.store.forgetBefore(copy.oldestStoreVersion());
          // Steps that stopped short of a cut have left versions that nobody reads.
          copy.store.forgetAfter(copy.newestStoreVersion());
          ShardAdvance.Result result;
          try (changes) {
            ShardAdvance advance =
                new ShardAdvance(copy.store, layout.sharding(), copy.shard, sorted, limits, space);
            View view = node.view();
            if (view != null) {
              result = ViewAdvance.build(view, copy.store, changes, space);
            } else {
              result =
                  presorted == null ? advance.build(changes) : advance.build(presorted, changes);
            }
          }
          copy.store.appendTogether(result.runs(), checksums.markAfter(copy));
          if (isSaved && copy.store instanceof RowStore rows) {
            rows.saveSoon();
            slices.leave();
          }
          if (manner.isReplay()) {
            LOG.info(
                "shard {} took {} ms, and holds {} MB; {} of its {} MB of changes were sorted during the fetch",
                copy.shard,
                TimeUnit.NANOSECONDS.toMillis(host.nanoTime() - began),
                copy.store.bytes() / 1_000_000,
                slices.takenBytes() / 1_000_000,
                slices.bytes() / 1_000_000);
            // A list node's next copy needs the memory that this frees.
            copy.store.forgetBefore(copy.oldestStoreVersion());
          } else {
            copy.buildNanos = (3 * copy.buildNanos + host.nanoTime() - began) / 4;
          }
          copy.measure(host.nanoTime(), manner.isReplay());
          return result;
        },
        result -> {
          builds.remove(changes);
          built++;
          owner.advanced(this, copy, reached, result.changedFeeds());
          buildMore();
        },
        failure -> {
          builds.remove(changes);
          built++;
          // The other builds would fail too, and might use their saved changes up.
          isCancelled |= isSaved && failure instanceof UncheckedIOException;
          owner.failed(copy, failure);
          buildMore();
        });
  }

  private Workspace workspace(ShardReplica copy, Pacer guard) {
    Pacer paced = pacer(() -> isCancelled || copy.isClosed() || stopped.contains(copy));
    Pacer both =
        () -> {
          paced.step();
          guard.step();
        };
    return new Workspace(manner.buildBytes(), manner.scratch(), both);
  }

  /** What a build is likely to write. Follows keep their size, and summed counters shrink. */
  private long expectedBytes(ShardReplica copy, long changeBytes, @Nullable StepPosts sorted) {
    return sorted != null && node.holdsFeeds(copy.shard)
        ? changeBytes + FeedAdvance.expectedBytes(sorted, layout.sharding()) * 3 / 2
        : changeBytes / 2;
  }

  private void failAll(RuntimeException failure) {
    isCancelled = true;
    copies.forEach(copy -> owner.failed(copy, failure));
    loop.execute(this::resume);
  }

  private void end() {
    if (presorter != null) {
      presorter.close();
    }
    spool.close();
    posts.close();
    dropPrepared();
    loop.execute(() -> owner.ended(this));
  }
}
