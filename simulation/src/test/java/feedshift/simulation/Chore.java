package feedshift.simulation;

import feedshift.core.config.Dc;

/** A procedure that goes on beside whatever happens to the data centers. */
interface Chore {
  /** Runs before any procedure begins. */
  default void prepare() {}

  /** Gives the commands, in a script of its own. */
  void begin();

  /** Waits until it has ended in a data center, which is in service and free of faults. */
  void awaitEnd(Dc dc);

  /** Runs when all procedures have ended in both data centers. */
  default void conclude() {}
}
