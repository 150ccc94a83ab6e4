package feedshift.log;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

class ImportPaceTest {
  private static final int TICK_MILLIS = 50;

  private record Cut(long millis, double endBytes) {}

  /** Stores that take a fixed time for each byte, and whose lag is the age of their oldest cut. */
  @Test
  void settlesOnWhatSlowAndFastStoresCanTake() {
    for (double storeNanosPerByte : new double[] {40, 200, 1000}) {
      ImportPace pace = new ImportPace(0);
      ArrayDeque<Cut> waiting = new ArrayDeque<>();
      double sent = 0;
      double applied = 0;
      long lag = 0;
      for (long now = 0; now < 120_000; now += TICK_MILLIS) {
        sent += TICK_MILLIS * 1e6 / pace.nanosPerByte(now * 1_000_000, 0, lag);
        waiting.add(new Cut(now, sent));
        applied = Math.min(sent, applied + TICK_MILLIS * 1e6 / storeNanosPerByte);
        while (!waiting.isEmpty() && waiting.getFirst().endBytes() <= applied) {
          waiting.removeFirst();
        }
        lag = waiting.isEmpty() ? 0 : now - waiting.getFirst().millis();
        assertTrue(lag < 3000 && (now < 60_000 || lag < 700), lag + " ms of lag at " + now);
      }
      assertTrue(applied * storeNanosPerByte > 0.9 * 120e9, "the stores were often idle");
    }
  }
}
