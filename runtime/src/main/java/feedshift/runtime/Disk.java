package feedshift.runtime;

import java.util.List;

/**
 * A folder. Calls block, are safe on any thread, and fail with {@link UncheckedIOException}, which
 * includes a full disk.
 */
public interface Disk {
  /** A folder inside this one, durably created if it is missing. */
  Disk folder(String name);

  /** The names of the files and folders here, sorted. */
  List<String> list();

  /** Opens a file, creating it if it is missing. */
  DiskFile open(String name);

  /** Deletes a file, or a folder with all it holds, if it exists. */
  void delete(String name);

  /** Renames atomically, replacing any file of the new name. */
  void rename(String from, String to);

  /** Makes this folder's creates, renames and deletes durable. */
  void sync();

  long freeBytes();
}
