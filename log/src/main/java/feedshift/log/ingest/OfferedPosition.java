package feedshift.log.ingest;

/**
 * How much of the home stream this replica has ever let control put into cuts. It stands still
 * while control is out of reach, so a control that may have lost its cuts can learn which events no
 * reader has seen. The replica's loop writes it, and any thread reads it.
 */
public final class OfferedPosition {
  private volatile long position;

  /** Until then, an earlier run or an earlier holder of the seat may have offered anything. */
  private volatile boolean isKnown;

  /**
   * Call while the replica is current in its seat. Its log then has all that was offered before.
   */
  public void noteCurrent(long homeEnd) {
    if (!isKnown) {
      raiseTo(homeEnd);
      isKnown = true;
    }
  }

  void raiseTo(long committed) {
    position = Math.max(position, committed);
  }

  /** How many of the events up to a home position this replica has never offered. */
  public long withheldOf(long committed) {
    return isKnown ? Math.max(0, committed - position) : 0;
  }
}
