package feedshift.control.flow;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.control.FlowModel;
import feedshift.core.api.FlowApi.Load;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a partition's backlog enters the cuts, and what gives way to it. */
class BacklogTest {
  private final FlowModel model = new FlowModel();

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 100, 1000, 10_000})
  void eightSecondsOfWorkTakeLittleLongerAndDelayNoHomeEventWhateverAPostCosts(int postsPerTick) {
    model.run(3000, () -> model.west.save(Load.POST, 1000, 1));
    model.part();
    model.run(20_000, () -> model.west.save(Load.POST, postsPerTick, 20_000.0 / postsPerTick));
    model.heal();
    model.run(11_000, () -> model.east.save(Load.LIGHT, 1, 1));

    assertThat(model.east.planner.backlog()).isZero();
    assertThat(model.east.stalest).isLessThan(2000);
  }

  @Test
  void aMoveGivesWayForAQuarterOfThePartitionAtMost() {
    BackgroundPace move = model.east.flow.background();
    move.notice(BackgroundPace.Work.THROTTLED);
    model.part();
    model.run(20_000, () -> model.west.save(Load.POST, 1000, 40));
    assertThat(move.limit()).isOne();

    model.heal();
    model.run(4000, () -> {});
    assertThat(move.limit()).isLessThan(0.1);
    assertThat(move.heldBy()).isEqualTo("the catch-up after a partition");

    model.run(2000, () -> {});
    assertThat(model.east.planner.backlog()).isPositive();
    assertThat(move.limit()).isOne();
  }
}
