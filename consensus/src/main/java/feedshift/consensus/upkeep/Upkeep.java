package feedshift.consensus.upkeep;

import feedshift.consensus.group.Group;
import feedshift.consensus.group.Retention;
import feedshift.consensus.replica.LogEditor;
import feedshift.consensus.segment.ArchiveCatalog;
import feedshift.consensus.segment.OldSegments;
import feedshift.consensus.segment.Segment;
import feedshift.consensus.segment.SegmentLog;
import feedshift.runtime.Disk;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Looks after a replica's full segments: closes, scrubs, and archives or deletes them. */
public final class Upkeep {
  private static final Logger LOG = LoggerFactory.getLogger(Upkeep.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration LOCAL_SCRUB = Duration.ofDays(1);
  private static final Duration ARCHIVE_SCRUB = Duration.ofDays(30);

  /** With these, a peer that was briefly away needs no snapshot. */
  private static final int KEPT_SEGMENTS = 4;

  private final Group group;
  private final SegmentLog log;
  private final Disk folder;
  private final Retention retention;
  private final LongConsumer repair;
  private final @Nullable Archiver archiver;

  /** {@code repair} takes the index of a damaged entry on the local disk. */
  public Upkeep(
      Group group, SegmentLog log, Disk folder, Retention retention, LongConsumer repair) {
    this.group = group;
    this.log = log;
    this.folder = folder;
    this.retention = retention;
    this.repair = repair;
    OldSegments old = log.old();
    archiver = old == null ? null : new Archiver(group, log, folder, old, repair);
  }

  public void start() {
    log.measure();
    group.loop().every(PERIOD, this::tick);
    scrub(
        new Scrub.Scope(
            "scrub",
            log::firstLocalIndex,
            log::committed,
            log::bytes,
            LOCAL_SCRUB,
            group.host().background()));
    OldSegments old = log.old();
    if (old != null && archiver != null) {
      archiver.start();
      ArchiveCatalog catalog = old.catalog();
      scrub(
          new Scrub.Scope(
              "archive-scrub",
              () -> 1,
              catalog::lastIndex,
              catalog::bytes,
              ARCHIVE_SCRUB,
              catalog.settings().archive().threads()));
    }
  }

  private void scrub(Scrub.Scope scope) {
    new Scrub(group, log, folder, scope).start();
  }

  public LogEditor editor() {
    return new SegmentLogEditor(group.loop(), log, folder, archiver);
  }

  /** A read has met a bad record. */
  public void suspect(long index) {
    if (log.isLocal(index)) {
      repair.accept(index);
    } else if (archiver != null) {
      archiver.suspect(index);
    }
  }

  /** See {@link Archiver#isMakingRoom}. */
  public boolean isMakingRoom() {
    return archiver != null && archiver.isMakingRoom();
  }

  private void tick() {
    log.releaseIdle();
    if (retention instanceof Retention.Snapshots snapshots) {
      dropBefore(snapshots.savedIndex().getAsLong());
    }
    log.measure();
  }

  private void dropBefore(long index) {
    try {
      for (Segment oldest = log.oldestBefore(index, KEPT_SEGMENTS);
          oldest != null;
          oldest = log.oldestBefore(index, KEPT_SEGMENTS)) {
        log.drop(oldest);
      }
    } catch (UncheckedIOException e) {
      LOG.warn("{} cannot delete an old segment: {}", group, e.getMessage());
    }
  }
}
