package feedshift.consensus.replica;

import feedshift.consensus.segment.ArchiveEdits;
import feedshift.consensus.segment.EditNote;
import feedshift.consensus.segment.EntryEditor;
import feedshift.runtime.archive.Archive;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Edits a replica's committed entries, one segment at a time, with no word to its peers. Use it on
 * the group's loop, and start an edit only when the last has ended. Its futures complete there.
 */
public interface LogEditor {
  /** Safe on any thread. */
  EditNote note();

  /**
   * Edits the first local segment with entries from an index on, and gives the index at which to go
   * on. It leaves {@code spareBytes} free on the disk.
   */
  CompletableFuture<Long> editLocal(
      long from, EntryEditor editor, long spareBytes, Executor threads);

  /** See {@link ArchiveEdits#editNext}. */
  CompletableFuture<ArchiveEdits.Step> editArchived(
      Archive.@Nullable Copy previous,
      EntryEditor own,
      EntryEditor foreign,
      NavigableSet<String> others,
      long spareBytes);
}
