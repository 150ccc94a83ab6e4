package feedshift.views.directory;

import feedshift.engine.Snapshot;
import feedshift.runtime.Pacer;
import feedshift.runtime.SecretHash;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of the authors who have a close in a directory. Every post's derivation asks
 * whether its author has one, and this spares nearly all of them a look-up. It takes no memory
 * until the first close. Safe on any thread.
 */
public final class ClosedFilter {
  private final int size;
  private volatile @Nullable AtomicLongArray words;

  public ClosedFilter(long bytes) {
    size = (int) Math.max(1, bytes / Long.BYTES);
  }

  /** Adds all authors that a directory has a close of. */
  public void addAll(Snapshot directory) {
    directory.scan(DirectoryTables.CLOSES, (author, _, _, _, _) -> add(author), Pacer.NONE);
  }

  synchronized void add(long author) {
    AtomicLongArray held = words;
    if (held == null) {
      held = new AtomicLongArray(size);
      words = held;
    }
    long hash = SecretHash.of(author);
    held.set(wordOf(hash), held.get(wordOf(hash)) | bitsOf(hash));
  }

  public boolean mayHave(long author) {
    AtomicLongArray held = words;
    if (held == null) {
      return false;
    }
    long hash = SecretHash.of(author);
    return (held.get(wordOf(hash)) & bitsOf(hash)) == bitsOf(hash);
  }

  private int wordOf(long hash) {
    return (int) ((hash >>> Integer.SIZE) % size);
  }

  /** Three bits of one word, so that a test costs one access to memory. */
  private static long bitsOf(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12);
  }
}
