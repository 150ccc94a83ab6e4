package feedshift.store.serve;

import feedshift.core.api.Cut;
import feedshift.core.api.CutIdentity;
import feedshift.core.config.Role;
import feedshift.engine.Snapshot;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Refused;
import feedshift.store.copies.Copies;
import feedshift.store.copies.ShardReplica;
import feedshift.store.copies.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots that one read takes, all at one cut. This is the fence: a copy is opened only at a
 * cut in which its store owns the shard, or control lets it stand in, under the epoch that the
 * caller names, and only if it holds the events that the caller means.
 */
final class OpenShards implements AutoCloseable {
  /** The copy is live, and has yet to apply the cut or to be compared with the log. */
  @SuppressWarnings("StaticAssignmentOfThrowable") // a refusal has no stack trace
  static final Refused NOT_YET =
      new Refused(
          Refused.Reason.NOT_READY, "the cut is not applied yet, or not compared with the log");

  /**
   * A copy at the cut.
   *
   * @param later the versions after it
   */
  record Opened(ShardReplica copy, Version version, Snapshot snapshot, List<Version> later) {}

  /**
   * Which reads may pass.
   *
   * @param stores those in whose epochs the copies answer
   * @param barred the shards that may not be read
   * @param standIns the shards whose copies also answer in the other store's epochs
   */
  record Fence(Set<Role> stores, BitSet barred, BitSet standIns) {
    /** For shadow reads. They run the same code as real ones, so that it is compiled for those. */
    static final Fence NONE = new Fence(EnumSet.of(Role.LIST, Role.ROW), new BitSet());

    Fence(Set<Role> stores, BitSet barred) {
      this(stores, barred, new BitSet());
    }
  }

  private final Copies copies;
  private final Fence fence;
  private final long cut;
  private final @Nullable CutIdentity identity;
  private final List<Opened> opened = new ArrayList<>(4);

  OpenShards(Copies copies, Fence fence, long cut, @Nullable CutIdentity identity) {
    this.copies = copies;
    this.fence = fence;
    this.cut = cut;
    this.identity = identity;
  }

  /** Opens a shard, unless it is open already, or throws {@link Refused}. */
  Opened open(int shard, int epoch) {
    for (Opened each : opened) {
      if (each.copy.shard == shard) {
        return each;
      }
    }
    if (!fence.stores.contains(Role.servingIn(epoch)) && !fence.standIns.get(shard)) {
      throw new Refused(Refused.Reason.STALE_EPOCH, "epoch " + epoch + " is not this store's");
    }
    ShardReplica copy = copies.get(shard);
    List<Version> window = copy == null ? List.of() : copy.window();
    if (copy == null || window.isEmpty()) {
      throw new Refused(Refused.Reason.NOT_READY, "no live copy of shard " + shard);
    }
    if (fence.barred.get(shard)) {
      throw new Refused(Refused.Reason.NOT_READY, "shard " + shard + " is not verified here");
    }
    if (cut > window.getLast().cut().number()) {
      throw NOT_YET;
    }
    int index = ShardReplica.indexOf(window, cut);
    if (index >= 0 && window.get(index).cut().epochs()[shard] != epoch) {
      throw new Refused(
          Refused.Reason.STALE_EPOCH,
          "epoch " + epoch + " of shard " + shard + " is not in force at cut " + cut);
    }
    if (index >= 0 && identity != null) {
      requireEvents(identity, copy, window.get(index).cut());
    }
    Snapshot snapshot = index < 0 ? null : window.get(index).snapshots().borrow();
    if (snapshot == null) {
      throw new Refused(
          Refused.Reason.CUT_TOO_OLD, "cut " + cut + " is outside the window of shard " + shard);
    }
    opened.add(
        new Opened(copy, window.get(index), snapshot, window.subList(index + 1, window.size())));
    return opened.getLast();
  }

  private void requireEvents(CutIdentity meant, ShardReplica copy, Cut held) {
    boolean hasPositions =
        opened.isEmpty()
            ? held.fingerprint() == meant.fingerprint()
            : Arrays.equals(held.positions(), opened.getFirst().version.cut().positions());
    if (!hasPositions) {
      throw new Refused(Refused.Reason.NOT_READY, "cut " + cut + " is of another history here");
    }
    if (!copy.isProvenIn(meant.era())) {
      copies.eraOfReads = meant.era();
      throw NOT_YET;
    }
  }

  /** Runs a read of one shard. If that meets damage, the copy is replaced and the read refused. */
  void read(Opened shard, Runnable read) {
    try {
      read.run();
    } catch (DamagedData damage) {
      copies.damaged(shard.copy, damage);
      throw new Refused(Refused.Reason.NOT_READY, "shard " + shard.copy.shard + " is damaged here");
    }
  }

  @Override
  public void close() {
    opened.forEach(shard -> shard.version.snapshots().giveBack(shard.snapshot));
  }
}
