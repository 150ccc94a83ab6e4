package feedshift.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.FlowApi;
import feedshift.core.FlowApi.Load;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartedBatchesTest {
  private static final long MILLI = 1_000_000;
  private static final long POST = Load.POST.assumedNanos;

  private boolean isParted;
  private long now;
  private long mirrored;
  private long mirroredEachTurn;
  private final PartedBatches batches = new PartedBatches(() -> isParted, () -> mirrored, 2, now);

  /** Sends a batch of posts every 10 ms. */
  private final class Caller {
    final int posts;
    long longestWaitMillis;
    long saved;
    long refused;

    Caller(int posts) {
      this.posts = posts;
    }

    void send() {
      long sent = now;
      Runnable pass =
          () -> {
            saved += posts;
            longestWaitMillis = Math.max(longestWaitMillis, (now - sent) / MILLI);
          };
      batches.admit(posts * POST, posts, now, pass, () -> refused++);
    }
  }

  /** Returns the first caller. */
  private Caller run(int seconds, Caller... callers) {
    for (int turn = 0; turn < 100 * seconds; turn++) {
      now += 10 * MILLI;
      mirrored += isParted ? 0 : mirroredEachTurn;
      for (Caller caller : callers) {
        caller.send();
      }
      if (turn % 5 == 0) {
        batches.tick(now);
      }
    }
    return callers[0];
  }

  @Test
  void theUsualBatchesAndTheOtherSidesNeverWait() {
    assertThat(run(300, new Caller(40)).longestWaitMillis).isZero();
    isParted = true;
    Caller doubled = run(3600, new Caller(80));

    assertThat(doubled.longestWaitMillis).isZero();
    assertThat(doubled.refused).isZero();
  }

  @Test
  void aSideThatHadNoBatchesTakesOverTheOthers() {
    mirroredEachTurn = 200;
    run(20, new Caller(1));
    isParted = true;
    Caller moved = run(120, new Caller(100));

    assertThat(moved.longestWaitMillis).isZero();
    assertThat(moved.refused).isZero();
  }

  @Test
  void aSurgeLeavesNoMoreWorkThanAnImportAndRefusesNoSmallerWrite() {
    run(20, new Caller(1));
    Caller unnoticed = run(2, new Caller(100));
    isParted = true;
    Caller modest = new Caller(6);
    Caller small = new Caller(5);
    Caller heavy = run(58, new Caller(unnoticed.posts), modest, small);

    assertThat((heavy.saved + modest.saved) * POST / 61e9).isLessThan(FlowApi.PARTED_SHARE / 2);
    assertThat(heavy.refused).isPositive();
    assertThat(modest.refused).isZero();
    assertThat(small.longestWaitMillis).isZero();
    isParted = false;
    assertThat(run(1, new Caller(100)).longestWaitMillis).isZero();
  }

  @Test
  void aLongPostIsNotRefusedForASurge() {
    run(20, new Caller(1));
    isParted = true;
    run(5, new Caller(6), new Caller(6));
    List<String> fates = new ArrayList<>();
    batches.admit(32 * POST, 1, now, () -> fates.add("taken"), () -> fates.add("refused"));
    run(2, new Caller(6), new Caller(6));

    assertThat(fates).containsExactly("taken");
  }

  @Test
  void afterAMinuteApartASurgeOnlyWaitsASecond() {
    run(20, new Caller(1));
    isParted = true;
    run(60, new Caller(1));
    Caller heavy = run(60, new Caller(80));

    assertThat(heavy.refused).isZero();
    assertThat(heavy.longestWaitMillis).isBetween(1000L, 1050L);
  }

  @Test
  void aGatewayThatStartsInAPartitionRefusesNothing() {
    isParted = true;

    assertThat(run(60, new Caller(80)).refused).isZero();
  }
}
