package feedshift.consensus.upkeep;

import feedshift.consensus.replica.LogEditor;
import feedshift.consensus.segment.ArchiveEdits;
import feedshift.consensus.segment.EditNote;
import feedshift.consensus.segment.EntryEditor;
import feedshift.consensus.segment.SegmentEdit;
import feedshift.consensus.segment.SegmentLog;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.Loop;
import feedshift.runtime.archive.Archive;
import java.util.NavigableSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Edits a segment log in turns with its archiver. */
final class SegmentLogEditor implements LogEditor {
  private final Loop loop;
  private final SegmentLog log;
  private final Disk folder;
  private final @Nullable Archiver archiver;

  SegmentLogEditor(Loop loop, SegmentLog log, Disk folder, @Nullable Archiver archiver) {
    this.loop = loop;
    this.log = log;
    this.folder = folder;
    this.archiver = archiver;
  }

  @Override
  public EditNote note() {
    return log.editNote();
  }

  @Override
  public CompletableFuture<Long> editLocal(
      long from, EntryEditor editor, long spareBytes, Executor threads) {
    return inTurn(() -> {
      long index = Math.max(from, log.firstLocalIndex());
      if (index > log.committed() || !log.isLocal(index)) {
        return CompletableFuture.failedFuture(new DamagedData("the log is still being copied"));
      }
      SegmentEdit edit = new SegmentEdit(log, folder, index, editor, spareBytes);
      return CompletableFuture.runAsync(edit::prepare, threads)
          .thenRunAsync(edit::install, loop)
          .whenCompleteAsync((_, _) -> edit.close(), threads)
          .thenApply(_ -> edit.lastIndex() + 1);
    });
  }

  @Override
  public CompletableFuture<ArchiveEdits.Step> editArchived(
      Archive.@Nullable Copy previous,
      EntryEditor own,
      EntryEditor foreign,
      NavigableSet<String> others,
      long spareBytes) {
    Archiver present = archiver;
    return present == null
        ? CompletableFuture.completedFuture(new ArchiveEdits.Step(null, ""))
        : inTurn(() ->
            present.edit(edits -> edits.editNext(previous, own, foreign, others, spareBytes)));
  }

  /** No segment may move to the archive or back while it is edited. */
  private <T> CompletableFuture<T> inTurn(Supplier<CompletableFuture<T>> work) {
    CompletableFuture<Boolean> turn = new CompletableFuture<>();
    CompletableFuture<T> result =
        turn.thenCompose(_ -> work.get())
            .whenCompleteAsync(
                (_, _) -> {
                  if (archiver != null) {
                    archiver.resume();
                  }
                },
                loop);
    if (archiver == null) {
      turn.complete(true);
    } else {
      archiver.pause(() -> turn.complete(true));
    }
    return result;
  }
}
