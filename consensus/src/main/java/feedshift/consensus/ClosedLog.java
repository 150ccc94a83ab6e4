package feedshift.consensus;

import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log of a replica that has left its group for good. It includes the entries that were
 * not known to be committed. One thread may use it at a time.
 */
public final class ClosedLog implements AutoCloseable {
  private final SegmentLog log;

  /** The retention says where archived segments are. Nothing is moved or deleted by it. */
  public ClosedLog(Disk folder, Retention retention) {
    log = new SegmentLog(folder, Long.MAX_VALUE, retention, _ -> {});
  }

  public long lastIndex() {
    return log.last().index();
  }

  /** The entry, or null if it only opens a term. Throws {@link DamagedData}. */
  public byte @Nullable [] read(long index) {
    log.releaseIdle();
    Entry entry = log.entries(index, index).getFirst();
    return entry.internal() ? null : entry.bytes();
  }

  @Override
  public void close() {
    log.releaseAll();
  }
}
