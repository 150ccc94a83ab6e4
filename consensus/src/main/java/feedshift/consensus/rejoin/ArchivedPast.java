package feedshift.consensus.rejoin;

import feedshift.consensus.group.Group;
import feedshift.consensus.replica.ReplicaState;
import feedshift.consensus.segment.ArchiveCatalog.Row;
import feedshift.consensus.segment.ArchivedSegment;
import feedshift.consensus.segment.OldSegments;
import feedshift.consensus.wire.RaftApi;
import feedshift.runtime.Refused;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets an empty replica start after the segments that its node had archived before it lost its
 * disk. All replicas cut a log into the same segments, whose keys follow from their records. So a
 * peer's list tells which of this node's objects are of the group's history. Their bytes are
 * checked when they are read, and mended from a peer like any others.
 */
final class ArchivedPast {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** No log ends in this term, so a peer answers with committed entries only. */
  private static final int NO_TERM = -1;

  /** The attempt to rejoin of which this is a part. */
  interface Attempt {
    /** Whether the work was done. If not, the attempt is over. */
    boolean onDisk(Runnable work);

    void mustWait(String reason);
  }

  private final ReplicaState state;
  private final OldSegments old;
  private final int source;
  private final Attempt attempt;
  private final Runnable then;

  /** {@code then} copies the rest, from the log's end. The log may still be empty. */
  ArchivedPast(ReplicaState state, OldSegments old, int source, Attempt attempt, Runnable then) {
    this.state = state;
    this.old = old;
    this.source = source;
    this.attempt = attempt;
    this.then = then;
  }

  void adopt() {
    Group group = state.group();
    group
        .loop()
        .transfer(
            source,
            RaftApi.ARCHIVED,
            new RaftApi.AskArchived(group.id(), nextIndex()),
            PATIENCE,
            archived -> findOwn(archived.rows()),
            refusal -> {
              if (refusal.reason() == Refused.Reason.NOT_READY) {
                startLog();
              } else {
                attempt.mustWait("it gets no list of archived segments: " + refusal.getMessage());
              }
            });
  }

  private long nextIndex() {
    return old.catalog().lastIndex() + 1;
  }

  /** If only this node cannot reach the archive, it copies everything from the peer. */
  private void findOwn(List<Row> rows) {
    if (rows.isEmpty()) {
      startLog();
      return;
    }
    state
        .group()
        .loop()
        .offload(
            old.catalog().settings().archive().threads(),
            () -> ownRows(rows),
            own -> {
              if (!attempt.onDisk(() -> old.catalog().putAll(own))) {
                return;
              }
              if (own.size() == rows.size()) {
                adopt();
              } else {
                startLog();
              }
            },
            _ -> startLog());
  }

  /** This node's rows for a peer's, up to the first segment that it lacks. */
  private List<Row> ownRows(List<Row> rows) {
    List<Row> own = new ArrayList<>();
    for (Row row : rows) {
      ArchivedSegment found = old.catalog().segmentOf(row).underAnyKey();
      if (found == null) {
        break;
      }
      own.add(found.row());
    }
    return own;
  }

  private void startLog() {
    if (nextIndex() == 1) {
      then.run();
      return;
    }
    Group group = state.group();
    group
        .loop()
        .transfer(
            source,
            RaftApi.MEND,
            new RaftApi.Mend(group.id(), nextIndex(), Long.MAX_VALUE, NO_TERM, false),
            PATIENCE,
            first -> {
              if (first.source().isOfOtherLineageThan(state.ballot().lineage())) {
                attempt.mustWait("the log that it copies has been replaced");
              } else if (attempt.onDisk(() -> state.found().restartFrom(first.entries()))) {
                then.run();
              }
            },
            refusal ->
                attempt.mustWait(
                    "it cannot copy the entries after its archived ones: " + refusal.getMessage()));
  }
}
