package feedshift.store.space;

import feedshift.core.config.Role;
import feedshift.store.copies.Copies;
import feedshift.store.copies.ListStorage;
import feedshift.store.copies.LogReserve;
import feedshift.store.copies.ShardReplica;
import feedshift.store.copies.StoreNode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps a view that is being built to the room that nothing else needs. A part of a view is of no
 * use, so all of its copies on the node are emptied together, and try again later.
 */
public final class SpareRoom {
  /** What such a view leaves of a row node's disk, on top of the {@link LogReserve}. */
  public static final long KEPT_DISK_BYTES = 256L << 20;

  private final StoreNode node;
  private final Copies copies;
  private final LogReserve reserve;
  private final String name;
  private boolean hasBegun;
  private int failures;

  public SpareRoom(StoreNode node, Copies copies) {
    this.node = node;
    this.copies = copies;
    reserve = node.reserve();
    name = node.layout().nameOf(node.host().node());
  }

  /** Call whenever the view's steps may have begun or ended. */
  public void giveBackIfShort() {
    if (!node.isBuildingView()) {
      return;
    }
    hasBegun |=
        copies.all().stream()
            .anyMatch(copy -> copy.step != null || Arrays.stream(copy.positions).sum() > 0);
    if (!hasBegun || !isShort()) {
      return;
    }
    failures++;
    String why =
        node.role() == Role.LIST
            ? "memory is short on %s: the view does not fit beside its list copies; raise its heap_mb, or finish the move"
            : "disk is short on %s: the view does not fit in what its other copies can spare";
    long now = node.host().nanoTime();
    for (ShardReplica copy : List.copyOf(copies.all())) {
      copies.empty(copy).holdBack(failures, why.formatted(name), now);
    }
    hasBegun = false;
  }

  private boolean isShort() {
    long now = node.host().nanoTime();
    boolean isSomeCopyWaiting =
        Stream.concat(copies.neededOnNode(), copies.all().stream())
            .anyMatch(copy -> copy.isHeldBack(now) || copy.waitsForDisk(now));
    return isSomeCopyWaiting
        || (node.role() == Role.LIST
            ? ListRoom.liveBytes(copies.ofNode())
                > ListStorage.budget(node.host(), node.layout()).roomBytes()
            : reserve.freeBytes() < KEPT_DISK_BYTES);
  }
}
