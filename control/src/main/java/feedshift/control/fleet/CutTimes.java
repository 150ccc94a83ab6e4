package feedshift.control.fleet;

import feedshift.control.ledger.ControlState;

/** When this leader committed each recent cut, in milliseconds. It measures lag. */
public final class CutTimes {
  private final long[] committedAt = new long[ControlState.WINDOW];
  private long newest;

  /** The cuts of earlier leaders are taken to have come at the usual interval, up to now. */
  public CutTimes(long newest, long now, long intervalMillis) {
    this.newest = newest;
    for (int back = 0; back < ControlState.WINDOW; back++) {
      committedAt[slot(newest - back)] = now - back * intervalMillis;
    }
  }

  public void committed(long cut, long now) {
    newest = cut;
    committedAt[slot(cut)] = now;
  }

  /** The age of the oldest cut after {@code applied}, or 0 if there is none. */
  public long lag(long applied, long now) {
    if (applied >= newest) {
      return 0;
    }
    return Math.max(0, now - committedAt[slot(Math.max(applied + 1, oldest()))]);
  }

  /** The newest cut that had been committed by a given time. */
  public long newestAt(long time) {
    long cut = newest;
    while (cut >= oldest() && committedAt[slot(cut)] > time) {
      cut--;
    }
    return cut;
  }

  private long oldest() {
    return newest - ControlState.WINDOW + 1;
  }

  private static int slot(long cut) {
    return Math.floorMod(cut, ControlState.WINDOW);
  }
}
