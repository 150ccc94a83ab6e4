package feedshift.consensus.segment;

import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One edit of a running log's local segment, which may be the one that is being appended to. Make
 * it on the writing thread. Then call {@link #prepare} on another, {@link #install} on the writing
 * thread again, and in any case {@link #close} on another.
 */
public final class SegmentEdit {
  private final SegmentLog log;
  private final Segment segment;
  private final SegmentDraft draft;
  private final long generation;

  /** Later entries may yet be replaced, so they are copied only by the writing thread. */
  private final long lastIndex;

  /** Keeps the replaced file's blocks from being freed on the writing thread. */
  private @Nullable DiskFile replaced;

  /** Edits the committed entries of the segment that holds a local, committed entry. */
  public SegmentEdit(SegmentLog log, Disk folder, long index, EntryEditor editor, long spareBytes) {
    this.log = log;
    segment = Objects.requireNonNull(log.localSegmentOf(index));
    lastIndex = Math.min(log.lastIndexOf(segment), log.committed());
    generation = log.editNote().generation();
    draft = new SegmentDraft(folder, segment, editor, spareBytes);
  }

  public long lastIndex() {
    return lastIndex;
  }

  /** On a damaged entry it starts a repair, and throws {@link DamagedData}. */
  public void prepare() {
    SegmentDraft.Walk walk = draft.editThrough(lastIndex);
    if (!walk.isWhole() || walk.lastIndex() != lastIndex) {
      log.read(segment.firstIndex(), lastIndex, _ -> true);
      throw new DamagedData(segment.name() + " could not be read whole");
    }
    if (draft.hasChanges()) {
      replaced = segment.openAgain();
    }
  }

  public void install() {
    if (!draft.hasChanges()) {
      return;
    }
    log.awaitSync();
    if (generation != log.editNote().generation()
        || !log.isSettled()
        || log.committed() < lastIndex
        || !segment.equals(log.localSegmentOf(lastIndex))) {
      throw new DamagedData(segment.name() + " is being repaired");
    }
    segment.replaceWith(draft);
  }

  /** Makes an installed edit durable, and drops any other. */
  public void close() {
    try (draft;
        DiskFile _ = replaced) {
      segment.syncRename();
    }
  }
}
