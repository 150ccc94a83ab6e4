package feedshift.simulation;

import feedshift.core.config.Dc;

/** Steers the move at random. Where there is to be a second move, it steers only that. */
record MoveChore(Overlap run) implements Chore {
  @Override
  public void begin() {
    if (!run.has(Procedure.SECOND_MOVE)) {
      run.trial.operator.startMeddling();
    }
  }

  @Override
  public void awaitEnd(Dc dc) {
    run.trial.operator.awaitAll(dc, "idle", "ready", "moved", "finished");
  }
}
