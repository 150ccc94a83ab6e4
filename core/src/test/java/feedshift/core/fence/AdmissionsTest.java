package feedshift.core.fence;

import static org.assertj.core.api.Assertions.assertThat;

import feedshift.core.config.NodeApi;
import feedshift.core.config.Revocations;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdmissionsTest {
  private static final int[] CONTROL = {0, 1, 2};
  private static final int PEER = 5;

  private final Admissions admissions = new Admissions();

  private void answer(int node, long process, boolean isRecorded) {
    admissions.note(
        node,
        admissions.nextGreeting(),
        new NodeApi.Greeted(
            process, true, isRecorded, false, Revocations.NONE, 0, List.of(), false, 0));
  }

  @Test
  void admissionsDoNotOutliveThePeersProcessThatDoubtedTheMachine() {
    for (long process : new long[] {11, 13}) {
      answer(PEER, process, false);
      assertThat(admissions.areConfirmedFor(PEER, CONTROL)).isFalse();

      answer(0, 1, true);
      answer(1, 1, true);
      answer(PEER, process, false);
      assertThat(admissions.areConfirmedFor(PEER, CONTROL)).isTrue();
    }
  }
}
