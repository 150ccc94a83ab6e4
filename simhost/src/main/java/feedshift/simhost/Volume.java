package feedshift.simhost;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** What all folders and files of one disk share: the tree, the space and the power. */
final class Volume {
  private static final long UNLIMITED = 1L << 40;

  private FolderData root = new FolderData();
  private long capacity = UNLIMITED;
  private long changesUntilPowerCut = Long.MAX_VALUE;
  private boolean isHung;
  private Runnable onSync = () -> {};
  private long changesWhileHung;

  synchronized void slowSyncs(Runnable onSync) {
    this.onSync = onSync;
  }

  synchronized void beforeSync() {
    beforeChange();
    onSync.run();
  }

  synchronized void setHung(boolean hung) {
    isHung = hung;
  }

  synchronized boolean isHung() {
    return isHung;
  }

  synchronized long changesWhileHung() {
    return changesWhileHung;
  }

  synchronized FolderData resolve(List<String> path) {
    FolderData folder = root;
    for (String name : path) {
      if (!(folder.get(name) instanceof FolderData inner)) {
        throw failure("no such folder: " + path);
      }
      folder = inner;
    }
    return folder;
  }

  synchronized Map<String, FileData> files() {
    Map<String, FileData> files = new LinkedHashMap<>();
    root.collectFiles("", files);
    return files;
  }

  synchronized long usedBytes() {
    return root.size();
  }

  synchronized long freeBytes() {
    return Math.max(0, capacity - usedBytes());
  }

  /** How far a file may grow. It skips the walk of the tree when no capacity is set. */
  synchronized long room() {
    return capacity == UNLIMITED ? UNLIMITED : freeBytes();
  }

  synchronized void setCapacity(long bytes) {
    capacity = bytes;
  }

  synchronized FolderData copyOfRoot() {
    return root.copy();
  }

  synchronized void replaceRoot(FolderData folder) {
    root = folder;
  }

  synchronized void cutPowerAfter(long changes) {
    changesUntilPowerCut = changes;
  }

  synchronized void beforeChange() {
    changesWhileHung += isHung ? 1 : 0;
    if (changesUntilPowerCut-- <= 0) {
      throw new SimDisk.PowerCut();
    }
  }

  synchronized void powerLoss(RandomGenerator random) {
    changesUntilPowerCut = Long.MAX_VALUE;
    root.powerLoss(random);
  }

  static UncheckedIOException failure(String message) {
    return new UncheckedIOException(new IOException(message));
  }
}
