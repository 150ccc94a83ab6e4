package feedshift.views.sort;

import feedshift.runtime.Pacer;
import org.jspecify.annotations.Nullable;

/**
 * What a piece of work may use.
 *
 * @param memoryBytes the heap that it may fill before it turns to scratch files
 * @param scratch null if the work is known to be small, and stays in memory
 */
public record Workspace(long memoryBytes, @Nullable Scratch scratch, Pacer pacer) {
  public static final Workspace IN_MEMORY = new Workspace(Long.MAX_VALUE, null, Pacer.NONE);

  /** The same with one {@code divisor}th of the memory. */
  public Workspace part(int divisor) {
    return new Workspace(memoryBytes / divisor, scratch, pacer);
  }

  /** Whether so many bytes belong on disk. */
  public boolean isExceededBy(long bytes) {
    return scratch != null && bytes > memoryBytes;
  }
}
