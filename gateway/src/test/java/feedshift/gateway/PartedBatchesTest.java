package feedshift.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.FlowApi;
import org.junit.jupiter.api.Test;

class PartedBatchesTest {
  private static final long MILLI = 1_000_000;

  private boolean isParted;
  private long now;
  private final PartedBatches batches = new PartedBatches(() -> isParted, 2, now);

  /** Sends a write every 10 ms, and returns the longest delay in milliseconds. */
  private long send(int seconds, long assumedNanos) {
    long longest = 0;
    for (int write = 0; write < 100 * seconds; write++) {
      now += 10 * MILLI;
      longest = Math.max(longest, batches.dueAt(assumedNanos, now) - now);
    }
    return longest / MILLI;
  }

  @Test
  void theUsualBatchesAndTheOtherSidesNeverWait() {
    assertThat(send(300, 4 * MILLI)).isZero();
    isParted = true;
    assertThat(send(3600, 8 * MILLI)).isZero();
  }

  @Test
  void aSurgeWaitsASecondAtMostAndHoldsNoSmallWriteBack() {
    isParted = true;
    assertThat(send(60, 8 * MILLI)).isEqualTo(1000);
    assertThat(send(1, FlowApi.SMALL_WRITE_NANOS)).isZero();
    isParted = false;
    assertThat(send(1, 8 * MILLI)).isZero();
  }
}
