package feedshift.log;

import feedshift.core.EventView;
import feedshift.core.LogApi.Outcome;
import feedshift.runtime.ByteReader;
import java.util.List;

/** Decides the verdicts of one entry's events, and writes the entry. */
final class Judge implements AutoCloseable {
  private final LogMetrics metrics;
  private final IdentityIndex.Reader committed;
  private final List<IdentityTable> inFlight;
  private final LogEntry.Builder entry;
  private final IdentityTable added;
  private final EventView event = new EventView();
  private final Sightings sightings = new Sightings();

  /**
   * Between them, the index and {@code inFlight} hold every identity of the log before the entry.
   */
  Judge(
      LogMetrics metrics,
      IdentityIndex index,
      List<IdentityTable> inFlight,
      LogEntry.Builder entry,
      int expectedEvents) {
    this.metrics = metrics;
    this.inFlight = inFlight;
    this.entry = entry;
    added = new IdentityTable(expectedEvents);
    committed = index.reader();
  }

  /** The identities that the entry adds. */
  IdentityTable added() {
    return added;
  }

  /**
   * Judges an append, and returns its outcomes. Mirrored events below {@code visibleMirrored} are
   * visible. A restore may save a second content of an identity.
   */
  byte[] home(SizedEvents events, boolean isRestore, long visibleMirrored) {
    byte[] outcomes = new byte[events.count()];
    ByteReader in = new ByteReader(events.bytes());
    for (int i = 0; i < outcomes.length; i++) {
      lookUpNext(in);
      outcomes[i] = (byte) judgeHome(isRestore, visibleMirrored).ordinal();
    }
    return outcomes;
  }

  private Outcome judgeHome(boolean isRestore, long visibleMirrored) {
    if (!sightings.isKnown() || (isRestore && sightings.isSecondContent())) {
      add(LogEntry.FIRST, Sightings.AT_HOME);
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
    if (sightings.mirroredOffset() >= visibleMirrored) {
      add(sightings.mirroredOffset(), Sightings.AT_HOME);
      metrics.twins.inc();
    }
    return Outcome.DUPLICATE;
  }

  /** Judges mirrored events. Each takes an offset, whatever its verdict. */
  void mirrored(SizedEvents events) {
    for (ByteReader in = new ByteReader(events.bytes()); in.hasRemaining(); ) {
      lookUpNext(in);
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

  private void lookUpNext(ByteReader in) {
    event.wrapNext(in);
    sightings.reset(event.contentHash());
    added.find(event.actor(), event.id(), sightings);
    for (int i = 0; i < inFlight.size(); i++) {
      inFlight.get(i).find(event.actor(), event.id(), sightings);
    }
    committed.find(event.actor(), event.id(), sightings);
  }

  private void add(long verdict, long where) {
    added.add(event.actor(), event.id(), sightings.contentHash(), where);
    entry.add(event, verdict);
  }

  @Override
  public void close() {
    committed.close();
  }
}
