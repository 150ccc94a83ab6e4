package feedshift.gateway.write;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AppendRoundsTest {
  private static final long AT_ONCE_NANOS = 100_000;

  private final SimWorld world = new SimWorld(1);
  private final AppendRounds rounds = new AppendRounds(world.host(0).newLoop("shared"), this::send);
  private final List<Long> waits = new ArrayList<>();
  private int appendsInARound = 10;
  private int sent;
  private int roundsSent;

  @Test
  void aWriteAfterALullLeavesAtOnce() {
    write(100, AppendRounds.LONGEST_GAP.multipliedBy(2));
    assertThat(waits).hasSize(100).allMatch(wait -> wait < AT_ONCE_NANOS);
  }

  @ParameterizedTest
  @CsvSource({"1, 2000", "10, 3500", "200, 4000"})
  void roundsWithMoreAppendsAreFurtherApart(int appends, long gapMicros) {
    appendsInARound = appends;
    write(1400, Duration.ofNanos(100_000));
    assertThat(waits).hasSize(1400).allMatch(wait -> wait < 1000 * gapMicros + AT_ONCE_NANOS);
    assertThat((long) roundsSent).isBetween(140_000 / gapMicros, 140_000 / gapMicros + 1);
  }

  @Test
  void aWriterWhoWaitsForEachAnswerWaitsForNoGap() {
    for (int i = 0; i < 100; i++) {
      add();
      world.runFor(Duration.ofNanos(500_000));
      rounds.hurry();
    }
    assertThat(waits).hasSize(100).allMatch(wait -> wait < AT_ONCE_NANOS);
  }

  private void write(int count, Duration apart) {
    for (int i = 0; i < count; i++) {
      add();
      world.runFor(apart);
    }
    world.runFor(AppendRounds.LONGEST_GAP);
  }

  private void add() {
    long at = world.nanoTime();
    rounds.execute(() -> waits.add(world.nanoTime() - at));
  }

  private int send() {
    if (sent == waits.size()) {
      return 0;
    }
    sent = waits.size();
    roundsSent++;
    return appendsInARound;
  }
}
