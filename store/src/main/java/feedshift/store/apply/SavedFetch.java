package feedshift.store.apply;

import feedshift.runtime.Codec;
import feedshift.runtime.Disk;
import feedshift.runtime.SmallFile;
import feedshift.store.copies.ShardReplica;
import feedshift.views.sort.Scratch;
import feedshift.views.sort.ScratchFile;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folder of a row replay's {@link Spool}, which outlives the step and the process. Its manifest
 * says how far the files reach. Nothing is on disk until the first file is. Safe on any thread.
 */
final class SavedFetch {
  /**
   * The manifest.
   *
   * @param from where the copies stood
   * @param sources for each partition, a bit for each log replica that was read
   * @param leastFreeBytes with less than this free, others have filled the disk
   * @param isCurrent as in a {@code Mark}. Releases up to 0.9.2 lack it, and skip it
   */
  record State(
      long[] from,
      StepChecksums.State range,
      byte[] sources,
      long leastFreeBytes,
      ScratchFile.Blocks headers,
      List<Part> parts,
      boolean isCurrent) {}

  /** One shard's changes, for the copy whose {@code Mark} has this owner. */
  record Part(int shard, long owner, ScratchFile.Blocks blocks) {}

  private static final String HEADERS = "headers";

  private static final Logger LOG = LoggerFactory.getLogger(SavedFetch.class);
  private static final int VERSION = 1;
  private static final Codec<State> CODEC = Codec.of(State.class).paddedWithZeros(1);

  /** The step that uses it. Only the loop reads and sets this and the next. */
  @Nullable ApplyBatch step;

  /** Since when its copies have waited for disk space. */
  @Nullable Long waitsSince;

  private final Disk parent;
  private final String name;

  /** The state's parts that have not been built or dropped, by shard. */
  private final Map<Integer, Part> parts = new ConcurrentHashMap<>();

  private final BitSet unwanted = new BitSet();

  private volatile UnaryOperator<Scratch> guard = UnaryOperator.identity();
  private volatile @Nullable State state;
  private volatile boolean isOnDisk;

  SavedFetch(Disk parent, String name) {
    this.parent = parent;
    this.name = name;
  }

  private static String fileOf(int shard) {
    return "shard-" + shard;
  }

  /** Reads what an earlier run has left. Throws as {@link SmallFile#read} does. */
  void load() {
    State found = manifest().read();
    if (found != null) {
      List<String> files = folder().list();
      take(found);
      parts.values().removeIf(part -> !files.contains(fileOf(part.shard)));
    }
  }

  /** Call once the state's blocks are durable. */
  void save(State next) {
    // This also makes the files' names durable, before the manifest that names them.
    folder().sync();
    manifest().replaceDurably(next);
    // A shard that it leaves out has only the changes of the earlier range.
    for (int shard : parts.keySet()) {
      if (next.parts.stream().noneMatch(part -> part.shard == shard)) {
        drop(shard);
      }
    }
    take(next);
  }

  private void take(State next) {
    state = next;
    next.parts.forEach(part -> parts.put(part.shard, part));
  }

  boolean isEmpty() {
    return parts.isEmpty();
  }

  /** Only for one that has been saved. */
  State state() {
    return Objects.requireNonNull(state);
  }

  List<Part> parts() {
    return List.copyOf(parts.values());
  }

  /** Whether it has changes that go on from where the copy stands. */
  boolean isFor(ShardReplica copy) {
    Part part = parts.get(copy.shard);
    return part != null
        && !unwanted.get(copy.shard)
        && part.owner == copy.owner
        && Arrays.equals(state().from, copy.positions);
  }

  /** No copy may use a shard's changes any more, so they go once no step has them open. */
  void giveUp(int shard) {
    unwanted.set(shard);
  }

  boolean has(int shard) {
    return parts.containsKey(shard);
  }

  /** Limits the space of the files that are opened from now on. */
  void guardWith(UnaryOperator<Scratch> limit) {
    guard = limit;
  }

  /** A shard's file with the blocks that were saved, if any. */
  ScratchFile open(int shard) {
    Part part = parts.get(shard);
    return files().open(fileOf(shard), part == null ? ScratchFile.Blocks.NONE : part.blocks);
  }

  ScratchFile openHeaders() {
    State saved = state;
    return files().open(HEADERS, saved == null ? ScratchFile.Blocks.NONE : saved.headers);
  }

  /** Forgets a shard's changes. Their file must be closed, or be about to be. */
  void forget(int shard) {
    parts.remove(shard);
  }

  /** The same for a file that is not open, which it deletes. */
  void drop(int shard) {
    forget(shard);
    delete(() -> folder().delete(fileOf(shard)));
  }

  void delete() {
    parts.clear();
    if (isOnDisk) {
      delete(() -> parent.delete(name));
    }
  }

  private void delete(Runnable deletion) {
    try {
      deletion.run();
    } catch (UncheckedIOException e) {
      LOG.warn("files of {} may stay until the next start: {}", name, e.getMessage());
    }
  }

  private Scratch files() {
    return guard.apply(new Scratch(folder()));
  }

  private SmallFile<State> manifest() {
    return new SmallFile<>(folder(), "manifest", VERSION, CODEC);
  }

  private synchronized Disk folder() {
    isOnDisk = true;
    return parent.folder(name);
  }
}
