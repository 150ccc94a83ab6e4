package feedshift.liststore;

import feedshift.engine.Snapshot;
import feedshift.views.digest.Changes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * A pinned version, and the keys that appends have changed since. Each key is noted once, by one of
 * its blocks, which the pin keeps from being freed.
 */
public final class ChangedKeys implements AutoCloseable {
  private final Blocks blocks;
  private final ListSnapshot pinned;
  private final IntArrayList[] byTable;
  private volatile boolean isClosed;

  ChangedKeys(Blocks blocks, int tables, ListSnapshot pinned) {
    this.blocks = blocks;
    this.pinned = pinned;
    byTable = new IntArrayList[tables];
    Arrays.setAll(byTable, _ -> new IntArrayList(0));
  }

  public Snapshot pinned() {
    return pinned;
  }

  /** Compares the pinned version with a later one. The caller must read neither meanwhile. */
  public Changes until(Snapshot later) {
    if (!reaches(later)) {
      throw new IllegalArgumentException("the changes go from a version to a later one");
    }
    return new ListChanges(blocks, this::of, pinned, (ListSnapshot) later);
  }

  /** Whether the pinned version is not newer than this one, so that {@link #until} can take it. */
  public boolean reaches(Snapshot other) {
    return ((ListSnapshot) other).version >= pinned.version;
  }

  /** Takes a key's newest block before an append, or 0, and that after it. */
  void note(int table, int top, int newest) {
    if (!isClosed && (top == 0 || blocks.version(top) <= pinned.version)) {
      synchronized (this) {
        byTable[table].add(top == 0 ? newest : top);
      }
    }
  }

  private synchronized int[] of(int table) {
    return byTable[table].toIntArray();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    Arrays.setAll(byTable, _ -> new IntArrayList(0));
    pinned.close();
  }
}
