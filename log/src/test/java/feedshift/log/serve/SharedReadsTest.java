package feedshift.log.serve;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.Dc;
import feedshift.log.partition.Partition;
import feedshift.runtime.Host;
import feedshift.runtime.Loop;
import feedshift.runtime.Refused;
import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Each step of a read waits 400 ms for its thread. */
class SharedReadsTest {
  private final SimWorld world = new SimWorld(1);
  private final Host host = world.host(0);
  private final Loop loop = host.newLoop("reads");
  private final Partition partition = new Partition(host, null, 0, 0, Dc.EAST, null, loop, null);
  private final SharedReads reads = new SharedReads(host, loop, 1 << 20);
  private int steps;

  @Test
  void aRepeatJoinsTheReadThatRunsAndALaterOneGetsItsResult() {
    var first = read(1, Duration.ofSeconds(1));
    var repeat = read(1, Duration.ofSeconds(1));
    world.runFor(Duration.ofSeconds(5));

    assertThat(first).isCompletedWithValue(1);
    assertThat(repeat).isCompletedWithValue(1);
    assertThat(read(1, Duration.ofSeconds(1))).isCompletedWithValue(1);
    assertThat(steps).isOne();

    world.runFor(Duration.ofMinutes(1));
    assertThat(read(1, Duration.ofSeconds(1))).as("it is not kept for ever").isNotDone();
  }

  @Test
  void aReadIsDroppedUnlessSomeCallerStillWaits() {
    var impatient = read(1, Duration.ofMillis(100));
    world.runFor(Duration.ofSeconds(1));
    assertThat(reasonOf(impatient)).isEqualTo(Refused.Reason.NOT_READY);
    assertThat(steps).isZero();

    var _ = read(1, Duration.ofMillis(100));
    var patient = read(1, Duration.ofSeconds(1));
    world.runFor(Duration.ofSeconds(1));
    assertThat(patient).isCompletedWithValue(1);
  }

  @Test
  void aLongReadGoesOnForAsLongAsItsCallerAsksAgain() {
    int calls = 0;
    CompletableFuture<Integer> answer;
    do {
      calls++;
      answer = read(100, Duration.ofSeconds(2));
      world.runUntil(answer::isDone, Duration.ofSeconds(2));
    } while (answer.isCompletedExceptionally() && reasonOf(answer) == Refused.Reason.OVERLOADED);

    assertThat(answer).isCompletedWithValue(100);
    assertThat(steps).isEqualTo(100);
    assertThat(calls).isGreaterThan(20);
  }

  @Test
  void aLongReadStopsOnceItsCallerHasLeft() {
    var _ = read(1000, Duration.ofSeconds(80));
    world.runFor(Duration.ofMinutes(5));

    assertThat(steps).isLessThan(30);
  }

  private CompletableFuture<Integer> read(int length, Duration patience) {
    int[] done = {0};
    return reads.run(
        partition,
        new SharedReads.Read<>(
            "key",
            task -> loop.execute(() -> loop.schedule(Duration.ofMillis(400), task)),
            patience,
            () -> {
              steps++;
              return ++done[0] == length ? length : null;
            },
            _ -> 0));
  }

  private static Refused.Reason reasonOf(CompletableFuture<?> answer) {
    return ((Refused) answer.exceptionNow()).reason();
  }
}
