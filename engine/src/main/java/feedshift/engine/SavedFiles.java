package feedshift.engine;

import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import feedshift.runtime.NewerFormat;
import java.util.ArrayList;
import java.util.List;

/**
 * The files that a store's restart would find, for another node to copy. They stay readable until
 * the close, whatever the store merges meanwhile.
 */
public final class SavedFiles implements AutoCloseable {
  private final Manifest.State state;

  /** The caller has the store's lock. */
  SavedFiles(Manifest.State state) {
    this.state = state;
    state.files().forEach(FileRun::retain);
  }

  public byte[] position() {
    return state.position().clone();
  }

  /** The size of each file, oldest first. */
  public long[] sizes() {
    return state.files().stream().mapToLong(FileRun::bytes).toArray();
  }

  /** Reads bytes as they are stored, without checking them. Safe on any thread. */
  public byte[] read(int file, long position, int length) {
    byte[] bytes = new byte[length];
    state.files().get(file).readInOrder(position, bytes, length);
    return bytes;
  }

  /** The name under which a receiver writes a file. */
  public static String nameOf(int file) {
    return file + StoreFolder.SUFFIX;
  }

  /**
   * Makes a store of a folder that has received and synced so many files.
   *
   * @throws DamagedData if a file's header or directory is damaged
   * @throws NewerFormat if this release could not open the store
   */
  public static void complete(Disk folder, int files, byte[] position) {
    List<Manifest.Entry> entries = new ArrayList<>();
    for (int number = 0; number < files; number++) {
      try (DiskFile file = folder.open(nameOf(number))) {
        RowFile.read(new RowFile.Source(nameOf(number), file));
        entries.add(new Manifest.Entry(nameOf(number), file.size()));
      }
    }
    folder.sync();
    Manifest.create(folder, new Manifest.Stored(entries, position));
  }

  @Override
  public void close() {
    state.files().forEach(FileRun::release);
  }
}
