package feedshift.consensus.upkeep;

import feedshift.consensus.group.Group;
import feedshift.consensus.group.Retention;
import feedshift.consensus.segment.ArchiveCatalog;
import feedshift.consensus.segment.ArchiveEdits;
import feedshift.consensus.segment.ArchivedSegment;
import feedshift.consensus.segment.OldSegments;
import feedshift.consensus.segment.RecordCursor;
import feedshift.consensus.segment.Segment;
import feedshift.consensus.segment.SegmentLog;
import feedshift.consensus.segment.SparseIndex;
import feedshift.runtime.Bytes;
import feedshift.runtime.DamagedData;
import feedshift.runtime.Disk;
import feedshift.runtime.DiskFile;
import feedshift.runtime.archive.Archive;
import feedshift.runtime.archive.Archived;
import feedshift.runtime.archive.ObjectStore.Source;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a replica's oldest segments to the archive while the local log is too large, one at a time.
 *
 * <p>Each replica has copies of its own. If one is found damaged, it is <em>recalled</em> to the
 * local disk, where the {@link Repair} mends it from a peer, and is then archived again.
 */
final class Archiver {
  private static final Logger LOG = LoggerFactory.getLogger(Archiver.class);
  private static final Duration PERIOD = Duration.ofMillis(200);
  private static final Duration RETRY = Duration.ofSeconds(2);
  private static final long COMPLAINT_PERIOD_MILLIS = 60_000;

  /** An archive that has taken a segment within this time counts as working. */
  private static final long WORKING_MILLIS = 5000;

  /** If the whole archive seems damaged, the local disk must not fill with its segments. */
  private static final int MOST_RECALLED = 4;

  private static final int COPY_BYTES = 1 << 20;

  private final Group group;
  private final SegmentLog log;
  private final OldSegments old;
  private final ArchiveCatalog catalog;
  private final Archive archive;
  private final ArchiveEdits edits;
  private final LongConsumer onLocalDamage;
  private final ArrayDeque<Long> suspects = new ArrayDeque<>();
  private long recalledAgainAt;
  private long workingUntil;
  private long complainAt;
  private @Nullable Runnable onPaused;

  /** {@code onLocalDamage} is called on the group's loop. */
  Archiver(Group group, SegmentLog log, Disk folder, OldSegments old, LongConsumer onLocalDamage) {
    edits = new ArchiveEdits(folder, log, old);
    this.group = group;
    this.log = log;
    this.old = old;
    catalog = old.catalog();
    this.onLocalDamage = onLocalDamage;
    archive = catalog.settings().archive();
    recalledAgainAt = group.millis();
    workingUntil = recalledAgainAt + WORKING_MILLIS;
    complainAt = recalledAgainAt;
  }

  void start() {
    next();
  }

  /** An archived entry could not be read. Further reports are dropped, and come again. */
  void suspect(long index) {
    if (suspects.size() < MOST_RECALLED && !suspects.contains(index)) {
      suspects.add(index);
    }
  }

  /** Whether a replica that copies the log should wait, since segments are about to leave. */
  boolean isMakingRoom() {
    return group.millis() < workingUntil && oldestDue() != null;
  }

  /** Runs the task once no job is under way, and starts no other until {@link #resume}. */
  void pause(Runnable task) {
    onPaused = task;
  }

  void resume() {
    startJob();
  }

  /** Runs an edit on the archive's threads. Call it during a pause. */
  <T> CompletableFuture<T> edit(Function<ArchiveEdits, T> work) {
    return CompletableFuture.supplyAsync(() -> work.apply(edits), archive.editThreads());
  }

  private void next() {
    Runnable task = onPaused;
    onPaused = null;
    if (task == null) {
      startJob();
    } else {
      task.run();
    }
  }

  private void startJob() {
    if (archive.ownership() == Archive.Ownership.UNKNOWN) {
      group.loop().schedule(PERIOD, this::next);
      return;
    }
    if (edits.mayHaveUpload() && archive.isOwned()) {
      run(() -> {
        edits.finishUploads();
        return true;
      });
      return;
    }
    List<Segment> recalled = old.recalled();
    Long suspect = recalled.size() < MOST_RECALLED ? suspects.poll() : null;
    Segment oldest = oldestDue();
    if (suspect != null) {
      run(() -> recall(suspect));
    } else if (!recalled.isEmpty() && group.millis() >= recalledAgainAt) {
      run(
          () -> {
            recalled.forEach(this::sendBack);
            return true;
          },
          () -> recalledAgainAt = group.millis() + RETRY.toMillis());
    } else if (oldest != null) {
      run(() -> upload(oldest), () -> workingUntil = group.millis() + WORKING_MILLIS);
    } else {
      group.loop().schedule(PERIOD, this::next);
    }
  }

