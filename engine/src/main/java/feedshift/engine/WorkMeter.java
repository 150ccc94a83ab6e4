package feedshift.engine;

import feedshift.runtime.Pacer;

/** Steps a pacer about once for each millisecond's worth of cells. */
final class WorkMeter {
  private static final int BYTES_PER_STEP = 768 << 10;
  private static final int BYTES_PER_CELL = 48;

  private final Pacer pacer;
  private int sinceStep;

  WorkMeter(Pacer pacer) {
    this.pacer = pacer;
  }

  void count(int valueBytes) {
    sinceStep += BYTES_PER_CELL + valueBytes;
    if (sinceStep >= BYTES_PER_STEP) {
      sinceStep = 0;
      pacer.step();
    }
  }
}
