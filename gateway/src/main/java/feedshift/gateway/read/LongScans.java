package feedshift.gateway.read;

import java.util.ArrayDeque;

/**
 * One loop's reads that have to pass many blocked users. They hold no admission slot, and take
 * turns for each further stretch, so however many there are, they ask the stores one thing at a
 * time.
 */
final class LongScans {
  private static final int MOST_WAITING = 64;

  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();
  private boolean isBusy;

  /** False if too many wait. Otherwise the task must lead to one {@link #endTurn}. */
  boolean takeTurn(Runnable task) {
    if (!isBusy) {
      isBusy = true;
      task.run();
      return true;
    }
    return waiting.size() < MOST_WAITING && waiting.add(task);
  }

  void endTurn() {
    isBusy = !waiting.isEmpty();
    if (isBusy) {
      waiting.remove().run();
    }
  }
}
