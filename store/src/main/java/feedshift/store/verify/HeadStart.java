package feedshift.store.verify;

import feedshift.engine.Snapshot;
import feedshift.engine.Table;
import feedshift.liststore.ChangedKeys;
import feedshift.liststore.ListStore;
import feedshift.store.copies.ShardReplica;
import feedshift.views.digest.Digest;
import feedshift.views.digest.DigestDraft;
import feedshift.views.digest.ScanMeter;
import feedshift.views.digest.Sums;
import feedshift.views.sort.Workspace;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * A list copy's digest that is begun while the row copies are built. It keeps the version that it
 * has read pinned, and is given up if that costs too much memory. The node's loop owns it.
 */
final class HeadStart {
  /** Its pin may keep garbage of up to this part of the copy's size. */
  private static final int MOST_GARBAGE_PART = 4;

  private static final long LEAST_GARBAGE_BYTES = 64 << 10;

  final ShardReplica copy;
  final ScanMeter meter = new ScanMeter();
  private final ListStore store;
  private final ChangedKeys changed;
  private final DigestDraft draft;
  private boolean isReading;
  private boolean isFreed;
  private volatile boolean isDropped;

  /** Takes what makes its workspace from a test of whether the work is cancelled. */
  HeadStart(ShardReplica copy, List<Table> tables, Function<BooleanSupplier, Workspace> spaces) {
    this.copy = copy;
    store = (ListStore) copy.store;
    changed = store.trackChanges();
    draft = new DigestDraft(tables, spaces.apply(() -> isDropped), meter);
  }

  /** Reads the pinned version, on a background thread. */
  void scan() {
    draft.begin(changed.pinned());
  }

  /** Completes the digest for a later version, on a background thread. */
  Sums<Digest> complete(Snapshot later) {
    return draft.complete(changed.until(later));
  }

  /** False for a cut that the copy had passed when this began. */
  boolean reaches(Snapshot version) {
    return changed.reaches(version);
  }

  boolean isReading() {
    return isReading;
  }

  boolean isDropped() {
    return isDropped;
  }

  boolean isShortOfMemory() {
    return store.pages().isPressed();
  }

  boolean keepsMuchGarbage() {
    return store.garbageBytes() > Math.max(LEAST_GARBAGE_BYTES, copy.bytes() / MOST_GARBAGE_PART);
  }

  /** Call it around each background task. */
  void setReading(boolean reads) {
    isReading = reads;
    if (isDropped) {
      drop();
    }
  }

  /** Lets go of the pin once the sums are complete. They are then the caller's. */
  void handOver() {
    isReading = false;
    isFreed = true;
    changed.close();
  }

  void drop() {
    isDropped = true;
    if (!isReading && !isFreed) {
      isFreed = true;
      changed.close();
      draft.close();
    }
  }
}
