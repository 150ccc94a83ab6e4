package feedshift.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeadroomTest {
  private Headroom.Times times = new Headroom.Times(0, 0, 0);
  private final Headroom headroom = new Headroom(times);

  @Test
  void aNodeWithAMachineOfItsOwnMayFillIt() {
    for (int look = 0; look < 50; look++) {
      pass(0, 0.05);
      assertThat(headroom.pace()).isEqualTo(1);
    }
  }

  @Test
  void nodesThatCouldFillASharedMachineSettleWithCoresIdle() {

    for (int look = 0; look < 50; look++) {
      double idle = Math.max(0, 0.6 - headroom.pace());
      pass(idle, 0.9 * (1 - idle));
      if (look > 10) {
        assertThat(idle).isBetween(0.2, 0.35);
      }
    }
  }

  @Test
  void workGoesOnWhereOthersLeaveNoRoomAndResumesAfterThem() {
    for (int look = 0; look < 20; look++) {
      pass(0, 1);
    }
    assertThat(headroom.pace()).isEqualTo(Headroom.LEAST_PACE);
    for (int look = 0; look < 10; look++) {
      pass(0.7, 0.3);
    }
    assertThat(headroom.pace()).isEqualTo(1);
  }

  @Test
  void theKernelsAccountIsRead() {
    Headroom.Times real = new ProcessorTimes().read();
    assertThat(real.idle()).isBetween(1L, real.total() - 1);
  }

  private void pass(double idle, double foreign) {
    times =
        new Headroom.Times(
            times.total() + 1000,
            times.idle() + (long) (1000 * idle),
            times.foreign() + (long) (1000 * foreign));
    headroom.look(times);
  }
}
