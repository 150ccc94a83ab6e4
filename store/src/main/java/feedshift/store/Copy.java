package feedshift.store;

import feedshift.core.ControlApi;
import feedshift.core.Cut;
import feedshift.engine.Store;
import feedshift.liststore.ListStore;
import feedshift.views.feeds.ChangedFeeds;
import feedshift.views.feeds.WithheldEntries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's copy of one shard. It <em>replays</em> in large steps until it is near the newest
 * cut, and is then <em>live</em>: it applies each cut and keeps a window of them for reads. The
 * node's loop owns it; other threads use only the store, the window, the size and the closed flag.
 */
final class Copy {
  private static final Logger LOG = LoggerFactory.getLogger(Copy.class);

  /** Doubles with each failure in a row, up to about two minutes. */
  private static final long WAIT_NANOS = 250_000_000;

  private static final int MOST_DOUBLINGS = 9;
  private static final long DISK_WAIT_NANOS = 1_000_000_000;

  /** Bounds memory while the visible cut stands still. */
  private static final int MOST_VERSIONS = 400;

  private static final long MEASURE_EVERY_NANOS = 1_000_000_000;

  /** Nearly all reads are at one of the newest few cuts. */
  private static final int POOLED_VERSIONS = 4;

  final int shard;
  final Store store;

  /** How much of each stream the store holds. Between two cuts after a step that stopped short. */
  long[] positions;

  /** The step that is advancing it. */
  @Nullable Step step;

  boolean isLive;

  /** Whether it needs no verification before it serves. See {@link Vouching}. */
  boolean isVouched;

  /** What its marks say of whose it is. See {@link Mark#ownerOf}. */
  volatile long owner;

  /** How long a live step has lately taken to build and append its run. */
  volatile long buildNanos;

  /** What the shard's list copy took when it was last live on this node, or 0. */
  long formerBytes;

  /** What a list copy's references stand for. */
  final WithheldEntries withheld = new WithheldEntries();

  /** How often its replay has reached the cut that it aimed for. */
  int replayRounds;

  /** How often it has lacked {@link Room} since it last reached a cut, and when to try again. */
  int failures;

  long retryAt;

  /** Whether it is live, and waits for memory to be freed. */
  boolean isStalled;

  long stalledAt;

  private String waitsFor = "";

  /** Why its writes have failed since its last step, or empty, and when to try again. */
  private String diskFault = "";

  private long diskRetryAt;
  private boolean isDiskShortage;

  /** What it has given up for room, or empty. */
  volatile String slowedBy = "";

  /**
   * For each partition, a bit for each log replica that its replay has read from. Empty if it was
   * begun before this process.
   */
  private final byte[] sources;

  private volatile List<Version> window = List.of();
  private volatile boolean isClosed;
  private volatile long bytes;
  private volatile long measuredAt;

  Copy(int shard, Store store, long[] positions) {
    this.shard = shard;
    this.store = store;
    this.positions = positions;
    sources = new byte[Arrays.stream(positions).sum() == 0 ? positions.length / 2 : 0];
  }

  void replayedFrom(int partition, int replica) {
    if (sources.length > 0) {
      sources[partition] |= (byte) (1 << replica);
    }
  }

  /** What {@link ControlApi.CopyReport#sources} is to say. It matters only until a verification. */
  byte[] sources() {
    return isVouched ? new byte[0] : sources.clone();
  }

  /** The readable versions, oldest first. */
  List<Version> window() {
    return window;
  }

  long appliedCut() {
    List<Version> versions = window;
    return versions.isEmpty() ? -1 : versions.getLast().cut().number();
  }

  /** The cut's place in a window, or -1. */
  static int indexOf(List<Version> window, long cut) {
    int index = window.size() - 1;
    while (index >= 0 && window.get(index).cut().number() != cut) {
      index--;
    }
    return index;
  }

  /** Makes the store's newest version readable, and drops those before {@code oldestCut}. */
  void publish(Cut cut, ChangedFeeds changedFeeds, long oldestCut) {
    List<Version> versions = new ArrayList<>(window);
    versions.add(
        new Version(cut, store.version(), new SnapshotPool(store, store.version()), changedFeeds));
    failures = 0;
    waitsFor = "";
    keep(versions, oldestCut);
  }

