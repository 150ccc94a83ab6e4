package feedshift.log.erase;

import feedshift.consensus.segment.ClosedLogEdits;
import feedshift.core.api.LogApi.Place;
import feedshift.core.event.EventView;
import feedshift.log.partition.DiskReserve;
import feedshift.log.partition.Partition;
import feedshift.log.recovery.CutOffEvents;
import feedshift.log.recovery.OldLogFolders;
import feedshift.runtime.ByteReader;
import feedshift.runtime.Disk;
import feedshift.runtime.Refused;
import feedshift.runtime.SmallFile;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Erases in a partition's logs from before a refill, and in events that were cut off its log. */
public final class SetAsideFiles {
  /**
   * How far a pass has come.
   *
   * @param done names in the data folder, and names with a slash for what else the pass covers or
   *     has left
   * @param folder the old log that is under way, or empty
   * @param file the last of its files that is done
   */
  public record Cursor(List<String> done, String folder, String file) {

    Cursor withDone(String name) {
      return new Cursor(Stream.concat(done.stream(), Stream.of(name)).toList(), "", "");
    }
  }

  record Step(Cursor cursor, boolean isLast) {}

  private final Partition partition;
  private final Disk disk;
  private final DeadTexts texts;

  SetAsideFiles(Partition partition, DeadTexts texts) {
    this.partition = partition;
    this.texts = texts;
    disk = partition.host().disk();
  }

  /** The first name in the data folder that a pass has not dealt with, or null. */
  @Nullable String firstAfter(Cursor cursor) {
    return Stream.concat(
            OldLogFolders.allOf(disk, partition.number()).stream(),
            disk.list().stream().filter(this::isCutOff))
        .filter(name -> !cursor.done().contains(name))
        .findFirst()
        .orElse(null);
  }

  /** Whether some of their events are on their way into the log. */
  boolean areInUse() {
    return !OldLogFolders.pending(disk, number -> number == partition.number()).isEmpty()
        || !CutOffEvents.pendingOf(partition).isEmpty();
  }

  /** The number of the last purge that any old log was ordered to do, or 0. */
  long lastPurge() {
    return OldLogFolders.allOf(disk, partition.number()).stream()
        .mapToLong(this::lastPurgeOf)
        .max()
        .orElse(0);
  }

  private long lastPurgeOf(String oldLog) {
    try {
      Disk folder = disk.folder(oldLog);
      return folder.list().contains("raft") ? new SavedOrders(folder).get().purge() : 0;
    } catch (UncheckedIOException _) {
      // The refill names a folder that cannot be read, and the node must start for that.
      return 0;
    }
  }

  /** Refuses while they {@link #areInUse}. Until then their damaged bytes may yet be mended. */
  void requireUnused() {
    if (areInUse()) {
      throw new Refused(
          Refused.Reason.NOT_READY, "events that were set aside have yet to be saved again");
    }
  }

  /** Durably erases in one file. */
  Step eraseNext(Cursor cursor, Place horizon) {
    requireUnused();
    String name = firstAfter(cursor);
    if (name == null) {
      return new Step(cursor, true);
    }
    try {
      if (!isCutOff(name)) {
        return eraseInOldLog(name, cursor, horizon);
      }
      eraseInCutOff(name, horizon);
      return new Step(cursor.withDone(name), false);
    } catch (UncheckedIOException e) {
      // The disk may only be full for now, so the pass tries again.
      throw new Refused(
          Refused.Reason.NOT_READY,
          "texts may be left in "
              + name
              + " ("
              + e.getMessage()
              + "): mend the disk, or delete that");
    }
  }

  private Step eraseInOldLog(String name, Cursor cursor, Place horizon) {
    Disk folder = disk.folder(name).folder("raft");
    String last = name.equals(cursor.folder()) ? cursor.file() : "";
    for (String file : ClosedLogEdits.filesIn(folder)) {
      if (file.compareTo(last) > 0) {
        ClosedLogEdits.edit(folder, file, texts.foreignEditor(horizon), DiskReserve.BYTES);
        return new Step(new Cursor(cursor.done(), name, file), false);
      }
    }
    return new Step(cursor.withDone(name), false);
  }

  private void eraseInCutOff(String name, Place horizon) {
    if (CutOffEvents.isDamaged(disk, name)) {
      // It has one checksum, so none of its events can be trusted, and no text can be found.
      disk.delete(name);
      disk.sync();
      return;
    }
    SmallFile<CutOffEvents.Kept> file = CutOffEvents.file(disk, name);
    CutOffEvents.Kept kept = file.read();
    if (kept == null) {
      return;
    }
    boolean hasErased = false;
    EventView event = new EventView();
    for (ByteReader in = new ByteReader(kept.events()); in.hasRemaining(); ) {
      hasErased |= texts.eraseIfDead(event.wrapNext(in), horizon);
    }
    if (hasErased) {
      file.replaceDurably(kept);
    }
  }

  private boolean isCutOff(String name) {
    return name.startsWith(CutOffEvents.prefixOf(partition));
  }
}
