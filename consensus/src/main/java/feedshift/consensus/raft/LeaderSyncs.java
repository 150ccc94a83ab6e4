package feedshift.consensus.raft;

import feedshift.consensus.group.Group;
import feedshift.consensus.replica.Fitness;
import feedshift.consensus.replica.ReplicaState;
import feedshift.consensus.segment.PendingSync;
import feedshift.consensus.segment.SegmentLog;
import java.util.function.Consumer;

/**
 * A leader's syncs, which run one at a time beside its loop. Meanwhile the loop sends later entries
 * to the followers and commits earlier ones. The figures are in journal/syncs-beside-the-leader.md.
 */
final class LeaderSyncs {
  private enum Stage {
    IDLE,
    DUE,
    RUNNING
  }

  private final Group group;
  private final SegmentLog log;
  private final Fitness fitness;
  private final RaftStorage storage;
  private final Consumer<Runnable> runStep;
  private Stage stage = Stage.IDLE;
  private long startedMillis;

  LeaderSyncs(ReplicaState state, RaftStorage storage, Consumer<Runnable> runStep) {
    group = state.group();
    log = state.log();
    fitness = state.fitness();
    this.storage = storage;
    this.runStep = runStep;
  }

  /** The sync starts in the loop's next turn, so that all of this turn's entries share it. */
  void requestIfNeeded() {
    if (stage == Stage.IDLE && !log.isSynced()) {
      stage = Stage.DUE;
      group.loop().execute(() -> runStep.accept(this::start));
    }
  }

  /**
   * A leader whose disk hangs can commit nothing, and its heartbeats would keep the others from
   * electing another. So it falls silent until the sync has ended.
   */
  void awaitIfOverdue() {
    if (stage == Stage.RUNNING && group.millis() - startedMillis >= Fitness.SLOW_SYNC_MILLIS) {
      storage.attempt(log::awaitSync);
    }
  }

  private void start() {
    stage = Stage.IDLE;
    if (!log.isSynced()) {
      storage.attempt(() -> runBeside(log.beginSync(group.host()::nanoTime)));
    }
  }

  private void runBeside(PendingSync sync) {
    stage = Stage.RUNNING;
    startedMillis = group.millis();
    group
        .host()
        .syncers()
        .execute(() -> {
          long nanos = sync.run();
          group.loop().execute(() -> runStep.accept(() -> ended(nanos)));
        });
  }

  private void ended(long nanos) {
    stage = Stage.IDLE;
    storage.attempt(log::awaitSync);
    fitness.synced(nanos);
  }
}
