package feedshift.control;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.control.ledger.PeerApi.HomeCut;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A backlog enters the cuts no faster than the stores apply it, however slow they are. */
class StarvedBacklogTest {
  private static final long EVENTS_PER_CUT = 500;
  private static final long BACKLOG = 256 * EVENTS_PER_CUT;

  /** These take the stores two seconds, and home events that wait behind them have three. */
  private static final long MOST_UNAPPLIED = 2000;

  private final Bench bench = new Bench();

  @BeforeEach
  void theOtherSidesControlAnswersAndMakesNoCuts() {
    bench.listMillisPerCut = 1;
    bench.listMillisPerMirrored = 1;
    bench.mirrored = BACKLOG;
    for (int step = 0; step < 100; step++) {
      bench.controller.planner().offer(List.of());
      bench.run(50);
    }
  }

  @Test
  void itStartsSlowlyAlthoughTheLinkWasNeverSilent() {
    assertThat(mostUnappliedFor(20_000)).isBetween(EVENTS_PER_CUT, MOST_UNAPPLIED);
  }

  @Test
  void itStartsSlowlyAgainUnderANewLeader() {
    var _ = mostUnappliedFor(5000);
    bench.runUntil(() -> bench.unappliedMirrored() <= EVENTS_PER_CUT);
    bench.controller = bench.newLeader();
    bench.frozen.add(Layouts.LIST); // Its first report comes late.
    assertThat(mostUnappliedFor(500)).isLessThanOrEqualTo(MOST_UNAPPLIED);

    bench.frozen.clear();
    assertThat(mostUnappliedFor(20_000)).isBetween(EVENTS_PER_CUT, MOST_UNAPPLIED);
  }

  @Test
  void itWaitsWhileNoShardMoves() {
    var _ = mostUnappliedFor(5000);
    bench.frozen.add(Layouts.LIST);
    bench.listMillisPerCut = Long.MAX_VALUE;
    assertThat(mostUnappliedFor(10_000)).isLessThanOrEqualTo(MOST_UNAPPLIED);

    bench.frozen.clear();
    bench.listMillisPerCut = 1;
    long waiting = bench.controller.planner().backlog();
    assertThat(mostUnappliedFor(20_000)).isLessThanOrEqualTo(MOST_UNAPPLIED);
    assertThat(bench.controller.planner().backlog()).isLessThan(waiting - 10_000);
  }

  @Test
  void butNotForEverForStoresThatAreDead() {
    var _ = mostUnappliedFor(5000);
    bench.frozen.add(Layouts.LIST);
    var _ = mostUnappliedFor(45_000);

    assertThat(bench.controller.planner().backlog()).isZero();
  }

  private long mostUnappliedFor(long millis) {
    List<HomeCut> cuts =
        LongStream.rangeClosed(1, BACKLOG / EVENTS_PER_CUT)
            .mapToObj(cut -> new HomeCut(new long[] {cut * EVENTS_PER_CUT, 0}))
            .toList();
    long most = 0;
    for (long end = bench.now + millis; bench.now < end; bench.run(50)) {
      bench.controller.planner().offer(cuts);
      most = Math.max(most, bench.unappliedMirrored());
    }
    return most;
  }
}
