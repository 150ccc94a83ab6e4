package feedshift.log.ingest;

import feedshift.core.api.LogApi.AppendKey;
import feedshift.core.api.LogApi.Outcome;
import feedshift.core.event.EventView;
import feedshift.log.identity.IdentityIndex;
import feedshift.log.identity.IdentityIndex.Found;
import feedshift.log.identity.IdentityMatches;
import feedshift.log.identity.IdentityTable;
import feedshift.log.partition.LogEntry;
import feedshift.log.partition.LogMetrics;
import feedshift.log.partition.SizedEvents;
import feedshift.runtime.ByteReader;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides the verdicts of one entry's events, and writes the entry. */
final class Deduplicator {
  private final LogMetrics metrics;
  private final IdentityIndex.Reader committed;
  private final List<IdentityTable> inFlight;
  private final LogEntry.Builder entry;
  private final IdentityTable added;
  private final EventView event = new EventView();
  private final IdentityMatches sightings = new IdentityMatches();

  /**
   * Between them, {@code committed} and {@code inFlight} hold every recent identity of the log
   * before the entry. Old ones come with the events, where they matter.
   */
  Deduplicator(
      LogMetrics metrics,
      IdentityIndex.Reader committed,
      List<IdentityTable> inFlight,
      LogEntry.Builder entry,
      int expectedEvents) {
    this.metrics = metrics;
    this.inFlight = inFlight;
    this.entry = entry;
    added = new IdentityTable(expectedEvents);
    this.committed = committed;
  }

  /** The identities that the entry adds. */
  IdentityTable added() {
    return added;
  }

  /**
   * Judges an append, and returns its outcomes. Mirrored events below {@code visibleMirrored} are
   * visible. A restore may save another content of an identity.
   */
  byte[] home(Inbox.Request request, @Nullable Found old, long visibleMirrored) {
    SizedEvents events = request.events();
    byte[] outcomes = new byte[events.count()];
    ByteReader in = new ByteReader(events.bytes());
    BitSet mayBeStored = committed.screen(events);
    int i = 0;
    for (AppendKey key : request.keys()) {
      for (int end = i + key.events(); i < end; i++) {
        lookUpNext(in, mayBeStored.get(i), old);
        long twinsFrom = request.hadOffsets().get(i) ? 0 : visibleMirrored;
        outcomes[i] = (byte) judgeHome(request.isRestore(), twinsFrom).ordinal();
      }
      entry.endAppend(key.value());
    }
    return outcomes;
  }

  private Outcome judgeHome(boolean isRestore, long twinsFrom) {
    if (!sightings.isKnown() || (isRestore && sightings.canBeRestored())) {
      add(LogEntry.FIRST, IdentityMatches.AT_HOME);
      return Outcome.SAVED;
    }
    if (sightings.isAtHome()) {
      return Outcome.DUPLICATE;
    }
    if (!sightings.isMirrored()) {
      return Outcome.CONFLICT;
    }
    // The link may break before the original can be shown, and this answer promises that it will
    // be.
    if (sightings.mirroredOffset() >= twinsFrom) {
      add(sightings.mirroredOffset(), IdentityMatches.AT_HOME);
      metrics.twins.inc();
    }
    return Outcome.DUPLICATE;
  }

  /** Judges mirrored events. Each takes an offset, whatever its verdict. */
  void mirrored(SizedEvents events, @Nullable Found old) {
    BitSet mayBeStored = committed.screen(events);
    ByteReader in = new ByteReader(events.bytes());
    for (int i = 0; in.hasRemaining(); i++) {
      lookUpNext(in, mayBeStored.get(i), old);
      if (sightings.isAtHome() || sightings.isMirrored()) {
        entry.add(event, LogEntry.REPEAT);
        continue;
      }
      if (sightings.isKnown()) {
        metrics.crossConflicts.inc();
      }
      add(LogEntry.FIRST, entry.nextOffset());
    }
  }

  private void lookUpNext(ByteReader in, boolean mayBeStored, @Nullable Found old) {
    event.wrapNext(in);
    sightings.reset(event);
    added.find(event.actor(), event.id(), sightings);
    for (int i = 0; i < inFlight.size(); i++) {
      inFlight.get(i).find(event.actor(), event.id(), sightings);
    }
    committed.find(event.actor(), event.id(), mayBeStored, old, sightings);
  }

  private void add(long verdict, long where) {
    added.add(
        event.actor(), event.id(), sightings.contentHash(), where, IdentityMatches.stampOf(event));
    entry.add(event, verdict);
  }
}
