package feedshift.consensus.segment;

import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import java.util.List;

/** Edits the local files of a {@link ClosedLog} that nobody is reading. */
public final class ClosedLogEdits {
  private ClosedLogEdits() {}

  /** The files that may hold entries, in order. */
  public static List<String> filesIn(Disk folder) {
    return folder.list().stream()
        .filter(name ->
            isDraft(name)
                || name.endsWith(Segment.SUFFIX)
                || ArchiveEdits.UPLOAD.matcher(name).matches())
        .toList();
  }

  /** Durably edits a file's intact entries, and zeroes its damaged bytes. */
  public static void edit(Disk folder, String name, EntryEditor editor, long spareBytes) {
    if (isDraft(name)) {
      folder.delete(name);
    } else {
      try (DiskFile file = folder.open(name);
          SegmentDraft draft =
              new SegmentDraft(
                  folder, new SegmentBytes(name, file::read, file.size()), editor, spareBytes)) {
        draft.editAndBlank();
        if (draft.hasChanges()) {
          draft.finish(file::read, file.size(), name);
        }
      }
    }
    folder.sync();
  }

  private static boolean isDraft(String name) {
    return name.equals(SegmentDraft.FILE) || name.equals(OldSegments.DRAFT);
  }
}
