package feedshift.control;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.control.PeerApi.HomeCut;
import feedshift.core.ControlApi;
import feedshift.core.Cut;
import feedshift.core.Dc;
import feedshift.core.LogApi;
import java.util.List;
import org.junit.jupiter.api.Test;

class CutPlannerTest {
  private final CutPlanner planner =
      new CutPlanner(Layouts.SMALL, Dc.EAST, Cut.first(Layouts.SMALL), 0);

  private void report(int partition, long east, long west) {
    planner.report(new ControlApi.LogReport(partition, new LogApi.Place(east, west)));
  }

  private static HomeHistory history(int cuts, long eventsPerCut) {
    HomeHistory history = new HomeHistory();
    for (long cut = 1; cut <= cuts; cut++) {
      history.add(new HomeCut(new long[] {cut * eventsPerCut, 0}));
    }
    return history;
  }

  @Test
  void admitsARemoteCutOnlyWhole() {
    planner.offer(new HomeCut(new long[] {5, 7}));
    planner.offer(new HomeCut(new long[] {9, 8}));
    report(0, 3, 9);
    report(1, 4, 6);
    assertThat(planner.next(50, 0)).containsExactly(3, 4, 0, 0);
    report(1, 4, 7);
    report(0, 1, 1);
    assertThat(planner.next(100, 0)).containsExactly(3, 4, 5, 7);
  }

  @Test
  void clearsAMinutesBacklogInBoundedStepsWithinTenSeconds() {
    history(1200, 7500).all().forEach(planner::offer);
    report(0, 0, 9_000_000);
    long admitted = 0;
    for (long now = 50; now <= 7000; now += 50) {
      long next = planner.next(now, 0)[2];
      assertThat(next - admitted).isBetween(0L, 120_000L);
      admitted = next;
    }
    assertThat(admitted).isEqualTo(9_000_000);
  }

  @Test
  void lagSlowsOnlyMirroredEvents() {
    history(200, 1000).all().forEach(planner::offer);
    report(0, 5000, 200_000);
    assertThat(planner.next(50, 2000)).containsExactly(5000, 0, 12_000, 0);
  }

  @Test
  void anImportAtHomeDoesNotCrowdOutMirroredEvents() {
    history(200, 1000).all().forEach(planner::offer);
    report(0, 80_000, 200_000);
    assertThat(planner.next(50, 2000)).containsExactly(80_000, 0, 100_000, 0);
  }

  @Test
  void knowsHowLongARemoteCutHasWaitedForItsEvents() {
    planner.next(1000, 0);
    planner.offer(new HomeCut(new long[] {5, 0}));
    planner.next(1700, 0);
    assertThat(planner.waitedMillis(1700)).isEqualTo(700);
    report(0, 0, 5);
    planner.next(1750, 0);
    assertThat(planner.waitedMillis(1750)).isZero();
  }

  @Test
  void historyStaysSmallAndEndsWithTheNewestCut() {
    List<HomeCut> kept = history(300_000, 7500).all();
    assertThat(kept).hasSizeLessThan(4000);
    assertThat(kept.getLast().events()).isEqualTo(300_000L * 7500);
  }
}
