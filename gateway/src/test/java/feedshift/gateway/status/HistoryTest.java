package feedshift.gateway.status;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.api.ControlApi.Outcomes;
import feedshift.core.api.ControlApi.ShardGoal;
import feedshift.core.api.ControlApi.ShardState;
import feedshift.core.api.ControlApi.ShardStatus;
import feedshift.core.api.ControlApi.Status;
import feedshift.core.api.Cut;
import feedshift.core.api.FlowApi;
import feedshift.gateway.status.History.Phase;
import feedshift.gateway.status.History.Sample;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private static final long HOUR = 3600;

  private final History history = new History();
  private long now = 1_000 * HOUR * 1000;
  private long reads;

  @Test
  void aLongMoveIsShownWholeAndKeepsItsWorstSecond() {
    run(HOUR, ShardState.IDLE, 5000);
    long start = now;
    run(HOUR, ShardState.BACKFILLING, 5000);
    run(1, ShardState.VERIFYING, 70_000);
    run(HOUR, ShardState.MOVED, 5000);

    List<Sample> samples = history.ofLatestMove(now).samples();
    assertThat(samples).hasSizeLessThanOrEqualTo(600);
    assertThat(samples.getFirst().wallMillis()).isBetween(start - 100_000, start - 30_000);
    assertThat(samples)
        .map(Sample::phase)
        .startsWith(Phase.IDLE)
        .contains(Phase.BACKFILL)
        .endsWith(Phase.MOVED);
    assertThat(samples).map(Sample::pageP99Micros).containsOnlyOnce(70_000L);
    assertThat(history.since(now - 60_000).stepMillis()).isEqualTo(1000);
  }

  @Test
  void aNewLeadersCountsAndAClockThatIsSetBackHideNoFailure() {
    run(100, ShardState.IDLE, 0);
    assertThat(history.recent(now).failedReads()).isEqualTo(6);
    reads = 0;
    now -= 50_000;
    run(10, ShardState.IDLE, 0);
    assertThat(history.recent(now).failedReads()).isEqualTo(6);
  }

  /** One read fails each second. */
  private void run(long seconds, ShardState state, long pageMicros) {
    int[] none = {};
    var shard =
        new ShardStatus(
            state,
            ShardGoal.ROW,
            1,
            false,
            0,
            none,
            none,
            none,
            false,
            0,
            "",
            "",
            false,
            false,
            0,
            null,
            none);
    for (long second = 0; second < seconds; second++) {
      now += 1000;
      reads++;
      history.add(
          new Status(
              0,
              new Cut(0, new long[0], none),
              0,
              0,
              List.of(shard),
              1,
              "",
              pageMicros,
              0,
              FlowApi.WriteGate.OPEN,
              new Outcomes(0, reads, 0, 0),
              List.of(),
              0,
              null,
              100,
              0,
              0,
              0,
              0,
              null,
              null,
              0),
          now);
    }
  }
}