  /** Has it wait for room, the longer the more often it has failed. */
  void holdBack(int failures, String why, long nowNanos) {
    this.failures = failures;
    retryAt = nowNanos + (WAIT_NANOS << Math.min(failures, MOST_DOUBLINGS));
    waitsFor = why;
    LOG.warn("shard {} waits: {}", shard, why);
  }

  boolean isHeldBack(long nowNanos) {
    return (failures > 0 || isStalled) && nowNanos - retryAt < 0;
  }

  /** Has it wait a moment for its disk, while the node's other copies go on. */
  void waitForDisk(String why, boolean isShortage, long nowNanos) {
    isDiskShortage = isShortage;
    if (!why.equals(diskFault)) {
      LOG.warn("shard {} is waiting for the disk: {}", shard, why);
    }
    diskFault = why;
    diskRetryAt = nowNanos + DISK_WAIT_NANOS;
  }

  boolean waitsForDisk(long nowNanos) {
    return !diskFault.isEmpty() && nowNanos - diskRetryAt < 0;
  }

  /** The store now holds the positions. */
  void advanceTo(long[] reached) {
    // A step over no events writes nothing, and so says nothing about the disk.
    diskFault = Arrays.equals(positions, reached) ? diskFault : "";
    positions = reached;
    isStalled = false;
  }

  /** Lets go of all that keeps an idle store from freeing memory. */
  void letGo(long oldestCut) {
    keep(window, oldestCut);
    window.forEach(version -> version.snapshots().empty());
  }

  /** Keeps only the version that the store stands at, which is none between two cuts. */
  void shedVersions() {
    if (standsAtCut()) {
      letGo(Long.MAX_VALUE);
    } else {
      closeWindow();
    }
  }

  private void closeWindow() {
    window.forEach(version -> version.snapshots().close());
    window = List.of();
  }

  private void keep(List<Version> versions, long oldestCut) {
    int first = Math.max(0, versions.size() - MOST_VERSIONS);
    while (first < versions.size() - 1 && versions.get(first).cut().number() < oldestCut) {
      first++;
    }
    window = List.copyOf(versions.subList(first, versions.size()));
    versions
        .subList(0, Math.max(first, versions.size() - POOLED_VERSIONS))
        .forEach(version -> version.snapshots().close());
  }

  /** Whether the store stands exactly at the newest version of the window. */
  boolean standsAtCut() {
    return !window.isEmpty() && Arrays.equals(positions, window.getLast().cut().positions());
  }

  long oldestStoreVersion() {
    List<Version> versions = window;
    return versions.isEmpty() ? store.version() : versions.getFirst().storeVersion();
  }

  /** The newest of the store's versions that a reader may ask for. */
  long newestStoreVersion() {
    List<Version> versions = window;
    return versions.isEmpty() ? store.version() : versions.getLast().storeVersion();
  }

  /** For the thread that has just appended, since the loop must not wait for the store's locks. */
  void measure(long nowNanos, boolean isReplay) {
    if (isReplay || nowNanos - measuredAt >= MEASURE_EVERY_NANOS) {
      measuredAt = nowNanos;
      bytes = store.bytes();
    }
  }

  /** What the store takes. A list store tells that without a lock, so it is never out of date. */
  long bytes() {
    return store instanceof ListStore ? store.bytes() : bytes;
  }

  /** What {@link ControlApi.CopyReport#referredBytes} is to say. */
  long referredBytes() {
    return store instanceof ListStore lists ? withheld.bytes(lists.replacedEntries()) : 0;
  }

  /** What {@link ControlApi.CopyReport#shortage} is to say. */
  String shortage() {
    if (!waitsFor.isEmpty()) {
      return waitsFor;
    }
    if (!diskFault.isEmpty() && isDiskShortage) {
      return diskFault;
    }
    // Control takes a copy that is not built, and names a shortage, for one that does not fit.
    return window.isEmpty() ? "" : slowedBy;
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
    closeWindow();
    store.close();
  }
}
