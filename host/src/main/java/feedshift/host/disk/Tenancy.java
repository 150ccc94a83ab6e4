package feedshift.host.disk;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * A node's use of its folder and of all folders inside it. A stopped node's tasks may still run,
 * and must not change a folder that is being deleted, or that its successor has opened.
 */
final class Tenancy {
  final Set<ChannelFile> openFiles = ConcurrentHashMap.newKeySet();

  private final ReadWriteLock changes = new ReentrantReadWriteLock();
  private boolean hasEnded;

  /** Runs a step that makes, renames or deletes something, unless the use has ended. */
  <T> T get(Io.Query<T> change) {
    changes.readLock().lock();
    try {
      return Io.get(() -> {
        if (hasEnded) {
          throw new IOException("the node has stopped");
        }
        return change.get();
      });
    } finally {
      changes.readLock().unlock();
    }
  }

  void run(Io.Action change) {
    get(() -> {
      change.run();
      return true;
    });
  }

  /** Waits for the changes that are under way, and closes all files. */
  void end() {
    changes.writeLock().lock();
    try {
      hasEnded = true;
    } finally {
      changes.writeLock().unlock();
    }
    openFiles.forEach(ChannelFile::close);
  }
}
