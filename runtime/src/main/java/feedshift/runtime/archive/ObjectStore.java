package feedshift.runtime.archive;

import feedshift.runtime.DamagedData;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Named objects, somewhere far away. Calls block, perhaps for long, and fail with {@link
 * UncheckedIOException} if the store is out of reach. They are safe on any thread.
 */
public interface ObjectStore {
  /** Bytes that can be read at any position, any number of times. */
  @FunctionalInterface
  interface Source {
    void read(long position, byte[] into, int offset, int length);

    static Source of(byte[] bytes) {
      return (position, into, offset, length) ->
          System.arraycopy(bytes, (int) position, into, offset, length);
    }
  }

  /** One of the ways to store an object. */
  @FunctionalInterface
  interface Put {
    void put(ObjectStore store, String key, Source content, long size);
  }

  /** Durably stores an object, in place of any with that key. Keys have parts between slashes. */
  void put(String key, Source content, long size);

  /** The same for a key whose content changes. If the call fails, it cannot undo a later one. */
  default void putInOrder(String key, Source content, long size) {
    put(key, content, size);
  }

  /** The same, but it leaves an object that has the key already as it is. */
  void putIfAbsent(String key, Source content, long size);

  /** Fills the array's range. Throws {@link DamagedData} if the object is missing or too short. */
  void read(String key, long position, byte[] into, int offset, int length);

  /** An object that a listing has found. */
  record Listed(String key, long size) {}

  /** The first few objects in a folder whose keys sort after a key, in order, if there are any. */
  List<Listed> list(String folder, String after);

  /** Removes what broken uploads have left in a folder. None may be under way. */
  default void dropUnfinished(String folder) {}

  /** Whether the store may still keep content that {@link #put} has replaced in a folder. */
  default boolean hasOldVersions(String folder) {
    return false;
  }

  /** Tells this store from any other. It holds no secret, and makes no call. */
  String location();

  /** The threads that may wait for this store. Nothing else needs them. */
  Executor threads();
}
