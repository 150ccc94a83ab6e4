package feedshift.consensus;

/** Judges whether this replica would make a good leader. */
final class Fitness {
  private static final long SLOW_SYNC_MILLIS = 100;
  private static final int SLOW_SYNCS_TO_HAND_OVER = 5;
  private static final long REST_AFTER_HAND_OVER_MILLIS = 30_000;
  private static final long LOST_CONTACT_MILLIS = 1000;

  private final Group group;
  private long fitFrom;
  private long contactAt;
  private int slowSyncs;
  private boolean isFlawed;

  Fitness(Group group) {
    this.group = group;
    fitFrom = group.millis();
    contactAt = fitFrom;
  }

  void timeSync(Runnable sync) {
    long start = group.millis();
    sync.run();
    if (group.millis() - start < SLOW_SYNC_MILLIS) {
      slowSyncs = 0;
    } else {
      slowSyncs++;
      setBack(0);
    }
  }

  boolean syncsStaySlow() {
    return slowSyncs >= SLOW_SYNCS_TO_HAND_OVER;
  }

  void heardFromLeader() {
    if (group.millis() - contactAt > LOST_CONTACT_MILLIS) {
      setBack(0);
    }
    contactAt = group.millis();
  }

  /** Its time of being fit starts only when the flaw ends. */
  void setFlawed(boolean flawed) {
    if (isFlawed) {
      setBack(0);
    }
    isFlawed = flawed;
  }

  boolean isFlawed() {
    return isFlawed;
  }

  void leftRaft() {
    setBack(0);
  }

  void gaveUpLeading() {
    setBack(REST_AFTER_HAND_OVER_MILLIS);
  }

  long fitMillis() {
    return isFlawed ? 0 : Math.max(0, group.millis() - fitFrom);
  }

  private void setBack(long restMillis) {
    fitFrom = Math.max(fitFrom, group.millis() + restMillis);
  }
}
