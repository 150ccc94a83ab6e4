package feedshift.runtime.archive;

import feedshift.runtime.DamagedData;
import java.io.UncheckedIOException;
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
  }

  /** Durably stores an object, in place of any with that key. Keys have parts between slashes. */
  void put(String key, Source content, long size);

  /** Fills the array's range. Throws {@link DamagedData} if the object is missing or too short. */
  void read(String key, long position, byte[] into, int offset, int length);

  /** The threads that may wait for this store. Nothing else needs them. */
  Executor threads();
}
