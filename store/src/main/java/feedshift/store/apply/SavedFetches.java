package feedshift.store.apply;

import feedshift.core.api.Cut;
import feedshift.core.config.Layout;
import feedshift.engine.RowStore;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.Host;
import feedshift.store.copies.Copies;
import feedshift.store.copies.CutHistory;
import feedshift.store.copies.LogReserve;
import feedshift.store.copies.Mark;
import feedshift.store.copies.ShardReplica;
import feedshift.store.copies.StoreNode;
import feedshift.store.pace.Throttle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a row node's replays have fetched and not yet built. A replay that was stopped by a restart,
 * a full disk or a more urgent replay goes on from there. The node's loop owns it.
 */
final class SavedFetches {
  private static final Logger LOG = LoggerFactory.getLogger(SavedFetches.class);
  private static final String PREFIX = "fetch-";

  private final StoreNode node;
  private final Host host;
  private final Layout layout;
  private final Copies copies;
  private final Throttle throttle;
  private final LogReserve reserve;
  private final List<SavedFetch> all = new ArrayList<>();
  private @Nullable Disk folder;
  private long nextNumber;

  SavedFetches(StoreNode node, Copies copies, Throttle throttle) {
    this.node = node;
    this.throttle = throttle;
    host = node.host();
    layout = node.layout();
    this.copies = copies;
    reserve = node.reserve();
  }

  /** Deletes the changes that no copy can use, and those whose space is needed more. */
  void prune() {
    folder();
    for (SavedFetch fetch : List.copyOf(all)) {
      ApplyBatch step = fetch.step;
      boolean mustGo = isSpaceNeeded(usersOf(fetch));
      for (SavedFetch.Part part : fetch.parts()) {
        ShardReplica copy = copies.get(part.shard());
        boolean isUnbuilt = copy != null && fetch.isFor(copy);
        // A running step has the files of its unbuilt copies open, even of those that have closed.
        boolean isUseless =
            step == null
                ? mustGo || (!isUnbuilt && (copy == null || !awaitsFlush(copy, fetch)))
                : copy != null
                    && !isUnbuilt
                    && step.copies.contains(copy)
                    && !awaitsFlush(copy, fetch);
        if (isUseless) {
          fetch.drop(part.shard());
        }
      }
      if (step == null && fetch.isEmpty()) {
        fetch.delete();
        all.remove(fetch);
      } else if (step != null && step.isHeld() && isSpaceNeeded(step.copies)) {
        step.cancel();
      }
    }
  }

  /** Whether a copy has been built, but a restart would still put it back to the fetch's start. */
  private boolean awaitsFlush(ShardReplica copy, SavedFetch fetch) {
    long[] from = fetch.state().from();
    return !Arrays.equals(copy.positions, from)
        && Arrays.equals(
            Mark.decode(((RowStore) copy.store).savedPosition(), layout).positions(), from);
  }

  /** Whether the log or a copy that serves lacks the space that these copies' changes take. */
  private boolean isSpaceNeeded(List<ShardReplica> users) {
    if (users.isEmpty() || !users.stream().allMatch(this::comesLast)) {
      return false;
    }
    if (node.isBuildingView() && users.getFirst().isHeldBack(host.nanoTime())) {
      return true;
    }
    return reserve.reclaims()
        || copies.all().stream()
            .anyMatch(copy -> !comesLast(copy) && copy.waitsForDisk(host.nanoTime()));
  }

  private boolean comesLast(ShardReplica copy) {
    return reserve.comesLast(copy.shard);
  }

  private static void retain(SavedFetch fetch, List<ShardReplica> users) {
    for (SavedFetch.Part part : fetch.parts()) {
      if (users.stream().noneMatch(copy -> copy.shard == part.shard())) {
        fetch.drop(part.shard());
      }
    }
  }

  void giveUp(int shard) {
    all.forEach(fetch -> fetch.giveUp(shard));
  }

  List<ShardReplica> usersOf(SavedFetch fetch) {
    return copies.all().stream().filter(fetch::isFor).toList();
  }

  @Nullable SavedFetch of(ShardReplica copy) {
    return all.stream().filter(fetch -> fetch.isFor(copy)).findFirst().orElse(null);
  }

  /** The saved fetch with which some of the copies can go on toward a cut, if there is one. */
  @Nullable SavedFetch among(List<ShardReplica> group, Cut target) {
    return all.stream()
        .filter(fetch -> group.stream().anyMatch(fetch::isFor))
        .filter(fetch -> CutHistory.holds(target, fetch.state().range().reached()))
        .findFirst()
        .orElse(null);
  }

  /**
   * Whether others have filled the disk, so that a build would fail and use the changes up. After a
   * while that is tried all the same, since it gives their space back.
   */
  boolean mustWaitForDisk(SavedFetch fetch) {
    if (reserve.freeFor(usersOf(fetch)) >= fetch.state().leastFreeBytes()) {
      fetch.waitsSince = null;
      return false;
    }
    if (fetch.waitsSince == null) {
      fetch.waitsSince = host.nanoTime();
    }
    return host.nanoTime() - fetch.waitsSince < ApplyBatch.DISK_PATIENCE_NANOS;
  }

  /** Readies a fetch for a replay of just these copies: the saved one, or else a new one. */
  SavedFetch prepare(@Nullable SavedFetch saved, List<ShardReplica> group) {
    SavedFetch fetch = saved;
    if (fetch == null) {
      fetch = new SavedFetch(folder(), PREFIX + nextNumber++);
      all.add(fetch);
    }
    retain(fetch, group);
    fetch.guardWith(files -> reserve.guard(files, group));
    return fetch;
  }

  /** The step has ended. */
  void release(ApplyBatch step) {
    all.stream().filter(fetch -> step.equals(fetch.step)).forEach(fetch -> fetch.step = null);
  }

  /** Opened at first use, which a full disk may put off. */
  private Disk folder() {
    if (folder == null) {
      Disk rows = host.disk().folder("rows");
      rows = reserve.hasLog() ? throttle.takingTurns(rows) : rows;
      all.clear();
      for (String name : rows.list()) {
        if (name.matches(PREFIX + "[0-9]{1,18}")) {
          nextNumber = Math.max(nextNumber, Long.parseLong(name.substring(PREFIX.length())) + 1);
          all.add(load(new SavedFetch(rows, name)));
        }
      }
      folder = rows;
    }
    return folder;
  }

  private static SavedFetch load(SavedFetch fetch) {
    try {
      fetch.load();
    } catch (DamagedData e) {
      LOG.warn("a replay will fetch its changes again: {}", e.getMessage());
    }
    return fetch;
  }
}
