package feedshift.simhost;

import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A disk in memory that knows what was synced. Paths are relative to it, as in {@code
 * "raft/0/log"}.
 */
public final class SimDisk implements Disk {
  /** Thrown by the change that {@link #cutPowerAfter} chose. A world turns it into a power loss. */
  public static final class PowerCut extends Error {
    PowerCut() {
      super("the power is cut");
    }
  }

  /** A copy of all that the disk held. */
  public static final class Snapshot {
    private final FolderData root;

    private Snapshot(FolderData root) {
      this.root = root;
    }
  }

  private final List<MemorySegment> nameless = new ArrayList<>();
  private boolean refusesNameless;
  private final Volume volume = new Volume();
  private final SimFolder root = new SimFolder(volume, List.of());

  @Override
  public Disk folder(String name) {
    return root.folder(name);
  }

  @Override
  public List<String> list() {
    return root.list();
  }

  @Override
  public DiskFile open(String name) {
    return root.open(name);
  }

  @Override
  public void delete(String name) {
    root.delete(name);
  }

  @Override
  public void rename(String from, String to) {
    root.rename(from, to);
  }

  @Override
  public void sync() {
    root.sync();
  }

  @Override
  public long freeBytes() {
    return Math.max(
        0, root.freeBytes() - nameless.stream().mapToLong(MemorySegment::byteSize).sum());
  }

  @Nullable MemorySegment mapNameless(long bytes) {
    if (bytes > freeBytes() || refusesNameless) {
      return null;
    }
    nameless.add(Arena.ofAuto().allocate(bytes, Long.BYTES));
    return nameless.getLast();
  }

  /** Has the disk refuse files that have no name whatever its room, as if it had no inodes left. */
  public void setRefusesNameless(boolean refuses) {
    refusesNameless = refuses;
  }

  void dropNameless() {
    nameless.clear();
  }

  /** The content of the files that the running node has mapped, and that have no name. */
  public List<byte[]> namelessFiles() {
    return nameless.stream().map(file -> file.toArray(ValueLayout.JAVA_BYTE)).toList();
  }

  /** Changes one bit of such a file. */
  public void damageNameless(int file, long offset, int bit) {
    MemorySegment bytes = nameless.get(file);
    bytes.set(
        ValueLayout.JAVA_BYTE,
        offset,
        (byte) (bytes.get(ValueLayout.JAVA_BYTE, offset) ^ 1 << bit));
  }

  /** The path of every file, at any depth. */
  public List<String> files() {
    return List.copyOf(volume.files().keySet());
  }

  public long size(String path) {
    return file(path).size();
  }

  /** A file's bytes, also those that the disk would fail to read. */
  public byte[] content(String path) {
    FileData readable = file(path).copy();
    byte[] bytes = new byte[Math.toIntExact(readable.size())];
    readable.read(0, bytes, 0, bytes.length);
    return bytes;
  }

  public long usedBytes() {
    return volume.usedBytes();
  }

  /** A write that would pass this total stores what fits and then fails. */
  public void setCapacity(long bytes) {
    volume.setCapacity(bytes);
  }

  /** While it hangs, a loop that changes the disk stands still after that task. */
  public void setHung(boolean hung) {
    volume.setHung(hung);
  }

  Volume volume() {
    return volume;
  }

  /** Flips every bit of a range, lastingly and in every mapping. */
  public void damage(String path, long position, int length) {
    file(path).damage(Math.toIntExact(position), length);
  }

  /** Makes reads of a range fail, as bad sectors do. A length of 0 mends the file. */
  public void failReads(String path, long position, long length) {
    file(path).failReads(position, position + length);
  }

  /** Makes a file's next sync fail. A later power loss then zeroes what that sync was to save. */
  public void failNextSync(String path) {
    file(path).failNextSync();
  }

  public Snapshot snapshot() {
    return new Snapshot(volume.copyOfRoot());
  }

  /** Goes back to a snapshot, of this disk or another. */
  public void restore(Snapshot snapshot) {
    volume.replaceRoot(snapshot.root.copy());
  }

  public void wipe() {
    volume.replaceRoot(new FolderData());
  }

  /**
   * Lets this many more writes, syncs, creates, renames and deletes through. Later ones throw
   * {@link PowerCut} until {@link #powerLoss}, so a test can stop code in the middle of a task.
   */
  public void cutPowerAfter(long changes) {
    volume.cutPowerAfter(changes);
  }

  /** Loses, keeps or tears each unsynced write, and undoes a folder's last unsynced changes. */
  public void powerLoss(RandomGenerator random) {
    volume.powerLoss(random);
  }

  private FileData file(String path) {
    return Objects.requireNonNull(volume.files().get(path), path);
  }
}
