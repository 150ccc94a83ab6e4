package feedshift.control;

/**
 * Spaces cutovers out: one shard first, and then as many as have moved already. It holds while the
 * cutovers so far seem to have hurt pages. Only the {@link Brake} stops them for good.
 */
final class Waves {
  private static final long GAP_MILLIS = 300;
  private static final long PAGE_LIMIT_MICROS = 30_000;
  private static final double CLEARLY_WORSE = 1.5;

  /** All the holds of one move together, so that a slow machine still gets to the end. */
  private static final long LONGEST_HOLD_MILLIS = 15_000;

  private long nextWaveAt = Long.MIN_VALUE;
  private long pageP99Before = -1;
  private long heldMillis;
  private long lastRoundAt;
  private long roundMillis;
  private int room;
  private boolean hurting;

  /** Begins a round of decisions, in which {@link #admit} may let one wave through. */
  void beginRound(long now, int shardsOnRowStore, long pageP99Micros) {
    if (shardsOnRowStore == 0 || pageP99Before < 0) {
      pageP99Before = pageP99Micros;
      heldMillis = 0;
      lastRoundAt = now;
    }
    roundMillis = now - lastRoundAt;
    lastRoundAt = now;
    hurting =
        pageP99Micros > PAGE_LIMIT_MICROS
            && pageP99Micros > CLEARLY_WORSE * pageP99Before
            && heldMillis < LONGEST_HOLD_MILLIS;
    room = now >= nextWaveAt ? Math.max(1, shardsOnRowStore) : 0;
  }

  /** Lets one more shard cut over and returns empty, or says why it must wait. */
  String admit(boolean mindsLatency) {
    if (hurting && mindsLatency) {
      heldMillis += roundMillis;
      roundMillis = 0;
      return "cutover is held, because page p99 has risen above 30 ms";
    }
    if (room == 0) {
      return "waiting for the next wave of cutovers";
    }
    room--;
    nextWaveAt = lastRoundAt + GAP_MILLIS;
    return "";
  }
}