  private @Nullable Segment oldestDue() {
    Retention.Archiving settings = catalog.settings();
    return log.measure() > settings.localBytes().getAsLong()
        ? log.oldestBefore(settings.savedIndex().getAsLong(), 2)
        : null;
  }

  private void run(BooleanSupplier job) {
    run(job, () -> {});
  }

  /** A job that returns false or fails is followed by a rest. */
  private void run(BooleanSupplier job, Runnable onSuccess) {
    group
        .loop()
        .offload(
            archive.uploadThreads(),
            job::getAsBoolean,
            succeeded -> {
              if (succeeded) {
                onSuccess.run();
              }
              group.loop().schedule(succeeded ? Duration.ZERO : PERIOD, this::next);
            },
            this::failed);
  }

  private void failed(RuntimeException cause) {
    if (!(cause instanceof UncheckedIOException || cause instanceof DamagedData)) {
      throw cause;
    }
    if (group.millis() >= complainAt) {
      complainAt = group.millis() + COMPLAINT_PERIOD_MILLIS;
      LOG.warn("{} cannot use its archive, and keeps its segments: {}", group, cause.getMessage());
    }
    workingUntil = group.millis();
    recalledAgainAt = group.millis() + 2 * RETRY.toMillis();
    group.loop().schedule(RETRY, this::next);
  }

  /** False if the segment has to be repaired first. */
  private boolean upload(Segment segment) {
    archive.requireOwnThread(segment.name());
    long first = segment.firstIndex();
    long last = log.lastIndexOf(segment);
    SparseIndex marks = new SparseIndex(first);
    // Edits keep the headers, so a segment gets the same key however often it is uploaded.
    long headers = first;
    RecordCursor cursor = new RecordCursor(segment, Segment.HEADER_BYTES);
    for (long index = first; index <= last; index++) {
      if (!cursor.holds(index)) {
        long damaged = index;
        group.loop().execute(() -> onLocalDamage.accept(damaged));
        return false;
      }
      marks.offer(index, cursor.offset());
      headers = Bytes.mix(headers, cursor.headerChecksum());
      cursor.nextRecord();
    }
    Archive.Copy records;
    // A client that gives up interrupts its thread, which must not close the log's own descriptor.
    try (DiskFile file = segment.openAgain()) {
      ArchivedSegment damaged = first <= catalog.lastIndex() ? old.find(first) : null;
      if (!archive.isOwned()) {
        // This key follows from the content, so the upload replaces nothing that the owner has.
        records = archive.putAsVisitor(catalog.recordsName(first), file::read, cursor.offset());
      } else if (damaged != null && damaged.size() == cursor.offset()) {
        // Releases before 0.8.0 made other keys, and a new one would leave the damaged object.
        records = damaged.records();
        archive.replace(records, file::read);
      } else {
        records = new Archive.Copy(catalog.recordsName(first), cursor.offset(), headers);
        archive.put(records, file::read);
      }
    }
    byte[] index = marks.encode(cursor.offset());
    Archive.Copy indexCopy = archive.put(catalog.marksName(first), Source.of(index), index.length);
    old.replace(segment, new ArchivedSegment(archive, first, last, records, indexCopy));
    return true;
  }

  /** The copy may be whole after all, if the store only misbehaved for a while. */
  private void sendBack(Segment recalled) {
    ArchivedSegment copy = old.find(recalled.firstIndex());
    if (copy != null && copy.isIntact()) {
      old.replace(recalled, copy);
    } else if (upload(recalled)) {
      LOG.info("{} has replaced the damaged copy of {} in its archive", group, recalled.name());
    }
  }

  /** Brings back all that can be read, so that replicas with different damage mend each other. */
  private boolean recall(long index) {
    ArchivedSegment copy = log.isLocal(index) ? null : old.find(index);
    if (copy == null || copy.isIntact()) {
      return true;
    }
    LOG.warn("{}: {} is damaged in the archive, and is fetched for repair", group, copy.name());
    log.editNote().forget();
    old.recall(copy, file -> download(copy.records(), file));
    return true;
  }

  private void download(Archive.Copy copy, DiskFile file) {
    byte[] buffer = new byte[(int) Math.min(COPY_BYTES, copy.size())];
    try {
      for (long position = 0; position < copy.size(); position += buffer.length) {
        int length = (int) Math.min(buffer.length, copy.size() - position);
        archive.uncached(copy).read(position, buffer, 0, length);
        file.write(position, buffer, 0, length);
      }
    } catch (Archived wrongThread) {
      throw wrongThread;
    } catch (DamagedData cutShort) {
      LOG.debug("{} ends early: {}", copy.name(), cutShort.getMessage());
    }
  }
}
