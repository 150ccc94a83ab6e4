package feedshift.consensus.raft;

import feedshift.consensus.group.Ballot;
import feedshift.consensus.group.Group;
import feedshift.consensus.replica.Delivery;
import feedshift.consensus.replica.Fitness;
import feedshift.consensus.replica.FoundEntries;
import feedshift.consensus.replica.ReplicaState;
import feedshift.consensus.replica.RestartProof;
import feedshift.consensus.segment.Entry;
import feedshift.consensus.segment.SegmentLog;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * MicroRaft's view of the segments and the ballot. MicroRaft swallows exceptions, so a failure is
 * kept for {@link #finishStep}, which must pass before any message of the step is sent.
 */
final class RaftStorage implements RaftStore {
  private final Group group;
  private final SegmentLog log;
  private final Ballot ballot;
  private final Delivery delivery;
  private final FoundEntries found;
  private final Fitness fitness;
  private final RestartProof proof;
  private final Consumer<Runnable> afterStep;
  private @Nullable Entry unmarked;
  private @Nullable RaftTermPersistentState unsavedTerm;
  private @Nullable Throwable failure;

  RaftStorage(ReplicaState state, Consumer<Runnable> afterStep) {
    group = state.group();
    log = state.log();
    ballot = state.ballot();
    delivery = state.delivery();
    found = state.found();
    fitness = state.fitness();
    proof = state.proof();
    this.afterStep = afterStep;
  }

  /** Only a leader may speak of entries that it has not synced, since it counts its own apart. */
  void finishStep(boolean isLeader, Elections elections) {
    switch (failure) {
      case null -> {}
      case Error fatal -> throw fatal;
      default -> throw (RuntimeException) failure;
    }
    RaftTermPersistentState term = unsavedTerm;
    if (term != null) {
      unsavedTerm = null;
      long start = group.millis();
      ballot.replaceDurably(term.getTerm(), RaftModels.nodeOf(term.getVotedFor(), Ballot.NO_VOTE));
      elections.ballotSaved(term.getTerm(), term.getVotedFor() != null, group.millis() - start);
    }
    if (!isLeader) {
      flush();
    }
    proof.markWritten(unmarked);
    unmarked = null;
  }

  /** A new term and a vote come in one step, and share one write. */
  @Override
  public void persistAndFlushTerm(RaftTermPersistentState term) {
    unsavedTerm = term;
  }

  @Override
  public void persistLogEntries(List<LogEntry> logEntries) {
    List<Entry> entries = RaftModels.entriesOf(logEntries);
    attempt(() -> log.append(entries));
    unmarked = entries.getLast();
    afterStep.accept(() -> entries.forEach(delivery::appended));
  }

  @Override
  public void truncateLogEntriesFrom(long index) {
    // If a former leader's last sync has failed, its log ends earlier than MicroRaft believes.
    attempt(log::awaitSync);
    attempt(() -> found.truncateFrom(index));
    afterStep.accept(() -> delivery.truncatedFrom(index));
  }

  @Override
  public void flush() {
    if (!log.isSynced()) {
      attempt(() -> fitness.timeSync(log::sync));
    }
  }

  /** Keeps the failure of a change to the disk for {@link #finishStep}. */
  void attempt(Runnable change) {
    try {
      change.run();
    } catch (RuntimeException | Error e) {
      failure = e;
      throw e;
    }
  }

  // The ballot holds the members, and MicroRaft's snapshots have no content and remove no entries.

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState endpoint) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}
}
